package cleanup

import (
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// getLevels groups the owned tables so that each follows its parents, except in a cycle. The last level is deleted first, and a level can be empty.
func (purge Purge) getLevels() (levels [][]*tenancy.Table) {
	tables := slices.DeleteFunc(slices.Clone(purge.Schema.Tables), func(table *tenancy.Table) bool { return table.Kind != tenancy.KindOwned })
	depths := map[*tenancy.Table]int{}
	for _, table := range tables {
		depth := 0
		for _, link := range table.Parents {
			if parentDepth, precedes := depths[link.Parent]; precedes {
				depth = max(depth, parentDepth+1)
			}
		}
		depths[table] = depth
	}
	visited := map[*tenancy.Table]bool{}
	for _, table := range tables {
		depth := purge.raiseAboveReferencedTables(table, depths, visited)
		for depth >= len(levels) {
			levels = append(levels, nil)
		}
		levels[depth] = append(levels[depth], table)
	}
	return levels
}

// raiseAboveReferencedTables returns the new depth of table. Each deletion of referenced rows searches for their referrers, and
// would read all of the tenant's own if they still existed. Only a table that decides the owner of no row can be deleted earlier.
func (purge Purge) raiseAboveReferencedTables(table *tenancy.Table, depths map[*tenancy.Table]int, visited map[*tenancy.Table]bool) int {
	// A table of level 0 that has a parent is part of a cycle, and must follow releaseAdoptedRows.
	if visited[table] || len(table.Children) > 0 || table.IsAssigned || depths[table] == 0 && len(table.Parents) > 0 {
		return depths[table]
	}
	visited[table] = true
	for _, reference := range table.References {
		if parent := reference.Parent; parent != table && parent.Kind == tenancy.KindOwned && slices.Contains(purge.getReferrers().ListReferences(parent), reference) {
			depths[table] = max(depths[table], purge.raiseAboveReferencedTables(parent, depths, visited)+1)
		}
	}
	return depths[table]
}
