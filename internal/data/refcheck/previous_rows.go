package refcheck

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// The log has only a changed row's key. What the row was before is on the target, until the round replaces it.

// runScripts is runScript for any number of statements. It bounds the locks of each transaction.
func (cell Cell) runScripts(ctx context.Context, snapshot pg.SnapshotID, statements []string) (rows [][]resultRow, err error) {
	for group := range slices.Chunk(statements, statementsPerScript) {
		results, err := cell.runScript(ctx, snapshot, group)
		if err != nil {
			return nil, err
		}
		rows = append(rows, results...)
	}
	return rows, nil
}

// selectValues returns a query for the source's text of columns, in the target's rows of fromSQL.
func selectValues(side transfer.Side, columns []tenancy.Column, fromSQL string) string {
	outputs := make([]string, len(columns))
	for index := range columns {
		outputs[index] = fmt.Sprintf("texts[%d]", index+1)
	}
	return fmt.Sprintf("SELECT %s FROM (SELECT %s %s OFFSET 0) previous(texts)", strings.Join(outputs, ", "), side.GetKeySQL(columns), fromSQL)
}

func convertToTexts(row resultRow) []string {
	return sliceutil.Map(row, func(value []byte) string { return string(value) })
}

// namesOtherColumns reports whether the referenced values can pass to another owner's row without a change of the row with their key.
func namesOtherColumns(reference *tenancy.Reference) bool {
	return reference.Child.Kind == tenancy.KindOwned && reference.Parent.Kind == tenancy.KindOwned && !reference.Parent.IsAssigned &&
		!reference.AllowsDangling && !reference.IsOwnerPreserving() && !slices.Equal(reference.ParentColumns, reference.Parent.Key)
}

// CheckReplacedValues checks, as of snapshot, the references to the values that the target's rows with keys have outside their
// key. It must precede the replacement of those rows. It takes no round trip unless such values are referenced.
func (checker *Checker) CheckReplacedValues(ctx context.Context, snapshot pg.SnapshotID, keys map[*transfer.Table][]changelog.Key) ([]Violation, error) {
	var references []*tenancy.Reference
	var statements []string
	for table, tableKeys := range keys {
		for _, reference := range table.Source.ReferencedBy {
			if namesOtherColumns(reference) {
				fromSQL := table.Target.GetKeysSQL(tableKeys) + " AND " + table.Target.GetCopiedPredicate()
				references, statements = append(references, reference), append(statements, selectValues(table.Target, reference.ParentColumns, fromSQL))
			}
		}
	}
	results, err := checker.Target.runScripts(ctx, "", statements)
	var departures []departure
	for index, rows := range results {
		rows = slices.DeleteFunc(rows, func(row resultRow) bool {
			return slices.ContainsFunc(row, func(value []byte) bool { return value == nil })
		})
		if len(rows) == 0 {
			continue
		}
		reference := references[index]
		relation, texts := formatKeyRelation(rows, convertToTexts)
		departures = append(departures, departure{referencedBy: references[index : index+1], fromSQL: pg.FormatSQL(
			"FROM @parent@ @alias@ WHERE EXISTS (SELECT FROM @values@ WHERE @has_value@) AND @owner@ IS DISTINCT FROM @tenant@", pg.Operands{
				"parent": reference.Parent.GetRelation(), "alias": alias, "values": relation, "has_value": reference.GetLookupCondition(alias, texts),
				"owner": reference.Parent.GetOwnerExpression(alias), "tenant": pg.QuoteLiteral(checker.Tenant),
			})})
	}
	findings := &Findings{}
	for group := range slices.Chunk(departures, statementsPerScript) {
		if err == nil {
			err = checker.checkDepartures(ctx, snapshot, group, findings)
		}
	}
	return findings.ListViolations(checker.Source.Name, checker.Target.Name), err
}

// listArrivalSearches returns the references to parent whose search for a few rows reads little. Package assignment searches for those of a shared row.
func (scan *cellScan) listArrivalSearches(parent *tenancy.Table) []*tenancy.Reference {
	if scan == nil {
		return nil
	}
	return slices.DeleteFunc(scan.ListReferences(parent), func(reference *tenancy.Reference) bool {
		return !parent.KeyIsUnique || parent.IsAssigned || reference.Child.HasManyPartitions() ||
			!scan.searches[reference].isIndexed && reference.Child.GetEstimatedRows() > sampledChildRowCount
	})
}

// ListNewKeys returns those of keys that the target lacks, in the tables that other rows can reference. It must precede the
// replacement of their rows. Such a row was inserted, or has come from another owner, whose rows can still reference it.
func (checker *Checker) ListNewKeys(ctx context.Context, keys map[*transfer.Table][]changelog.Key) (map[*transfer.Table][]changelog.Key, error) {
	var tables []*transfer.Table
	var statements []string
	for table, tableKeys := range keys {
		if len(checker.source.listArrivalSearches(table.Source.Table))+len(checker.target.listArrivalSearches(table.Target.Table)) > 0 {
			tables, statements = append(tables, table), append(statements, selectValues(table.Target, table.Target.Key, table.Target.GetKeysSQL(tableKeys)))
		}
	}
	results, err := checker.Target.runScripts(ctx, "", statements)
	newKeys := map[*transfer.Table][]changelog.Key{}
	for index, rows := range results {
		isPresent := map[changelog.Key]bool{}
		for _, row := range rows {
			isPresent[changelog.NewKey(convertToTexts(row)...)] = true
		}
		if absent := slices.DeleteFunc(slices.Clone(keys[tables[index]]), func(key changelog.Key) bool { return isPresent[key] }); len(absent) > 0 {
			newKeys[tables[index]] = absent
		}
	}
	return newKeys, err
}

// CheckNewKeys searches for the other owners' referrers of the result of ListNewKeys: on the source as of snapshot, and among the
// target's residents. It calls waitForRows, which must return when the target has the rows, only if a resident can reference one.
func (checker *Checker) CheckNewKeys(ctx context.Context, snapshot pg.SnapshotID, keys map[*transfer.Table][]changelog.Key, waitForRows func() error) ([]Violation, error) {
	sourceRows, targetRows := map[*tenancy.Table]string{}, map[*tenancy.Table]string{}
	for table, tableKeys := range keys {
		sourceRows[table.Source.Table] = table.Source.GetOwnedKeysSQL(tableKeys)
		if len(checker.target.listArrivalSearches(table.Target.Table)) > 0 {
			targetRows[table.Target.Table] = table.Target.GetKeysSQL(tableKeys) + " AND " + table.Target.GetCopiedPredicate()
		}
	}
	findings := &Findings{}
	err := checker.source.searchArrivals(ctx, snapshot, sourceRows, findings)
	if err == nil && len(targetRows) > 0 {
		if err = waitForRows(); err == nil {
			err = checker.target.searchArrivals(ctx, "", targetRows, findings)
		}
	}
	return findings.ListViolations(checker.Source.Name, checker.Target.Name), err
}

// searchArrivals searches for the referrers of the rows that selections has for each table, as FROM and WHERE clauses.
func (scan *cellScan) searchArrivals(ctx context.Context, snapshot pg.SnapshotID, selections map[*tenancy.Table]string, findings *Findings) error {
	var statements []string
	var candidates [][]referrerQuery
	for table, fromSQL := range selections {
		for group := range slices.Chunk(scan.listArrivalSearches(table), statementsPerScript) {
			// These subqueries are cheaper to plan than the queries that name the rows. In a select list they stay index lookups.
			tests := sliceutil.Map(group, func(reference *tenancy.Reference) string { return scan.newSearch(reference).GetExistsPredicate(alias) })
			statements = append(statements, fmt.Sprintf("SELECT bool_or(%s) FROM (SELECT %s.* %s OFFSET 0) %s", strings.Join(tests, " OR "), alias, fromSQL, alias))
			candidates = append(candidates, sliceutil.Map(group, func(reference *tenancy.Reference) referrerQuery { return scan.newQuery(reference, fromSQL) }))
		}
	}
	results, err := scan.Cell.runScripts(ctx, snapshot, statements)
	for index, rows := range results {
		if err == nil && string(rows[0][0]) == "t" {
			err = scan.runQueries(ctx, snapshot, candidates[index], findings)
		}
	}
	return err
}
