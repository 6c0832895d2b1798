package preflight

import (
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// listSharedComparisons finds referenced rows of a shared table that cannot be copied, because a
// row with another key has their unique value on the target. Rows with equal keys are the same row.
func (r *run) listSharedComparisons(table *tenancy.Table) []*comparison {
	var references []string
	for _, reference := range r.listReferences(table) {
		references = append(references, r.getReferencedCondition(reference, func(index int) string {
			return rowAlias + "." + reference.ReferencedColumns[index].Quote()
		}))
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
		if containsColumns(index, table.Key) {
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

// reference is a foreign key of an owned table.
type reference struct {
	tenancy.ForeignKey
	child *tenancy.Table
}

func (r *run) listReferences(referenced *tenancy.Table) []reference {
	var references []reference
	for _, child := range listTables(r.SourceSchema, tenancy.KindOwned) {
		for _, foreignKey := range child.ForeignKeys {
			if foreignKey.Referenced == referenced {
				references = append(references, reference{foreignKey, child})
			}
		}
	}
	return references
}

// getReferencedCondition is true if a row of the tenant references the values that getValue yields.
func (r *run) getReferencedCondition(current reference, getValue func(index int) string) string {
	const alias = "cellshift_child"
	conditions := []string{current.child.GetOwnedPredicate(alias, r.Tenant)}
	for index, column := range current.Columns {
		conditions = append(conditions, column.GetComparison(alias, "=", getValue(index)))
	}
	return fmt.Sprintf("EXISTS (SELECT FROM %s AS %s WHERE %s)", current.child.GetRelation(), alias, joinConditions(conditions...))
}
