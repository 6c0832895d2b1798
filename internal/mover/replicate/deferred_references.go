package replicate

import (
	"context"
	"fmt"
)

// recordOldCopyReferences records, once in a run, the absent shared rows that an old copy names. No transfer
// has written its rows, and a revert inherits their verification. The next round copies those that the source has.
func (run *run) recordOldCopyReferences(ctx context.Context) error {
	if !run.hasRetainedRows || run.closure.hasRecordedOldReferences {
		return nil
	}
	for _, batch := range run.tracker.ListBatches() {
		for _, selected := range batch.GetRanges() {
			if !selected.Table.HasDeferrableReference() {
				continue
			}
			if err := run.throttle.RunRead(ctx, func() error { return run.applier.CheckRangeReferences(ctx, selected.Table, selected.Range) }); err != nil {
				return fmt.Errorf("list the shared rows that the old copy of %s references: %w", selected.Table.GetName(), err)
			}
		}
	}
	run.closure.hasRecordedOldReferences = true
	return nil
}
