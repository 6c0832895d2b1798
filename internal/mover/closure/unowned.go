package closure

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// maxUnownedRowCount bounds the rows of one table that CheckUnownedRows reads.
	maxUnownedRowCount = 100_000
	// lastPagesSQL selects the 340 pages at the end of a table, which usually have its newest rows, and cannot exceed maxUnownedRowCount.
	lastPagesSQL = `@alias@.ctid >= (SELECT concat('(', greatest(0, pg_relation_size(@table@::oid) / 8192 - 340), ',0)')::tid)`
)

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

// getUnownedCondition selects the rows of table that can lack an owner by their own columns, or is "". If finding all of them would scan a large table, it selects those at its end.
func getUnownedCondition(table *tenancy.Table, hasOwnerIndexes bool) string {
	condition, isOwned := "true", table.Kind == tenancy.KindOwned
	if isOwned {
		condition = strings.Join(sliceutil.Map(listNullableOwnerColumns(table), func(column tenancy.Column) string { return column.Qualify(alias) + " IS NULL" }), " OR ")
	}
	switch {
	case condition == "" || table.HasManyPartitions() || table.IsAssigned:
		return ""
	case isOwned && hasOwnerIndexes || table.GetEstimatedRows() <= maxUnownedRowCount || !isOwned && table.Partitioned:
		return condition
	case table.Partitioned:
		return ""
	}
	return "(" + condition + ") AND " + pg.FormatSQL(lastPagesSQL, pg.Operands{"alias": alias, "table": fmt.Sprint(table.OID)})
}

func listNullableOwnerColumns(table *tenancy.Table) []tenancy.Column {
	return slices.DeleteFunc(slices.Clone(table.OwnerColumns), func(column tenancy.Column) bool { return column.NotNull })
}
