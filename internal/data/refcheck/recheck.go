package refcheck

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// comparison is a pair of queries whose first columns were equal when the tenant was last checked.
type comparison struct{ sourceSQL, targetSQL string }

// compareCells runs both sides of comparisons concurrently, in one round trip, and reports for each whether they are equal.
func (checker *Checker) compareCells(ctx context.Context, comparisons []comparison) (isEqual []bool, err error) {
	var sourceStatements, targetStatements []string
	for _, current := range comparisons {
		sourceStatements, targetStatements = append(sourceStatements, current.sourceSQL), append(targetStatements, current.targetSQL)
	}
	var sourceResults, targetResults [][]resultRow
	var group errgroup.Group
	group.Go(func() (err error) {
		sourceResults, err = checker.Source.runScript(ctx, "", sourceStatements)
		return err
	})
	group.Go(func() (err error) {
		targetResults, err = checker.Target.runScript(ctx, "", targetStatements)
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for index, sourceRows := range sourceResults {
		isEqual = append(isEqual, slices.EqualFunc(sourceRows, targetResults[index], func(source, target resultRow) bool { return slices.Equal(source[0], target[0]) }))
	}
	return isEqual, nil
}

// HasChangedRows reports whether a referenced row that does not move has come to differ between the cells since it was checked.
// No round sees such a change, because it is not the tenant's. It compares the tables that were equal, and the rows of the others for
// which isCompared is true. After a true result, a new Checker must check the tables of ListExternalChildren.
func (checker *Checker) HasChangedRows(ctx context.Context, isCompared func(*tenancy.Table) bool) (bool, error) {
	comparisons := slices.Clone(checker.equalTables)
	for reference, keys := range checker.resolved.getEqualKeys() {
		if isCompared(reference.Parent) {
			comparisons = append(comparisons, comparison{getHashLookupSQL(reference, keys), checker.getTargetSQL(reference, keys)})
		}
	}
	var hasChanged atomic.Bool
	var tasks []task
	for group := range slices.Chunk(comparisons, statementsPerScript) {
		tasks = append(tasks, func(ctx context.Context) error {
			isEqual, err := checker.compareCells(ctx, group)
			hasChanged.CompareAndSwap(false, slices.Contains(isEqual, false))
			return err
		})
	}
	err := runTasks(ctx, transfer.PriorityNormal, tasks)
	return hasChanged.Load(), err
}

// getHashLookupSQL returns a query with one row for each of keys: the hashes of the source's row, or NULL.
func getHashLookupSQL(reference *tenancy.Reference, keys []externalKey) string {
	relation, texts := formatKeyRelation(keys, func(key externalKey) []string { return key.sourceValues })
	return fmt.Sprintf("SELECT (SELECT %s FROM %s %s WHERE %s LIMIT 1) FROM %s ORDER BY k.ordinal",
		getHashesSQL(reference.ComparedColumns, reference.Parent), reference.Parent.GetRelation(), alias, reference.GetLookupCondition(alias, texts), relation)
}
