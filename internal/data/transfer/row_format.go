package transfer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// maxSentValueBytes is about the size from which PostgreSQL stores a value out of line. The cells send only a digest of a larger one.
	maxSentValueBytes = 2048
	// maxDigestedValueBytes bounds the server's memory for a digest. A row with a larger value is replaced.
	maxDigestedValueBytes = 64 << 20

	// A tagged field starts with one of these. They are ASCII, so a session that transcodes its results keeps them.
	valueTag, digestTag = 'v', 'd'
)

// shortTypes have a binary form of a few bytes.
var shortTypes = []string{
	"smallint", "integer", "bigint", "boolean", "uuid", "real", "double precision", "date", "timestamp with time zone", "timestamp without time zone",
}

// stringBytesFormats has the binary form of the types whose length octet_length finds without reading the value.
var stringBytesFormats = map[string]string{"text": "textsend(%s)", "character varying": "textsend(%s)", "bytea": "%s::bytea"}

// rowFormat is the form in which both cells return a table's rows for an update in place. A field has the bytes that COPY
// would send, so no operator of the column's type decides whether it has changed, and it can be sent back as a parameter.
type rowFormat struct {
	table   *Table
	columns []formattedColumn
	// parameterFormat is that of the table's COPY.
	parameterFormat int16
}

type formattedColumn struct {
	tenancy.Column
	// isFixed is true if a row that differs in the column must be replaced.
	isFixed bool
	// isTagged is false if the field is the plain value.
	isTagged bool
	// targetTypeOID is the type of a parameter for the column.
	targetTypeOID uint32
}

// newRowFormat returns nil if the table's rows can only be replaced.
func newRowFormat(table *Table) *rowFormat {
	// No key identifies one row of a multiset, and the insertion of an assigned row is what assigns or adopts it.
	if !table.Source.KeyIsUnique || !table.Target.KeyIsUnique || table.Target.Kind != tenancy.KindOwned || table.Target.IsAssigned || len(table.listUpdatedColumns()) == 0 {
		return nil
	}
	format := &rowFormat{table: table, parameterFormat: pgtype.BinaryFormatCode}
	if table.copyOptions == "" {
		format.parameterFormat = pgtype.TextFormatCode
	}
	for _, column := range table.Source.Columns {
		counterpart, _ := table.Target.GetColumn(column.Name)
		formatted := formattedColumn{Column: column, isFixed: table.isFixedColumn(counterpart)}
		formatted.isTagged = format.isText(column) || !slices.Contains(shortTypes, column.GetBaseType())
		formatted.targetTypeOID, _ = counterpart.GetTypeOID()
		switch {
		case slices.Contains(table.ListComparedColumns(), column):
			format.columns = append(format.columns, formatted)
		case formatted.isFixed:
			return nil
		}
	}
	return format
}

// isFixedColumn is true for the target's columns whose change needs the work of a replacement: it resolves conflicts of unique
// values, records the edges and the referenced values that go away, and overrides an identity.
func (table *Table) isFixedColumn(column tenancy.Column) bool {
	side := table.Target
	fixed := slices.Concat(side.Key, side.OwnerColumns, side.listReferencedColumns())
	for _, reference := range table.references {
		fixed = append(fixed, reference.columns...)
	}
	indexes := append(sliceutil.Map(side.PartitionIndexes, func(index tenancy.PartitionIndex) tenancy.UniqueIndex { return index.UniqueIndex }), side.UniqueIndexes...)
	return column.Identity || slices.Contains(sliceutil.Map(fixed, getColumnName), column.Name) ||
		slices.ContainsFunc(indexes, func(index tenancy.UniqueIndex) bool { return mayReadColumn(index, column) })
}

// identifierPattern matches the identifiers in the server's text of an expression, and a reference to the whole row.
var identifierPattern = regexp.MustCompile(`'(?:[^']|'')*'|"(?:[^"]|"")*"|\w+|\.\*`)

// mayReadColumn is false only if the index's entries do not depend on the column.
func mayReadColumn(index tenancy.UniqueIndex, column tenancy.Column) bool {
	identifiers := identifierPattern.FindAllString(strings.Join(index.Expressions, " ")+" "+index.Predicate, -1)
	return slices.ContainsFunc(identifiers, func(name string) bool { return name == column.Name || name == column.Quote() || name == ".*" })
}

// isText is true for a generated column too, whose type need not have a binary form.
func (format *rowFormat) isText(column tenancy.Column) bool {
	return column.Generated || format.parameterFormat == pgtype.TextFormatCode
}

// getSelectSQL returns a query for the rows of fromSQL. Its fields are the text of each key column on the source,
// then the format's columns, and then extraSQL. The results must be requested in binary.
func (format *rowFormat) getSelectSQL(side Side, fromSQL string, extraSQL ...string) string {
	var values, names, fields []string
	addField := func(valueSQL, fieldFormat string) {
		name := fmt.Sprintf("f%d", len(names))
		values, names, fields = append(values, valueSQL), append(names, name), append(fields, strings.ReplaceAll(fieldFormat, "@", name))
	}
	for _, column := range side.Key {
		addField(side.keyMapping.GetSourceSQL(side.Name, column, Alias)+"::text", "@")
	}
	taggedFormat := fmt.Sprintf("CASE WHEN octet_length(@) > %d THEN '%c'::bytea || sha256(@) ELSE '%c'::bytea || @ END", maxSentValueBytes, digestTag, valueTag)
	for _, column := range format.columns {
		if !column.isTagged {
			addField(side.GetValueSQL(column.Column), "@")
			continue
		}
		addField(format.getBytesSQL(column.Column, side.GetValueSQL(column.Column)), taggedFormat)
		fromSQL += fmt.Sprintf(" AND (%s > %d) IS NOT TRUE", getSizeSQL(column.Column), maxDigestedValueBytes)
	}
	for _, valueSQL := range extraSQL {
		addField(valueSQL, "@")
	}
	// OFFSET 0 makes the server read each value once.
	return fmt.Sprintf("SELECT %s FROM (SELECT %s %s OFFSET 0) selected(%s)", strings.Join(fields, ", "), strings.Join(values, ", "), fromSQL, strings.Join(names, ", "))
}

// getSizeSQL returns the size of the selected row's value, without reading it. For a type other than a string, that is its compressed size.
func getSizeSQL(column tenancy.Column) string {
	if stringBytesFormats[column.GetBaseType()] != "" {
		return "octet_length(" + qualifyColumn(column) + ")"
	}
	return "pg_column_size(" + qualifyColumn(column) + ")"
}

// getLargeValueSQL returns the parameter that assigns the selected row's value to the column, or NULL above maxChangedBytes.
func (format *rowFormat) getLargeValueSQL(side Side, column tenancy.Column) string {
	return fmt.Sprintf("(SELECT bytes FROM (SELECT %s OFFSET 0) large_value(bytes) WHERE octet_length(bytes) <= %d)", format.getBytesSQL(column, side.GetValueSQL(column)), maxChangedBytes)
}

// getBytesSQL returns a bytea with the output of the value's send or output function, or NULL.
func (format *rowFormat) getBytesSQL(column tenancy.Column, valueSQL string) string {
	// A record's binary form has 12 bytes before its first value.
	bytesFormat := "CASE WHEN num_nulls(%[1]s) = 0 THEN substr(record_send(ROW(%[1]s)), 13) END"
	if format.isText(column) {
		bytesFormat = "CASE WHEN num_nulls(%[1]s) = 0 THEN textsend(format('%%s', %[1]s)) END"
	} else if known := stringBytesFormats[column.GetBaseType()]; known != "" {
		bytesFormat = known
	}
	return fmt.Sprintf(bytesFormat, "("+valueSQL+")")
}

// getValue returns the parameter that assigns field to the column. isSent is false if the field is only a digest.
func (column formattedColumn) getValue(field []byte) (value []byte, isSent bool) {
	if !column.isTagged || field == nil {
		return field, true
	}
	return field[1:], field[0] == valueTag
}
