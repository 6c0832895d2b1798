package preflight

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkIndexes advises an index on each tenant column, parent column and searched referencing column of the source that has none.
func (r *run) checkIndexes(ctx context.Context) ([]*problem, error) {
	var indexed map[columnName]bool
	if err := r.sessions.useSession(ctx, func(current session) (err error) {
		indexed, err = listIndexedColumns(ctx, current.source)
		return err
	}); err != nil {
		return nil, err
	}
	var problems []*problem
	for _, table := range listTables(r.SourceSchema, tenancy.KindOwned) {
		for _, column := range table.OwnerColumns {
			if indexed[columnName{table.OID, column.Name}] || isCoveredByCondition(table, column, indexed) {
				continue
			}
			problems = append(problems, newIndexAdvisory(table, column, "the tenant's rows"))
		}
		for _, reference := range (refcheck.Referrers{}).ListReferences(table) {
			child := reference.Child
			if !slices.ContainsFunc(reference.Columns, func(column tenancy.Column) bool {
				return indexed[columnName{child.OID, column.Name}] || slices.Contains(child.OwnerColumns, column)
			}) {
				problems = append(problems, newIndexAdvisory(child, reference.Columns[0], "its references to the tenant's rows of "+table.Name.String()))
			}
		}
	}
	return problems, nil
}

func newIndexAdvisory(table *tenancy.Table, column tenancy.Column, searched string) *problem {
	statement := "CREATE INDEX CONCURRENTLY"
	if table.Partitioned {
		statement = "CREATE INDEX"
	}
	return newAdvisory("index",
		fmt.Sprintf("no index of table %s starts with %s, so finding %s reads the whole table", table.Name, column.Name, searched),
		fmt.Sprintf("run %s ON %s (%s) on every cell", statement, table.Name, column.Quote()))
}

// isCoveredByCondition is true for the type column of a polymorphic key, and for its ID column
// if an index starts with the type column.
func isCoveredByCondition(table *tenancy.Table, column tenancy.Column, indexed map[columnName]bool) bool {
	return slices.ContainsFunc(table.Parents, func(link *tenancy.ParentLink) bool {
		typeColumns := slices.DeleteFunc(slices.Clone(table.OwnerColumns), func(candidate tenancy.Column) bool {
			return !strings.Contains(link.GetCondition(rowAlias), rowAlias+"."+candidate.Quote())
		})
		return slices.Contains(typeColumns, column) || link.Column == column &&
			slices.ContainsFunc(typeColumns, func(typeColumn tenancy.Column) bool { return indexed[columnName{table.OID, typeColumn.Name}] })
	})
}
