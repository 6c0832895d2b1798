package replicate

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/tenancy"
)

var changedRowWait = newWaitReason("another check of the tenant's references, because a referenced row has changed on one cell")

func (gate *referenceGate) compareReferencedRows(ctx context.Context, isCompared func(*tenancy.Table) bool) (*waitReason, error) {
	hasChanged, err := gate.checker.Load().HasChangedRows(ctx, isCompared)
	if err != nil || !hasChanged {
		return nil, err
	}
	gate.isOutdated.Store(true)
	return changedRowWait, nil
}

// checkReferencedRows is the last cutover gate, since the other gates can be slow.
func (boundary *boundaryChecker) checkReferencedRows(ctx context.Context) (*waitReason, error) {
	return boundary.references.compareReferencedRows(ctx, func(*tenancy.Table) bool { return true })
}

// checkReferencedRowsInPause is a drain check. It leaves the large reference tables to checkBoundaryWritesInPause.
func (boundary *boundaryChecker) checkReferencedRowsInPause(ctx context.Context) error {
	reason, err := boundary.references.compareReferencedRows(ctx, func(table *tenancy.Table) bool { return table.Kind != tenancy.KindReference })
	if reason == nil && !boundary.tracker.HaveChecksPassed() {
		reason = referenceCheckScanWait
	}
	if reason != nil {
		return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
	}
	return err
}
