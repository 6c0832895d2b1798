package closure

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// CheckRound has the result of CheckChanges, which plans a large statement for each reference. If a table's foreign keys
// name only owned tables, one small statement usually shows that all of its changed rows reference rows of the tenant.
func (checker *Checker) CheckRound(ctx context.Context, snapshot pg.SnapshotID, keys map[*transfer.Table][]changelog.Key) ([]Violation, error) {
	var filtered []*transfer.Table
	unfiltered := map[*transfer.Table][]changelog.Key{}
	for table, tableKeys := range keys {
		if hasOnlyOwnedParents(table.Source.Table) {
			filtered = append(filtered, table)
		} else {
			unfiltered[table] = tableKeys
		}
	}
	var unfilteredViolations, filteredViolations []Violation
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		unfilteredViolations, err = checker.CheckChanges(ctx, snapshot, unfiltered)
		return err
	})
	group.Go(func() error {
		crossing, err := checker.selectCrossingKeys(ctx, snapshot, filtered, keys)
		if err == nil {
			filteredViolations, err = checker.CheckChanges(ctx, snapshot, crossing)
		}
		return err
	})
	err := group.Wait()
	return append(unfilteredViolations, filteredViolations...), err
}

// hasOnlyOwnedParents requires foreign keys, because getCrossingSQL looks a parent up once per row and needs its index.
func hasOnlyOwnedParents(table *tenancy.Table) bool {
	references := listOutgoingReferences(table)
	return table.KeyIsUnique && len(references) > 0 && !slices.ContainsFunc(references, func(reference *tenancy.Reference) bool {
		return !reference.IsValidated() || reference.Parent.Kind != tenancy.KindOwned || reference.Parent.IsAssigned
	})
}

// selectCrossingKeys returns the keys of those tables for which getCrossingSQL yields a row.
func (checker *Checker) selectCrossingKeys(ctx context.Context, snapshot pg.SnapshotID, tables []*transfer.Table, keys map[*transfer.Table][]changelog.Key) (map[*transfer.Table][]changelog.Key, error) {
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
	err := runTasks(ctx, runImmediately, tasks)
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
	for index, reference := range listOutgoingReferences(side.Table) {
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
