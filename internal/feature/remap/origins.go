package remap

import (
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// ListOrigins returns the tables whose remap is possible and would shift one of columns of table, whether or not they are marked.
func ListOrigins(schema *tenancy.Schema, table *tenancy.Table, columns []tenancy.Column) (origins []*tenancy.Table) {
	graph := newColumnGraph(schema)
	for _, origin := range schema.Tables {
		if origin.Kind == tenancy.KindOwned && !origin.IsAssigned && slices.ContainsFunc(origin.ListOwnIntegerKeyColumns(), func(key tenancy.Column) bool {
			mapping, err := graph.buildMapping(map[columnID]shift{{origin.Name, key.Name}: {offset: 1}})
			return err == nil && slices.ContainsFunc(columns, func(column tenancy.Column) bool { return mapping.IsShifted(table.Name, column) })
		}) {
			origins = append(origins, origin)
		}
	}
	return origins
}
