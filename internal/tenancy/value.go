package tenancy

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/pg"
)

// GetOperator returns the comparison operator called name, such as "=" or "<", for two values of the
// column's base type. Sessions resolve names only in pg_catalog, where citext would be compared as text.
func (column Column) GetOperator(name string) string {
	base := column.dataType.base
	if base.Kind != "b" || base.IsArray || base.Schema == "pg_catalog" {
		return name
	}
	return "OPERATOR(" + base.Schema + "." + name + ")"
}

// GetComparison returns the condition that the column of the row called alias is in the relation
// operatorName to operand, which has the column's base type or is ANY of an array of that type.
func (column Column) GetComparison(alias, operatorName, operand string) string {
	return getBaseValue(column, alias) + " " + column.GetOperator(operatorName) + " " + operand
}

// GetBaseValue returns the column of the row called alias, in its base type.
func (column Column) GetBaseValue(alias string) string { return getBaseValue(column, alias) }

// HasNoEmptyText is true for the types in a multiset's key of which the empty string is not a value.
func (column Column) HasNoEmptyText() bool {
	rank := column.dataType.getKeyRank()
	return rank != rankText && rank != rankUnsuitable || column.dataType.isSecondaryKeyType()
}

// GetExactValue returns valueSQL, a value of the column, in a type whose text form loses nothing.
// The output functions of xml drop or rewrite the XML declaration, and its cast to text does not.
func (column Column) GetExactValue(valueSQL string) string {
	return column.dataType.getExactValue(valueSQL)
}

func containsXML(dataType *dataType) bool {
	base := dataType.base
	return base.OID == pgtype.XMLOID || base.element != nil && containsXML(base.element) || slices.ContainsFunc(base.attributeTypes, containsXML)
}

// exactArraySQL is the text of @array@, whose elements have the text @element@. An array of
// format specifiers with the same dimensions and bounds is the template for the quoted elements.
const exactArraySQL = `CASE WHEN cardinality(@array@) = 0 THEN '{}' WHEN cardinality(@array@) > 0 THEN format(
	(SELECT array_fill('%s'::text, array_agg(array_length(@array@, cellshift_dimension)), array_agg(array_lower(@array@, cellshift_dimension)))::text
		FROM generate_series(1, array_ndims(@array@)) cellshift_dimension),
	VARIADIC ARRAY(SELECT coalesce('"' || replace(replace((@element@)::text, '\', '\\'), '"', '\"') || '"', 'NULL') FROM (SELECT unnest(@array@) AS element) cellshift_array)) END`

func (dataType *dataType) getExactValue(valueSQL string) string {
	switch base := dataType.base; {
	case !containsXML(base):
		return valueSQL
	case base.OID == pgtype.XMLOID:
		return "(" + valueSQL + ")::text"
	case base.IsArray && base.element.base.OID == pgtype.XMLOID:
		return "(" + valueSQL + ")::text[]"
	case base.IsArray:
		return pg.FormatSQL(exactArraySQL, pg.Operands{"array": valueSQL, "element": base.element.getExactValue("cellshift_array.element")})
	case base.Kind == "c":
		fields := make([]string, len(base.Attributes))
		for index, attribute := range base.Attributes {
			fields[index] = base.attributeTypes[index].getExactValue("(" + valueSQL + ")." + pg.QuoteIdentifier(attribute.Name))
		}
		return fmt.Sprintf("CASE WHEN num_nulls(%s) = 0 THEN ROW(%s)::text END", valueSQL, strings.Join(fields, ", "))
	}
	return valueSQL // A range has no values with xml, which has no order.
}

var (
	getDecimalPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^-?[0-9]{1,100}(\.[0-9]{1,100})?$`) })
	// timeLayouts are the forms in which sessions with pinned settings write the years 1 to 9999.
	timeLayouts = map[uint32]string{
		pgtype.DateOID: time.DateOnly, pgtype.TimestampOID: time.DateTime + ".999999", pgtype.TimestamptzOID: time.DateTime + ".999999+00",
	}
)

// IsKnownValidText is true if text, which is valid UTF-8, is certainly a value of the column's
// base type. If it is false, only the server can tell. isUTF8 describes the database's encoding.
func (column Column) IsKnownValidText(text string, isUTF8 bool) bool {
	base := column.dataType.base
	switch class := base.getClass(); {
	case class == classInteger:
		number, err := strconv.ParseInt(text, 10, 64)
		return err == nil && -column.GetIntegerLimit() <= number && number <= column.GetIntegerLimit()
	case class.isString():
		return isUTF8 || utf8.RuneCountInString(text) == len(text)
	case class == classNumeric:
		return getDecimalPattern().MatchString(text)
	case class == classUUID:
		return uuidPattern.MatchString(text)
	case class == classBoolean:
		return text == "t" || text == "f" || text == "true" || text == "false"
	case class == classEnum:
		return slices.Contains(base.Labels, text)
	case timeLayouts[base.OID] != "":
		parsed, err := time.Parse(timeLayouts[base.OID], text)
		return err == nil && parsed.Year() > 0 && parsed.Format(timeLayouts[base.OID]) == text
	}
	return false
}

// HasExpressions is true if index, a unique index of the table, has a predicate or an element that is not a plain column.
func (table *Table) HasExpressions(index UniqueIndex) bool {
	return index.Predicate != "" || slices.ContainsFunc(index.Expressions, func(expression string) bool {
		return !slices.ContainsFunc(table.Columns, func(column Column) bool { return expression == column.Name || expression == column.Quote() })
	})
}
