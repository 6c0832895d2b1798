package closure

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxEqualTableBytes bounds a table that is compared as a whole, because the pause of a cutover repeats the comparison.
const maxEqualTableBytes = 128 << 10

// findEqualTables returns the small reference and local tables that have the same rows on both cells. No reference
// to such a table can break, so the common case of a lookup table needs no scan of the tenant's rows.
func (checker *Checker) findEqualTables(ctx context.Context) (map[*tenancy.Table]bool, error) {
	var tables []*tenancy.Table
	var comparisons []comparison
	for _, table := range checker.Source.Schema.Tables {
		var columns []tenancy.Column
		for _, reference := range table.ReferencedBy {
			if reference.Child.Kind == tenancy.KindOwned && !reference.AllowsDangling {
				columns = appendNewColumns(columns, slices.Concat(reference.ParentColumns, reference.ComparedColumns))
			}
		}
		counterpart := checker.Target.Schema.GetTable(table.Name)
		if table.Kind != tenancy.KindReference && table.Kind != tenancy.KindLocal || len(columns) == 0 ||
			counterpart == nil || max(table.GetEstimatedBytes(), counterpart.GetEstimatedBytes()) > maxEqualTableBytes {
			continue
		}
		getDigestSQL := func(table *tenancy.Table) string {
			return fmt.Sprintf("SELECT concat(count(*), ' ', sum(hashtextextended(%s, 0))) FROM %s %s", getHashesSQL(columns, table), table.GetRelation(), alias)
		}
		tables, comparisons = append(tables, table), append(comparisons, comparison{getDigestSQL(table), getDigestSQL(counterpart)})
	}
	isEqual := map[*tenancy.Table]bool{}
	return isEqual, checker.Limiter(ctx, func() error {
		results, err := checker.compareCells(ctx, comparisons)
		for index, result := range results {
			isEqual[tables[index]] = result
			if result {
				checker.resolved.addEqualTable(comparisons[index])
			}
		}
		return err
	})
}

func appendNewColumns(columns, additions []tenancy.Column) []tenancy.Column {
	for _, column := range additions {
		if !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
	}
	return columns
}
