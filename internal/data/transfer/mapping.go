package transfer

import (
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/tenancy"
	"slices"
)

// SetMapping makes the move shift keys. Call it before the catalog is used. Changes, chunk bounds and
// differences always name rows by their source keys; a Side translates them in the SQL it generates.
func (catalog *Catalog) SetMapping(mapping *remap.Mapping) {
	for _, table := range catalog.Owned {
		table.Source.valueMapping, table.Target.keyMapping = mapping, mapping
	}
}

// ListComparedColumns returns the columns that verification compares. It omits a virtual column. A stored generated one is left
// out if the table has shifted columns, since the target computes it from other values than the source.
func (table *Table) ListComparedColumns() []tenancy.Column {
	if table.comparedColumns != nil {
		return table.comparedColumns
	}
	if table.GetMappingFingerprint() != "" {
		return table.copyColumns
	}
	if slices.ContainsFunc(table.Source.Columns, tenancy.Column.IsVirtual) {
		return slices.DeleteFunc(slices.Clone(table.Source.Columns), tenancy.Column.IsVirtual)
	}
	return table.Source.Columns
}

// RestrictComparison returns a copy of the table, only for comparisons, that ignores the columns for which isCompared is false.
func (table *Table) RestrictComparison(isCompared func(tenancy.Column) bool) *Table {
	restricted := *table
	restricted.comparedColumns = []tenancy.Column{}
	for _, column := range table.ListComparedColumns() {
		if isCompared(column) {
			restricted.comparedColumns = append(restricted.comparedColumns, column)
		}
	}
	return &restricted
}

// GetMappingFingerprint identifies how the table's columns are shifted. It is empty if none is.
func (table *Table) GetMappingFingerprint() string {
	return table.Source.valueMapping.GetFingerprint(table.Source.Table)
}

// mapKeys returns the values that keys, which are source values of columns of table, have on this side.
func (side Side) mapKeys(table *tenancy.Table, columns []tenancy.Column, keys []changelog.Key) []changelog.Key {
	if side.keyMapping == nil {
		return keys
	}
	mapped := make([]changelog.Key, len(keys))
	for keyIndex, key := range keys {
		values := key.GetValues()
		for index, column := range columns {
			values[index] = side.keyMapping.MapValue(table.Name, column, values[index])
		}
		mapped[keyIndex] = changelog.NewKey(values...)
	}
	return mapped
}
