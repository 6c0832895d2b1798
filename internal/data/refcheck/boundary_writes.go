package refcheck

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// writtenRows are the rows of one table that the fence has recorded for one cause.
type writtenRows struct {
	table        *tenancy.Table
	cause        fence.BoundaryCause
	keys         []changelog.Key
	isWholeTable bool
}

// getFromSQL returns the FROM and WHERE clauses of the rows in table, which is rows.table or its counterpart.
func (rows writtenRows) getFromSQL(table *tenancy.Table) string {
	if rows.isWholeTable {
		return fmt.Sprintf("FROM %s %s WHERE true", table.GetRelation(), alias)
	}
	return transfer.Side{Table: table}.GetKeysSQL(rows.keys)
}

// groupWrites omits the writes of a table that no longer exists.
func groupWrites(schema *tenancy.Schema, writes []fence.BoundaryWrite) (groups []writtenRows) {
	for _, write := range writes {
		index := slices.IndexFunc(groups, func(group writtenRows) bool { return group.table.OID == write.TableOID && group.cause == write.Cause })
		if index < 0 {
			tableIndex := slices.IndexFunc(schema.Tables, func(table *tenancy.Table) bool { return table.OID == write.TableOID })
			if tableIndex < 0 {
				continue
			}
			index, groups = len(groups), append(groups, writtenRows{table: schema.Tables[tableIndex], cause: write.Cause})
		}
		group := &groups[index]
		group.keys = sliceutil.AppendDistinct(group.keys, changelog.NewKey(write.Key...))
		group.isWholeTable = group.isWholeTable || len(write.Key) == 0 || len(write.Key) != len(group.table.Key)
	}
	return groups
}

// CheckBoundaryWrites checks the current state of the rows of writes, which no round reads because they are not the tenant's.
// schema is that of the cell which has recorded them.
func (checker *Checker) CheckBoundaryWrites(ctx context.Context, schema *tenancy.Schema, writes []fence.BoundaryWrite) (violations []Violation, err error) {
	findings := &Findings{}
	for _, rows := range groupWrites(schema, writes) {
		var found []Violation
		switch rows.table = checker.Source.Schema.GetTable(rows.table.Name); {
		case rows.table == nil:
		case rows.cause == fence.CauseReferrer:
			err = checker.checkWrittenReferrers(ctx, rows, findings)
		case rows.cause == fence.CauseUnowned && rows.table.Kind == tenancy.KindOwned:
			found, err = checker.checkUnownedRows(ctx, rows)
		case rows.cause == fence.CauseEndedKey:
			found, err = checker.checkOrphans(ctx, rows)
		case rows.cause == fence.CauseOwnChange && rows.table.Kind == tenancy.KindReference:
			found, err = checker.checkOwnChanges(ctx, rows)
		case rows.cause == fence.CauseOtherChange && rows.table.Kind == tenancy.KindReference:
			err = checker.checkOtherChanges(ctx, rows, findings)
		case rows.cause == fence.CauseOtherChange && rows.table.GetNullOwnerPredicate(alias) != "":
			found, err = checker.checkNullOwners(ctx, rows.table, rows.getFromSQL(rows.table))
		}
		if err != nil {
			return nil, err
		}
		violations = append(violations, found...)
	}
	return append(findings.ListViolations(checker.Source.Name, checker.Target.Name), violations...), nil
}

func (checker *Checker) checkWrittenReferrers(ctx context.Context, rows writtenRows, findings *Findings) error {
	scan := checker.source
	for group := range slices.Chunk(scan.listSearchedReferences(rows.table), statementsPerScript) {
		err := scan.runQueries(ctx, "", sliceutil.Map(group, func(reference *tenancy.Reference) referrerQuery {
			query := scan.newQuery(reference, scan.selectOwnedRows(reference.Parent))
			query.search.RowsSQL = "SELECT " + alias + ".* " + rows.getFromSQL(rows.table)
			return query
		}), findings)
		if err != nil {
			return err
		}
	}
	return nil
}

func (checker *Checker) checkUnownedRows(ctx context.Context, rows writtenRows) ([]Violation, error) {
	table := rows.table
	columns := sliceutil.AppendDistinct(slices.Clone(table.Key), table.OwnerColumns...)
	results, err := checker.Source.runScript(ctx, "", []string{fmt.Sprintf("SELECT %s::text %s AND %s IS NULL AND (NOT %s OR %s) AND %s LIMIT %d",
		"ROW("+transfer.JoinColumns(columns, func(column tenancy.Column) string { return column.Qualify(alias) })+")", rows.getFromSQL(table),
		table.GetOwnerExpression(alias), table.GetDanglingPredicate(alias), table.GetAwaitsParentPredicate(alias), table.GetNeedsOwnerPredicate(alias), maxSampleCount)})
	if err != nil || len(results[0]) == 0 {
		return nil, err
	}
	samples := sliceutil.Map(results[0], func(row resultRow) string { return formatSample(columns, string(row[0][1:len(row[0])-1]), "") })
	return []Violation{{
		Description: fmt.Sprintf("table %s: the tenant has written rows to which no rule gives a tenant, so they would stay on cell %s, such as %s",
			table.Name, checker.Source.Name, strings.Join(samples, ", ")),
		Remedy: describeUnownedRemedy(table),
	}}, nil
}

func describeUnownedRemedy(table *tenancy.Table) string {
	return "give the rows an owner, extend the table's rule, or delete them; or if such rows may stay, add under references: `" + table.FormatUnownedEntry() + "`"
}

// listComparedColumns returns the columns of table that no entry with `compare` omits.
func listComparedColumns(table *tenancy.Table) []tenancy.Column {
	return slices.DeleteFunc(slices.Clone(table.Columns), func(column tenancy.Column) bool {
		return slices.ContainsFunc(table.ReferencedBy, func(reference *tenancy.Reference) bool { return !slices.Contains(reference.ComparedColumns, column) })
	})
}

func formatSampleKeys(table *tenancy.Table, keys []changelog.Key) string {
	return strings.Join(sliceutil.Map(keys[:min(len(keys), maxSampleCount)], func(key changelog.Key) string {
		return formatSample(table.Key, strings.Join(key.GetValues(), ", "), "")
	}), ", ")
}

func (checker *Checker) checkOwnChanges(ctx context.Context, rows writtenRows) ([]Violation, error) {
	table := rows.table
	keys, err := checker.listDifferentKeys(ctx, rows, listComparedColumns(table))
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	return []Violation{{
		Description: fmt.Sprintf("reference table %s: the tenant has written rows that differ on cell %s, such as %s", table.Name, checker.Target.Name, formatSampleKeys(table, keys)),
		Remedy:      "make the rows equal on both cells; or if tenants write the table, mark it `global` or `shared`; or if its rows may differ, mark it `local`",
	}}, nil
}

// checkOtherChanges checks the tenant's references to those of rows that differ on the target.
func (checker *Checker) checkOtherChanges(ctx context.Context, rows writtenRows, findings *Findings) error {
	references := slices.DeleteFunc(slices.Clone(rows.table.ReferencedBy), func(reference *tenancy.Reference) bool {
		return reference.Child.Kind != tenancy.KindOwned || reference.AllowsDangling
	})
	if len(references) == 0 {
		return nil
	}
	var err error
	if rows.keys, err = checker.listDifferentKeys(ctx, rows, rows.table.Columns); err != nil || len(rows.keys) == 0 {
		return err
	}
	// The resolved keys would hide a change on the target.
	uncached := &Checker{Tenant: checker.Tenant, Source: checker.Source, Target: checker.Target, Mapping: checker.Mapping}
	uncached.resolved.clear()
	for group := range slices.Chunk(references, statementsPerScript) {
		err := uncached.checkSelections(ctx, "", sliceutil.Map(group, func(reference *tenancy.Reference) selection {
			return checker.selectReferrers(reference, "SELECT "+alias+".* "+rows.getFromSQL(rows.table))
		}), findings)
		if err != nil {
			return err
		}
	}
	return nil
}

// selectReferrers selects the tenant's rows that reference a row of the query referencedSQL.
func (checker *Checker) selectReferrers(reference *tenancy.Reference, referencedSQL string) selection {
	return selection{reference: reference, fromSQL: pg.FormatSQL(
		"FROM @child@ @alias@ WHERE EXISTS (SELECT FROM (@referenced@) referenced WHERE @join@) AND @owner@ = @tenant@", pg.Operands{
			"child": reference.Child.GetRelation(), "alias": alias, "referenced": referencedSQL, "join": reference.GetJoinCondition(alias, "referenced"),
			"owner": reference.Child.GetOwnerExpression(alias), "tenant": pg.QuoteLiteral(checker.Tenant),
		})}
}

// selectHashesAndKey returns a SELECT clause with the hashes of columns, followed by each column of the table's key.
func selectHashesAndKey(table *tenancy.Table, columns []tenancy.Column) string {
	outputs := []string{getHashesSQL(columns, table)}
	for keyIndex := range table.Key {
		outputs = append(outputs, fmt.Sprintf("(%s)[%d]", transfer.Side{Table: table}.GetKeySQL(table.Key), keyIndex+1))
	}
	return "SELECT " + strings.Join(outputs, ", ") + " "
}

// listDifferentKeys returns the keys of rows that only one cell has, or that have other values of columns on the target.
func (checker *Checker) listDifferentKeys(ctx context.Context, rows writtenRows, columns []tenancy.Column) ([]changelog.Key, error) {
	type rowVersion struct {
		key    changelog.Key
		hashes string
	}
	surplus := map[rowVersion]int{}
	for index, cell := range []Cell{checker.Source, checker.Target} {
		table := cell.Schema.GetTable(rows.table.Name)
		if table == nil {
			return rows.keys, nil
		}
		results, err := cell.runScript(ctx, "", []string{selectHashesAndKey(table, columns) + rows.getFromSQL(table)})
		if err != nil {
			return nil, err
		}
		for _, row := range results[0] {
			surplus[rowVersion{changelog.NewKey(convertToTexts(row[1:])...), string(row[0])}] += 1 - 2*index
		}
	}
	maps.DeleteFunc(surplus, func(_ rowVersion, count int) bool { return count == 0 })
	versions := slices.SortedFunc(maps.Keys(surplus), func(left, right rowVersion) int { return cmp.Compare(left.key, right.key) })
	return slices.Compact(sliceutil.Map(versions, func(version rowVersion) changelog.Key { return version.key })), nil
}
