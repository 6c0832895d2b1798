package replicate

import (
	"context"
	"fmt"
)

// recordOldCopyReferences records, once in a run, the absent shared rows that an old copy names. No transfer
// has written its rows, and a revert inherits their verification. The next round copies those that the source has.
func (boundary *boundaryChecker) recordOldCopyReferences(ctx context.Context) error {
	if !boundary.hasRetainedRows || boundary.references.hasRecordedOldReferences {
		return nil
	}
	for _, batch := range boundary.tracker.ListBatches() {
		for _, selected := range batch.GetRanges() {
			if !selected.Table.HasDeferrableReference() {
				continue
			}
			if err := boundary.throttle.RunRead(ctx, func() error { return boundary.applier.CheckRangeReferences(ctx, selected.Table, selected.Range) }); err != nil {
				return fmt.Errorf("list the shared rows that the old copy of %s references: %w", selected.Table.GetName(), err)
			}
		}
	}
	boundary.references.hasRecordedOldReferences = true
	return nil
}
