package tenancy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// firstUnstableOID is PostgreSQL's FirstGenbkiObjectId. Lower OIDs are the same on every server.
const firstUnstableOID = 10000

// dataType is a row of pg_type.
type dataType struct {
	OID                uint32
	Name               string // qualified, without a modifier
	InternalName       string
	Schema             string // an SQL identifier
	Kind               string // typtype
	IsArray, HasBinary bool
	Element            uint32 // of a domain, an array or a range
	Modifier           int    // of a domain
	Labels             []string
	Attributes         []struct {
		Name, Type string
		TypeOID    uint32
	}

	base           *dataType // the type under all domains; itself for other types
	element        *dataType
	attributeTypes []*dataType
}

// typeClass groups the types whose values this package compares in the same way.
type typeClass int

const (
	classOther typeClass = iota
	classInteger
	classNumeric
	classUUID
	classText
	classPadded // char(n)
	classCitext
	classBoolean
	classEnum
	classTime
)

func (class typeClass) isString() bool {
	return class == classText || class == classPadded || class == classCitext
}

// isIdentifier is true for the classes that can hold a tenant key or be converted to a parent's key.
func (class typeClass) isIdentifier() bool {
	return class == classInteger || class == classNumeric || class == classUUID || class.isString()
}

func linkTypes(types map[uint32]*dataType) {
	for _, current := range types {
		current.element = types[current.Element]
		for _, attribute := range current.Attributes {
			current.attributeTypes = append(current.attributeTypes, types[attribute.TypeOID])
		}
	}
	for _, current := range types {
		for current.base = current; current.base.Kind == "d"; {
			current.base = current.base.element
		}
	}
}

func (dataType *dataType) getClass() typeClass {
	switch dataType.base.OID {
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID:
		return classInteger
	case pgtype.NumericOID:
		return classNumeric
	case pgtype.UUIDOID:
		return classUUID
	case pgtype.TextOID, pgtype.VarcharOID:
		return classText
	case pgtype.BPCharOID:
		return classPadded
	case pgtype.BoolOID:
		return classBoolean
	case pgtype.DateOID, pgtype.TimeOID, pgtype.TimestampOID, pgtype.TimestamptzOID:
		return classTime
	}
	switch {
	case dataType.base.Kind == "e":
		return classEnum
	case dataType.base.Kind == "b" && dataType.base.InternalName == "citext":
		return classCitext
	default:
		return classOther
	}
}

// The ranks of getKeyRank: lower ranks are shorter or more selective.
const (
	rankNumber = iota
	rankTime
	rankText
	rankBoolean
	rankUnsuitable
)

func (dataType *dataType) getKeyRank() int {
	switch dataType.getClass() {
	case classInteger, classUUID:
		return rankNumber
	case classTime:
		return rankTime
	case classText:
		return rankText
	case classBoolean:
		return rankBoolean
	default:
		return rankUnsuitable
	}
}

// isSecondaryKeyType is true for the types of rankUnsuitable that can still divide the rows of a multiset. Equal values
// can have different texts, such as 1.0 and 1.00, and each of them then names the whole group.
func (dataType *dataType) isSecondaryKeyType() bool {
	return slices.Contains([]uint32{pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID, pgtype.InetOID, pgtype.JSONBOID}, dataType.base.OID)
}

func (dataType *dataType) hasPortableBinary() bool {
	base := dataType.base
	switch {
	case !base.HasBinary || base.Kind == "c" || base.OID == pgtype.XMLOID:
		return false
	case base.Schema == "pg_catalog" && strings.HasPrefix(base.InternalName, "reg"):
		return false
	case base.element != nil && (base.IsArray || base.Kind != "b"):
		return base.element.OID < firstUnstableOID && base.element.hasPortableBinary()
	default:
		return true
	}
}

// HasLossyText reports whether the text of the column's values can parse to unequal ones.
func (column Column) HasLossyText() bool {
	// The text of a tsquery omits parentheses, and that of a seg is rounded.
	return column.dataType.containsBaseType("tsquery", "seg")
}

// containsBaseType reports whether the type, or a part of it at any depth, is a base type with one of internalNames.
func (dataType *dataType) containsBaseType(internalNames ...string) bool {
	for _, part := range append(slices.Clone(dataType.attributeTypes), dataType.element) {
		if part != nil && part.containsBaseType(internalNames...) {
			return true
		}
	}
	return dataType.Kind == "b" && slices.Contains(internalNames, dataType.InternalName)
}

// infiniteIntervalVersion is the major version from which the extreme binary values of an interval mean infinity.
const infiniteIntervalVersion = 17

// FindTextColumn returns a stored column whose binary form does not mean the same in target, the table's counterpart on another cell.
func (table *Table) FindTextColumn(target *Table) (Column, bool) {
	hasIntervalChanged := (table.majorVersion < infiniteIntervalVersion) != (target.majorVersion < infiniteIntervalVersion)
	for _, column := range table.Columns {
		counterpart, _ := target.GetColumn(column.Name)
		if !column.Generated && (!column.PortableBinary || !counterpart.PortableBinary || hasIntervalChanged && column.dataType.containsBaseType("interval")) {
			return column, true
		}
	}
	return Column{}, false
}

// describeDefinition returns what the type's name does not determine, or "" for a base type.
func (dataType *dataType) describeDefinition() string {
	switch {
	case dataType.Kind == "e":
		return fmt.Sprintf("enum %q", dataType.Labels)
	case dataType.Kind == "c":
		attributes := make([]string, len(dataType.Attributes))
		for index, attribute := range dataType.Attributes {
			attributes[index] = strings.TrimSpace(attribute.Name + " " + attribute.Type + " " + dataType.attributeTypes[index].describeDefinition())
		}
		return "(" + strings.Join(attributes, ", ") + ")"
	case dataType.element == nil:
		return ""
	case dataType.Kind == "b":
		return dataType.element.describeDefinition()
	default:
		return strings.TrimSpace(fmt.Sprintf("over %s (typmod %d) %s", dataType.element.Name, dataType.Modifier, dataType.element.describeDefinition()))
	}
}
