package tenancy

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// Cellshift reads no virtual generated column: the server stores a row for which its expression raises an error.

// IsVirtual reports whether the server computes the column at each read.
func (column Column) IsVirtual() bool { return column.virtual }

// GetStoredSQL returns the column of the row that is called alias, or NULL if it is virtual.
func (column Column) GetStoredSQL(alias string) string {
	if column.virtual {
		return "NULL::" + column.Type
	}
	return column.Qualify(alias)
}

// GetStoredColumnsSQL returns a select list like alias.*, with NULL for each virtual column.
func (table *Table) GetStoredColumnsSQL(alias string) string {
	return table.joinColumns(alias, func(column Column) string { return column.GetStoredSQL(alias) + " AS " + column.Quote() })
}

// GetStoredRowSQL is like ROW(alias.*), with NULL for each virtual column.
func (table *Table) GetStoredRowSQL(alias string) string {
	return "ROW(" + table.joinColumns(alias, func(column Column) string { return column.GetStoredSQL(alias) }) + ")"
}

func (table *Table) joinColumns(alias string, formatColumn func(Column) string) string {
	if !slices.ContainsFunc(table.Columns, Column.IsVirtual) {
		return alias + ".*"
	}
	return strings.Join(sliceutil.Map(table.Columns, formatColumn), ", ")
}
