package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/copyaudit"
)

// restorePreservedRows precedes the comparisons of an audit that `move restore` has started.
func (auditor *auditor) restorePreservedRows(ctx context.Context) error {
	request := auditor.specification.GetCopyAudit().GetRestoration()
	if request == nil {
		return nil
	}
	restoration := copyaudit.Restoration{Audit: auditor.copyAudit, Confirmed: request.GetConfirmed(), RootTable: auditor.target.Catalog.Schema.Root, WaitForRound: auditor.waitForLaterRound}
	restoration.TenantSequences = auditor.source.Catalog.Schema.Sequences.ListTenantNames(auditor.Lease.Tenant)
	return restoration.RestoreRows(ctx)
}

// waitForLaterRound skips the round in progress, which can have begun before the call.
func (auditor *auditor) waitForLaterRound(ctx context.Context) (hasPendingChanges bool, err error) {
	for range 2 {
		pair, err := auditor.requestSnapshots(ctx)
		if err != nil {
			return false, err
		}
		hasPendingChanges = pair.hasWaitingSubtrees
		pair.close()
	}
	return hasPendingChanges, nil
}
