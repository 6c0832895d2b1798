package closure

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxUnownedRowCount bounds the rows of one table that CheckUnownedRows reads.
const maxUnownedRowCount = 100_000

// CheckUnownedRows searches for references to the tenant's rows from tables without owners, and from rows with a NULL in a column of
// their rule. The tenant's application can write such a row, but no round sees it. The cost does not depend on the tenant's size.
func (checker *Checker) CheckUnownedRows(ctx context.Context) ([]Violation, error) {
	scan := checker.source
	byChild := map[*tenancy.Table][]*tenancy.Reference{}
	for reference := range scan.searches {
		byChild[reference.Child] = append(byChild[reference.Child], reference)
	}
	var children []*tenancy.Table
	var selections []string
	for child, references := range byChild {
		if condition := getUnownedCondition(child, scan.searches[references[0]].hasOwnerIndexes); condition != "" {
			children, selections = append(children, child), append(selections, fmt.Sprintf("FROM %s %s WHERE %s", child.GetRelation(), alias, condition))
		}
	}
	results, err := scan.Cell.runScripts(ctx, "", sliceutil.Map(selections, func(fromSQL string) string { return "SELECT " + limitRows(fromSQL, 1) }))
	findings := &Findings{}
	for index, rows := range results {
		for group := range slices.Chunk(byChild[children[index]], statementsPerScript) {
			if err == nil && len(rows) > 0 {
				err = scan.runQueries(ctx, "", sliceutil.Map(group, func(reference *tenancy.Reference) referrerQuery {
					query := scan.newQuery(reference, scan.selectOwnedRows(reference.Parent))
					query.search.RowsSQL = "SELECT * " + limitRows(selections[index], maxUnownedRowCount)
					return query
				}), findings)
			}
		}
	}
	return findings.ListViolations(checker.Source.Name, checker.Target.Name), err
}

// getUnownedCondition selects the rows of table that can lack an owner by their own columns. It is "" if there are none, or if finding them would scan a large table.
func getUnownedCondition(table *tenancy.Table, hasOwnerIndexes bool) string {
	switch {
	case table.HasManyPartitions() || table.IsAssigned:
		return ""
	case table.Kind != tenancy.KindOwned:
		return "true"
	case !hasOwnerIndexes && table.GetEstimatedRows() > maxUnownedRowCount:
		return ""
	}
	return strings.Join(sliceutil.Map(listNullableOwnerColumns(table), func(column tenancy.Column) string { return column.Qualify(alias) + " IS NULL" }), " OR ")
}

func listNullableOwnerColumns(table *tenancy.Table) []tenancy.Column {
	return slices.DeleteFunc(slices.Clone(table.OwnerColumns), func(column tenancy.Column) bool { return column.NotNull })
}
