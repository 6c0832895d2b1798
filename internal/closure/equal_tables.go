package closure

import (
	"context"
	"fmt"
	"slices"

	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// findEqualTables returns the small reference and local tables that have the same rows on both cells. No reference
// to such a table can break, so the common case of a lookup table needs no scan of the tenant's rows.
func (checker *Checker) findEqualTables(ctx context.Context) (map[*tenancy.Table]bool, error) {
	var tables []*tenancy.Table
	var sourceStatements, targetStatements []string
	for _, table := range checker.Source.Schema.Tables {
		var columns []tenancy.Column
		for _, reference := range table.ReferencedBy {
			if reference.Child.Kind == tenancy.KindOwned && !reference.AllowsDangling {
				columns = appendNewColumns(columns, slices.Concat(reference.ParentColumns, reference.ComparedColumns))
			}
		}
		counterpart := checker.Target.Schema.GetTable(table.Name)
		if table.Kind != tenancy.KindReference && table.Kind != tenancy.KindLocal || len(columns) == 0 ||
			counterpart == nil || max(table.EstimatedBytes, counterpart.EstimatedBytes) > chunk.DefaultChunkBytes {
			continue
		}
		getDigestSQL := func(table *tenancy.Table) string {
			return fmt.Sprintf("SELECT concat(count(*), ' ', sum(hashtextextended(%s, 0))) FROM %s %s", getHashesSQL(columns, table), table.GetRelation(), alias)
		}
		tables, sourceStatements, targetStatements = append(tables, table), append(sourceStatements, getDigestSQL(table)), append(targetStatements, getDigestSQL(counterpart))
	}
	var sourceDigests, targetDigests [][]resultRow
	err := checker.Limiter(ctx, func() (err error) {
		if sourceDigests, err = checker.Source.runScript(ctx, "", sourceStatements); err == nil {
			targetDigests, err = checker.Target.runScript(ctx, "", targetStatements)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	isEqual := map[*tenancy.Table]bool{}
	for index, table := range tables {
		isEqual[table] = slices.Equal(sourceDigests[index][0][0], targetDigests[index][0][0])
	}
	return isEqual, nil
}

func appendNewColumns(columns, additions []tenancy.Column) []tenancy.Column {
	for _, column := range additions {
		if !slices.Contains(columns, column) {
			columns = append(columns, column)
		}
	}
	return columns
}
