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
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// CheckRound checks, as of snapshot, the references that changes to the rows with keys can have broken. A table is owned, or else
// shared and its keys are those of copied rows. If a table's foreign keys name only owned tables, one small statement usually
// shows that all of its changed rows reference rows of the tenant. Otherwise checkChanges plans a large statement for each reference.
func (checker *Checker) CheckRound(ctx context.Context, snapshot pg.SnapshotID, keys map[*transfer.Table][]changelog.Key, priority transfer.Priority) ([]Violation, error) {
	var filtered []*transfer.Table
	unfiltered := map[*transfer.Table][]changelog.Key{}
	for table, tableKeys := range keys {
		if checker.hasOnlyOwnedParents(table.Source.Table) {
			filtered = append(filtered, table)
		} else {
			unfiltered[table] = tableKeys
		}
	}
	findings := &Findings{}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return checker.checkChanges(ctx, snapshot, unfiltered, priority, findings) })
	group.Go(func() error {
		crossing, err := checker.selectCrossingKeys(ctx, snapshot, filtered, keys, priority)
		if err != nil {
			return err
		}
		return checker.checkChanges(ctx, snapshot, crossing, priority, findings)
	})
	err := group.Wait()
	return findings.ListViolations(checker.Source.Name, checker.Target.Name), err
}

// hasOnlyOwnedParents requires foreign keys, because getCrossingSQL looks a parent up once per row and needs its index.
func (checker *Checker) hasOnlyOwnedParents(table *tenancy.Table) bool {
	references := checker.listOutgoingReferences(table)
	return table.Kind == tenancy.KindOwned && table.KeyIsUnique && len(references) > 0 && !slices.ContainsFunc(references, func(reference *tenancy.Reference) bool {
		return !reference.IsValidated() || reference.Parent.Kind != tenancy.KindOwned || reference.Parent.IsAssigned
	})
}

// selectCrossingKeys returns the keys of those tables for which getCrossingSQL yields a row.
func (checker *Checker) selectCrossingKeys(ctx context.Context, snapshot pg.SnapshotID, tables []*transfer.Table, keys map[*transfer.Table][]changelog.Key, priority transfer.Priority) (map[*transfer.Table][]changelog.Key, error) {
	isCrossing := make([]bool, len(tables))
	var tasks []task
	for start := 0; start < len(tables); start += statementsPerScript {
		tasks = append(tasks, func(ctx context.Context) error {
			var statements []string
			for _, table := range tables[start:min(len(tables), start+statementsPerScript)] {
				statements = append(statements, checker.getCrossingSQL(table.Source, keys[table]))
			}
			results, err := checker.Source.runScript(ctx, snapshot, statements)
			for index, rows := range results {
				isCrossing[start+index] = len(rows) > 0
			}
			return err
		})
	}
	err := runTasks(ctx, priority, tasks)
	crossing := map[*transfer.Table][]changelog.Key{}
	for index, table := range tables {
		if isCrossing[index] {
			crossing[table] = keys[table]
		}
	}
	return crossing, err
}

// getCrossingSQL returns a query that yields a row if a row with one of keys, or a row that it references, is not the tenant's.
func (checker *Checker) getCrossingSQL(side transfer.Side, keys []changelog.Key) string {
	tenant := pg.QuoteLiteral(checker.Tenant)
	outputs := []string{"(" + side.GetOwnerExpression(alias) + " = " + tenant + ") IS NOT TRUE AS has_departed"}
	conditions := []string{"k.has_departed"}
	for index, reference := range checker.listOutgoingReferences(side.Table) {
		var texts []string
		for columnIndex, value := range reference.GetParentValues(alias) {
			name := fmt.Sprintf("value_%d_%d", index, columnIndex)
			outputs, texts = append(outputs, value+" AS "+name), append(texts, "k."+name+"::text")
		}
		outputs = append(outputs, fmt.Sprintf("(%s) AS is_naming_%d", reference.GetNamingPredicate(alias), index))
		conditions = append(conditions, fmt.Sprintf("k.is_naming_%d AND (SELECT %s FROM %s %s WHERE %s LIMIT 1) IS DISTINCT FROM %s", index,
			reference.Parent.GetOwnerExpression(alias), reference.Parent.GetRelation(), alias, reference.GetLookupCondition(alias, texts), tenant))
	}
	return fmt.Sprintf("SELECT 1 FROM (SELECT %s %s OFFSET 0) k WHERE %s LIMIT 1", strings.Join(outputs, ", "), side.GetKeysSQL(keys), strings.Join(conditions, " OR "))
}

// checkChanges checks the references from the changed rows, and those from and to rows that have left the tenant. Usually it takes one round trip to the source.
func (checker *Checker) checkChanges(ctx context.Context, snapshot pg.SnapshotID, keys map[*transfer.Table][]changelog.Key, priority transfer.Priority, findings *Findings) error {
	var selections []selection
	var departures []departure
	for table, tableKeys := range keys {
		source, fromSQL := table.Source.Table, table.Source.GetKeysSQL(tableKeys)
		if source.Kind != tenancy.KindOwned {
			selections = append(selections, checker.selectForReferences(source, fromSQL)...)
			continue
		}
		isOwned := source.GetOwnerExpression(alias) + " = " + pg.QuoteLiteral(checker.Tenant)
		selections = append(selections, checker.selectForReferences(source, table.Source.GetOwnedKeysSQL(tableKeys))...)
		departed := departure{
			fromSQL: fromSQL + " AND (" + isOwned + ") IS NOT TRUE",
			referencedBy: slices.DeleteFunc(slices.Clone(source.ReferencedBy), func(reference *tenancy.Reference) bool {
				return reference.Child.Kind != tenancy.KindOwned || reference.AllowsDangling || reference.IsOwnerPreserving()
			}),
		}
		if source.KeyIsUnique { // The key of a multiset also selects rows that were never the tenant's.
			departed.references = checker.source.listSearchedReferences(source)
		}
		if len(departed.references)+len(departed.referencedBy) > 0 && !source.IsAssigned {
			departures = append(departures, departed)
		}
	}
	var tasks []task
	for group := range slices.Chunk(selections, statementsPerScript) {
		tasks = append(tasks, func(ctx context.Context) error { return checker.checkSelections(ctx, snapshot, group, findings) })
	}
	for group := range slices.Chunk(departures, statementsPerScript) {
		tasks = append(tasks, func(ctx context.Context) error { return checker.checkDepartures(ctx, snapshot, group, findings) })
	}
	return runTasks(ctx, priority, tasks)
}

// departure selects the changed rows of one table that no longer belong to the tenant.
type departure struct {
	fromSQL                  string
	references, referencedBy []*tenancy.Reference
}

// checkDepartures first asks whether any row has left the tenant. That is rare, and a table can have hundreds of references.
func (checker *Checker) checkDepartures(ctx context.Context, snapshot pg.SnapshotID, departures []departure, findings *Findings) error {
	results, err := checker.Source.runScript(ctx, snapshot, sliceutil.Map(departures, func(current departure) string { return "SELECT count(*) " + current.fromSQL }))
	if err != nil {
		return err
	}
	var selections []selection
	var queries []referrerQuery
	for index, current := range departures {
		if string(results[index][0][0]) == "0" {
			continue
		}
		departedSQL := "SELECT " + alias + ".* " + current.fromSQL
		for _, reference := range current.referencedBy {
			selections = append(selections, checker.selectReferrers(reference, departedSQL))
		}
		for _, reference := range current.references {
			query := checker.source.newQuery(reference, checker.source.selectOwnedRows(reference.Parent))
			query.search.RowsSQL = departedSQL
			queries = append(queries, query)
		}
	}
	if err := checker.source.runQueries(ctx, snapshot, queries, findings); err != nil {
		return err
	}
	return checker.checkSelections(ctx, snapshot, selections, findings)
}
