package refcheck

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// maxEqualTableBytes bounds a table that is compared as a whole, because the pause of a cutover repeats the comparison.
const maxEqualTableBytes = 128 << 10

// findEqualTables sets isEqual for the small reference and local tables that have the same rows on both cells. No reference
// to such a table can break, so the common case of a lookup table needs no scan of the tenant's rows.
func (checker *Checker) findEqualTables(ctx context.Context) error {
	var tables []*tenancy.Table
	var comparisons []comparison
	for _, table := range checker.Source.Schema.Tables {
		if table.Kind == tenancy.KindLocal && slices.ContainsFunc(table.ReferencedBy, isEnforcedForTenant) {
			continue // WaitForRemovals needs the referenced keys.
		}
		var columns []tenancy.Column
		for _, reference := range table.ReferencedBy {
			if reference.Child.Kind == tenancy.KindOwned && !reference.AllowsDangling {
				columns = sliceutil.AppendDistinct(columns, slices.Concat(reference.ParentColumns, reference.ComparedColumns)...)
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
	results, err := checker.compareCells(ctx, comparisons)
	checker.isEqual, checker.equalTables = map[tenancy.TableName]bool{}, nil
	for index, isEqual := range results {
		if isEqual {
			checker.isEqual[tables[index].Name], checker.equalTables = true, append(checker.equalTables, comparisons[index])
		}
	}
	return err
}
