package preflight

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// listSharedComparisons finds referenced rows of a shared table that cannot be copied, because a
// row with another key has their unique value on the target. Rows with equal keys are the same row.
func (r *run) listSharedComparisons(table *tenancy.Table) []*comparison {
	var references []string
	for _, reference := range table.ReferencedBy {
		if child := reference.Child; child.Kind == tenancy.KindOwned {
			search := tenancy.ReferrerSearch{Reference: reference, Condition: child.GetOwnedPredicate(tenancy.ReferrerAlias, r.Tenant)}
			references = append(references, search.GetExistsPredicate(rowAlias))
		}
	}
	if len(references) == 0 || !table.KeyIsUnique {
		return nil
	}
	var keyColumns []string
	for _, column := range table.Key {
		keyColumns = append(keyColumns, column.Quote())
	}

	target := r.TargetSchema.GetTable(table.Name)
	var comparisons []*comparison
	for _, index := range target.UniqueIndexes {
		if index.ContainsColumns(table.Key...) {
			continue
		}
		// The filter is too costly to evaluate per lookup, so the source is always the scanned side.
		current := r.newIndexComparison(
			keySet{table: table, relation: table.GetRelation(), rowFilter: strings.Join(references, " OR ")},
			keySet{table: target, relation: target.GetRelation(), isIndexed: true}, index)
		current.hasIntegerPrefix = false
		current.source.expressions = append(slices.Clone(current.source.expressions), "ROW("+strings.Join(keyColumns, ", ")+")::text")
		current.target.expressions = current.source.expressions
		current.operators, current.types = append(current.operators, "<>"), append(current.types, "text")
		current.matches.hiddenValueCount = 1
		comparisons = append(comparisons, current)
	}
	return comparisons
}
