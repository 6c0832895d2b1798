package replicate

import (
	"cmp"
	"context"
	"slices"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxViolatingKeys bounds the keys that each round checks again. Above it, the chunks of their tables are checked instead.
const maxViolatingKeys = 10_000

// checkChangedReferences checks the references of the rows with keys, and of those that had a violation in the round before.
// It takes ownership of keys, and must end before the round is settled.
func (boundary *boundaryChecker) checkChangedReferences(ctx context.Context, snapshot pg.SnapshotID, keys keysByTable, priority transfer.Priority) error {
	gate, checker := boundary.references, boundary.references.checker.Load()
	for table, violating := range gate.violatingKeys {
		keys[table] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(keys[table], violating))))
	}
	violations, err := checker.CheckRound(ctx, snapshot, keys, priority)
	if err != nil {
		return err
	}
	// A violation in a shared row can be reached from any table.
	isAffected := func(table *tenancy.Table) bool {
		return slices.ContainsFunc(violations, func(violation refcheck.Violation) bool {
			return violation.Reference.Child == table || violation.Reference.Parent == table || violation.Reference.Child.Kind != tenancy.KindOwned
		})
	}
	gate.roundViolation, gate.violatingKeys = cmp.Or(describeViolations(violations), gate.previousRowsViolation), keysByTable{}
	gate.previousRowsViolation = nil
	keyCount := 0
	for table, tableKeys := range keys {
		if isAffected(table.Source.Table) {
			gate.violatingKeys[table], keyCount = tableKeys, keyCount+len(tableKeys)
		}
	}
	if priority == transfer.PriorityUrgent { // A final round settles nothing, so the next round has its keys too.
		return nil
	}
	// The next run has neither violatingKeys nor the checker's external keys.
	unrecorded := checker.ListExternalChildren()
	if len(violations) > 0 {
		unrecorded = append(unrecorded, slices.DeleteFunc(slices.Clone(checker.Source.Schema.Tables), func(table *tenancy.Table) bool { return !isAffected(table) })...)
	}
	if err := boundary.tracker.StopRecordingChecks(ctx, unrecorded); err != nil {
		return err
	}
	if keyCount > maxViolatingKeys {
		gate.violatingKeys, gate.immutableRowsChecker = nil, nil
		boundary.tracker.ResetChecks(isAffected)
	}
	return nil
}
