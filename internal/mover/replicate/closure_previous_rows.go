package replicate

import (
	"context"
	"slices"

	"github.com/cellshift/cellshift/internal/mover/closure"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkPreviousRows does the checks that need the target's rows with keys as they are before a round replaces them.
// It returns the keys for checkNewKeys.
func (run *run) checkPreviousRows(ctx context.Context, snapshot pg.SnapshotID, keys keysByTable) (newKeys keysByTable, err error) {
	checker := run.closure.checker.Load()
	violations, err := checker.CheckReplacedValues(ctx, snapshot, keys)
	if err == nil {
		err = run.repeatAffectedChecks(ctx, violations)
	}
	if err != nil {
		return nil, err
	}
	return checker.ListNewKeys(ctx, keys)
}

func (run *run) checkNewKeys(ctx context.Context, snapshot pg.SnapshotID, keys keysByTable, replacement *transfer.Replacement) error {
	violations, err := run.closure.checker.Load().CheckNewKeys(ctx, snapshot, keys, replacement.Wait)
	if err != nil {
		return err
	}
	return run.repeatAffectedChecks(ctx, slices.DeleteFunc(violations, closure.Violation.MayPrecedeAssignment))
}

// repeatAffectedChecks leaves violations to the checks of the chunks, because a later round could not find them again.
func (run *run) repeatAffectedChecks(ctx context.Context, violations []closure.Violation) error {
	if len(violations) == 0 {
		return nil
	}
	var tables []*tenancy.Table
	for _, violation := range violations {
		// A resident's reference is one of the target's schema.
		schema := run.source.Catalog.Schema
		tables = append(tables, schema.GetTable(violation.Reference.Child.Name), schema.GetTable(violation.Reference.Parent.Name))
	}
	run.closure.previousRowsViolation = describeViolations(violations)
	if err := run.tracker.StopRecordingChecks(ctx, tables); err != nil {
		return err
	}
	run.tracker.ResetChecks(func(table *tenancy.Table) bool { return slices.Contains(tables, table) })
	return nil
}
