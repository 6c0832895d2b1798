package router

import (
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// resultColumns says which values of a result need translation. It is valid on every cell.
type resultColumns struct {
	columns []resultColumn
	// hasOIDValues and hasBinaryFormat mean that some column has isOIDValue, and was described as binary.
	hasOIDValues, hasBinaryFormat bool
}

type resultColumn struct {
	// structure is the column's type, or the base type of its domain.
	structure pool.Type
	// isOIDValue means that the column is a catalog query's, and has an OID or a list of them.
	isOIDValue bool
	// isText means that the binary format equals the text format.
	isText, isBinary bool
}

func canEmbedUserOID(oid uint32) bool {
	return oid >= wire.FirstUserOID || oid == pgtype.RecordOID || oid == pgtype.RecordArrayOID
}

// findTranslatedColumns returns nil if no value of the described rows can need translateRow. query is nil unless they are a catalog query's.
func (t *typeTranslator) findTranslatedColumns(description wire.Message, query *catalogQuery) *resultColumns {
	var result *resultColumns
	index := 0
	for field := range description.IterateFields() {
		column := resultColumn{
			structure: t.findStructure(field.TypeOID), isOIDValue: query != nil && query.hasOIDValues(field),
			isText: field.TypeOID == pgtype.TextOID || field.TypeOID == pgtype.VarcharOID, isBinary: field.IsBinary,
		}
		if column.isOIDValue || column.structure.IsArray || column.structure.IsComposite {
			if result == nil {
				result = &resultColumns{}
			}
			result.columns = append(append(result.columns, make([]resultColumn, index-len(result.columns))...), column)
			result.hasOIDValues, result.hasBinaryFormat = result.hasOIDValues || column.isOIDValue, result.hasBinaryFormat || column.isBinary
		}
		index++
	}
	return result
}

// applyFormats returns the columns of a portal with the result formats of its Bind. c can be nil, and so can the result.
func (c *resultColumns) applyFormats(formats wire.Formats) *resultColumns {
	if c == nil {
		return nil
	}
	bound := &resultColumns{columns: slices.Clone(c.columns), hasOIDValues: c.hasOIDValues}
	for index := range bound.columns {
		column := &bound.columns[index]
		column.isBinary = formats.IsBinary(index)
		bound.hasBinaryFormat = bound.hasBinaryFormat || column.isBinary && (column.structure.IsArray || column.structure.IsComposite)
	}
	return bound
}

// needsTranslation is false for nil.
func (c *resultColumns) needsTranslation() bool {
	return c != nil && (c.hasOIDValues || c.hasBinaryFormat)
}

func (t *typeTranslator) findStructure(oid uint32) pool.Type {
	if oid < wire.FirstUserOID {
		return pool.Type{IsArray: oid == pgtype.RecordArrayOID, IsComposite: oid == pgtype.RecordOID}
	}
	found := t.findType(oid)
	if found.BaseOID != 0 {
		return t.findStructure(found.BaseOID)
	}
	return found
}

// translateRow rewrites the OIDs that a catalog query returns, and the member OIDs in binary arrays and records, by which
// some drivers select a decoder. Parameters need no such step: the server ignores their user-defined member OIDs.
func (t *typeTranslator) translateRow(result *resultColumns, row wire.Message) wire.Message {
	values := slices.Collect(wire.IterateValues(row.GetBody()))
	for index, column := range result.columns[:min(len(values), len(result.columns))] {
		switch {
		case column.isOIDValue && column.isBinary && !column.isText:
			replaceBinaryOIDs(values[index], t.translateCatalogValue)
		case column.isOIDValue:
			values[index] = replaceTextOIDs(values[index], t.translateCatalogValue)
		case column.isBinary:
			t.translateValue(column.structure, values[index])
		}
	}
	if !result.hasOIDValues {
		return row
	}
	row = wire.AppendValues(wire.AppendMessage(nil, wire.DataRow), values)
	row.UpdateLength()
	return row
}

// cutArrayHeader returns the four bytes of a binary array's element type, and its length-prefixed elements.
func cutArrayHeader(value []byte) (elementType, elements []byte, ok bool) {
	const headerSize, dimensionSize = 12, 8
	if len(value) < headerSize {
		return nil, nil, false
	}
	return value[8:headerSize], value[min(len(value), headerSize+dimensionSize*int(binary.BigEndian.Uint32(value))):], true
}

func (t *typeTranslator) translateValue(structure pool.Type, value []byte) {
	if elementType, elements, ok := cutArrayHeader(value); ok && structure.IsArray {
		elementOID := t.translateField(elementType)
		for canEmbedUserOID(elementOID) && len(elements) > 0 {
			elements = t.translateMember(elementOID, elements)
		}
	} else if structure.IsComposite {
		for members := value[min(len(value), 4):]; len(members) >= 4; {
			members = t.translateMember(t.translateField(members), members[4:])
		}
	}
}

// translateMember translates the length-prefixed value at the start of data, and returns the rest.
func (t *typeTranslator) translateMember(oid uint32, data []byte) []byte {
	value, rest, _ := wire.CutValue(data)
	t.translateValue(t.findStructure(oid), value)
	return rest
}
