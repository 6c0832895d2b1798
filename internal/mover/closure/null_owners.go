package closure

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxBuiltInRows bounds the rows without an owner that one query compares with the target's. More are a violation.
const maxBuiltInRows = 100_000

// CheckNullOwners searches the rows of table that satisfy filter for those whose owner columns are NULL, and which the tenant may have written.
// table must have a GetNullOwnerPredicate.
func (checker *Checker) CheckNullOwners(ctx context.Context, table *tenancy.Table, filter tenancy.RowFilter) ([]Violation, error) {
	fromSQL := fmt.Sprintf("FROM %s %s WHERE %s", table.GetRelation(), alias, filter(alias))
	if checker.IsRevert { // A row without a creator is a resident's, unless reverse replication has recorded its write.
		fromSQL += " AND " + table.GetCreatorExpression(table.GetAssignmentKey(alias), checker.Tenant) + " IS NOT NULL"
	}
	return checker.checkNullOwners(ctx, table, fromSQL)
}

// checkNullOwners accepts a row of fromSQL that another tenant has created, and a built-in row, which the target has too.
func (checker *Checker) checkNullOwners(ctx context.Context, table *tenancy.Table, fromSQL string) ([]Violation, error) {
	key := table.GetAssignmentKey(alias)
	results, err := checker.Source.runScript(ctx, "", []string{selectHashesAndKey(table, nil) + pg.FormatSQL(
		"@from@ AND @has_null_owner@ AND @needs_owner@ AND (@own_record@ IS NOT NULL OR @creator@ IS NULL AND NOT (@may_dangle@)) LIMIT @limit@", pg.Operands{
			"from": fromSQL, "has_null_owner": table.GetNullOwnerPredicate(alias), "needs_owner": table.GetNeedsOwnerPredicate(alias),
			"own_record": table.GetCreatorExpression(key, checker.Tenant), "creator": table.GetCreatorExpression(key, ""),
			"may_dangle": checker.getDanglingEndPredicate(table), "limit": fmt.Sprint(maxBuiltInRows + 1),
		})})
	if err != nil || len(results[0]) == 0 {
		return nil, err
	}
	keys := sliceutil.Map(results[0], func(row resultRow) changelog.Key { return changelog.NewKey(convertToTexts(row[1:])...) })
	if len(keys) <= maxBuiltInRows {
		// Each cell's migration inserts a built-in row at another time.
		columns := slices.DeleteFunc(listComparedColumns(table), func(column tenancy.Column) bool { return strings.HasPrefix(column.Type, "timestamp") })
		if keys, err = checker.listDifferentKeys(ctx, writtenRows{table: table, keys: keys}, columns); err != nil || len(keys) == 0 {
			return nil, err
		}
	}
	return []Violation{{
		Description: fmt.Sprintf("table %s has rows without an owner that the tenant may have written, and that would stay on cell %s, such as %s",
			table.Name, checker.Source.Name, formatSampleKeys(table, keys)),
		Remedy: describeUnownedRemedy(table),
	}}, nil
}

// getDanglingEndPredicate is true for a row that a reference with `dangling: true` ties to a row of the tenant. That entry permits it to stay.
func (checker *Checker) getDanglingEndPredicate(table *tenancy.Table) string {
	const ownedAlias = "cellshift_owned"
	terms := []string{"false"}
	addTerm := func(reference *tenancy.Reference, owned *tenancy.Table, join string) {
		if reference.AllowsDangling && owned.Kind == tenancy.KindOwned {
			terms = append(terms, fmt.Sprintf("EXISTS (SELECT FROM %s %s WHERE %s AND %s)", owned.GetRelation(), ownedAlias, join, owned.GetOwnedPredicate(ownedAlias, checker.Tenant)))
		}
	}
	for _, reference := range table.References {
		addTerm(reference, reference.Parent, reference.GetJoinCondition(alias, ownedAlias))
	}
	for _, reference := range table.ReferencedBy {
		addTerm(reference, reference.Child, reference.GetJoinCondition(ownedAlias, alias))
	}
	return strings.Join(terms, " OR ")
}
