package replicate

import (
	"context"
	"slices"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// checkPreviousRows does the checks that need the target's rows with keys as they are before a round replaces them.
// It returns the keys for checkNewKeys.
func (boundary *boundaryChecker) checkPreviousRows(ctx context.Context, snapshot pg.SnapshotID, keys keysByTable) (newKeys keysByTable, err error) {
	checker := boundary.references.checker.Load()
	violations, err := checker.CheckReplacedValues(ctx, snapshot, keys)
	if err == nil {
		err = boundary.repeatAffectedChecks(ctx, violations)
	}
	if err != nil {
		return nil, err
	}
	return checker.ListNewKeys(ctx, keys)
}

func (boundary *boundaryChecker) checkNewKeys(ctx context.Context, snapshot pg.SnapshotID, keys keysByTable, replacement *transfer.Replacement) error {
	violations, err := boundary.references.checker.Load().CheckNewKeys(ctx, snapshot, keys, replacement.Wait)
	if err != nil {
		return err
	}
	return boundary.repeatAffectedChecks(ctx, slices.DeleteFunc(violations, refcheck.Violation.MayPrecedeAssignment))
}

// repeatAffectedChecks leaves violations to the checks of the chunks, because a later round could not find them again.
func (boundary *boundaryChecker) repeatAffectedChecks(ctx context.Context, violations []refcheck.Violation) error {
	if len(violations) == 0 {
		return nil
	}
	var tables []*tenancy.Table
	for _, violation := range violations {
		// A resident's reference is one of the target's schema.
		schema := boundary.source.Catalog.Schema
		tables = append(tables, schema.GetTable(violation.Reference.Child.Name), schema.GetTable(violation.Reference.Parent.Name))
	}
	boundary.references.previousRowsViolation = describeViolations(violations)
	if err := boundary.tracker.StopRecordingChecks(ctx, tables); err != nil {
		return err
	}
	boundary.tracker.ResetChecks(func(table *tenancy.Table) bool { return slices.Contains(tables, table) })
	return nil
}
