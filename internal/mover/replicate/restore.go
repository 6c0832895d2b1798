package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/copyaudit"
)

// restorePreservedRows precedes the comparisons of an audit that `move restore` has started.
func (run *run) restorePreservedRows(ctx context.Context) error {
	request := run.specification.GetCopyAudit().GetRestoration()
	if request == nil {
		return nil
	}
	restoration := copyaudit.Restoration{Audit: run.copyAudit, Confirmed: request.GetConfirmed(), RootTable: run.target.Catalog.Schema.Root, WaitForRound: run.waitForLaterRound}
	return restoration.RestoreRows(ctx)
}

// waitForLaterRound skips the round in progress, which can have begun before the call.
func (run *run) waitForLaterRound(ctx context.Context) (hasPendingChanges bool, err error) {
	for range 2 {
		pair, err := run.requestSnapshots(ctx)
		if err != nil {
			return false, err
		}
		hasPendingChanges = pair.hasWaitingSubtrees
		pair.close()
	}
	return hasPendingChanges, nil
}
