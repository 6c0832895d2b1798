package refcheck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/pg"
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

// CheckOmittedNullOwners is CheckNullOwners for a target that will be a new database, which gets only the source's built-in rows.
func (checker *Checker) CheckOmittedNullOwners(ctx context.Context, table *tenancy.Table, filter tenancy.RowFilter) ([]Violation, error) {
	fromSQL := fmt.Sprintf("FROM %s %s WHERE %s AND (%s) IS NOT TRUE", table.GetRelation(), alias, filter(alias), cmp.Or(table.GetBuiltInPredicate(alias), "false"))
	return checker.checkBuiltInRows(ctx, table, checker.restrictToPossiblyWritten(table, fromSQL), map[builtInRow]bool{}, 0)
}

// checkNullOwners accepts a row of fromSQL that another tenant has created, and a built-in row, which the target has too.
func (checker *Checker) checkNullOwners(ctx context.Context, table *tenancy.Table, fromSQL string) ([]Violation, error) {
	return checker.checkBuiltInRows(ctx, table, checker.restrictToPossiblyWritten(table, fromSQL), map[builtInRow]bool{}, maxBuiltInRows)
}

func (checker *Checker) restrictToPossiblyWritten(table *tenancy.Table, fromSQL string) string {
	key := table.GetAssignmentKey(alias)
	return pg.FormatSQL("@from@ AND @has_null_owner@ AND (@own_record@ IS NOT NULL OR @creator@ IS NULL AND NOT (@may_dangle@))", pg.Operands{
		"from": fromSQL, "has_null_owner": table.GetNullOwnerPredicate(alias), "may_dangle": checker.getDanglingEndPredicate(table),
		"own_record": table.GetCreatorExpression(key, checker.Tenant), "creator": table.GetCreatorExpression(key, ""),
	})
}

type builtInRow struct {
	table *tenancy.Table
	key   changelog.Key
}

// checkBuiltInRows requires that the target has the rows of fromSQL that need an owner, and their descendants without one. More than maxRowCount are a violation.
func (checker *Checker) checkBuiltInRows(ctx context.Context, table *tenancy.Table, fromSQL string, isVisited map[builtInRow]bool, maxRowCount int) ([]Violation, error) {
	results, err := checker.Source.runScript(ctx, "", []string{
		fmt.Sprintf("%s%s AND %s LIMIT %d", selectHashesAndKey(table, nil), fromSQL, table.GetNeedsOwnerPredicate(alias), maxRowCount+1),
	})
	if err != nil {
		return nil, err
	}
	rows := writtenRows{table: table}
	for _, result := range results[0] {
		if row := (builtInRow{table, changelog.NewKey(convertToTexts(result[1:])...)}); !isVisited[row] {
			isVisited[row], rows.keys = true, append(rows.keys, row.key)
		}
	}
	if len(rows.keys) == 0 {
		return nil, nil
	}
	differentKeys := rows.keys
	if len(results[0]) <= maxRowCount {
		// Each cell's migration inserts a built-in row at another time.
		columns := slices.DeleteFunc(listComparedColumns(table), func(column tenancy.Column) bool { return strings.HasPrefix(column.Type, "timestamp") })
		if differentKeys, err = checker.listDifferentKeys(ctx, rows, columns); err != nil {
			return nil, err
		}
	}
	if len(differentKeys) == 0 {
		return checker.checkBuiltInChildren(ctx, rows, isVisited)
	}
	return []Violation{{
		Description: fmt.Sprintf("table %s has rows without an owner that the tenant may have written, and that would stay on cell %s, such as %s",
			table.Name, checker.Source.Name, formatSampleKeys(table, differentKeys)),
		Remedy: describeUnownedRemedy(table),
	}}, nil
}

func (checker *Checker) checkBuiltInChildren(ctx context.Context, parents writtenRows, isVisited map[builtInRow]bool) ([]Violation, error) {
	const parentAlias = "cellshift_built_in"
	for _, link := range parents.table.Children {
		child := link.Child
		violations, err := checker.checkBuiltInRows(ctx, child, pg.FormatSQL(
			// OFFSET keeps the planner from resolving the owner of every row of the child table.
			"FROM (SELECT * FROM @child@ @alias@ WHERE EXISTS (SELECT FROM (SELECT @alias@.* @parents@) @parent@ WHERE @condition@ AND @join@) OFFSET 0) @alias@ WHERE @owner@ IS NULL AND NOT (@may_dangle@)",
			pg.Operands{
				"child": child.GetRelation(), "alias": alias, "parents": parents.getFromSQL(parents.table), "parent": parentAlias, "condition": link.GetCondition(alias),
				"join": link.GetJoinCondition(alias, parentAlias), "owner": child.GetOwnerExpression(alias), "may_dangle": checker.getDanglingEndPredicate(child),
			}), isVisited, maxBuiltInRows)
		if err != nil || len(violations) > 0 {
			return violations, err
		}
	}
	return nil, nil
}

// getDanglingEndPredicate is true for a row that a reference with `dangling: true` ties to a row of the tenant. That entry permits it to stay.
func (checker *Checker) getDanglingEndPredicate(table *tenancy.Table) string {
	const ownedAlias = "cellshift_tied" // GetOwnedPredicate has an alias cellshift_owned of its own.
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
