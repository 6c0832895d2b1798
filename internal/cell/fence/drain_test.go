package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func TestDrainRecordWaitsForTransfersAndRequiresTheirCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginImport(importLease)
	transfer, control := f.connectMover(), f.connectAdmin()
	recordDrainDuring := func(endSQL string) error {
		var transferID fence.TransferID
		f.execute(transfer, "BEGIN")
		require.NoError(t, transfer.QueryRow(f.ctx, fence.RegisterTransferSQL+"::text").Scan(&transferID))
		result := f.startBlocked(control, func() error {
			return fence.MarkDrainedAfter(f.ctx, control, importLease, 7, testTimeout, []fence.TransferID{transferID})
		})
		f.execute(transfer, endSQL)
		return <-result
	}
	require.ErrorIs(t, recordDrainDuring("ROLLBACK"), fence.ErrTransferAborted)
	require.ErrorIs(t, fence.Activate(f.ctx, f.admin, "3", 4, 7, false), fence.ErrNotDrained)
	require.NoError(t, recordDrainDuring("COMMIT"))
	require.NoError(t, fence.Activate(f.ctx, f.admin, "3", 4, 7, false))
}

func TestAttemptCanBeVoidedBeforeItsDrainRecord(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginImport(importLease)
	_, err := fence.BeginAttempt(f.ctx, f.admin, importLease, 7, "SELECT 1")
	require.NoError(t, err)
	require.ErrorIs(t, fence.Activate(f.ctx, f.admin, "3", 4, 7, false), fence.ErrNotDrained)
	require.NoError(t, fence.RecordAbort(f.ctx, f.admin, "3", 4, 7, "cell-9"))
	require.ErrorIs(t, fence.MarkDrained(f.ctx, f.admin, importLease, 7, 0), fence.ErrAttemptAborted)
}

func TestFreezeSignalFiresWhenTheFreezeIsGrantedOrFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	control, waiter := f.connectAdmin(), f.connectAdmin()
	waitForSignal := func(options *fence.FreezeOptions) <-chan error {
		var err error
		options.Signal, err = fence.NewFreezeSignal(f.ctx, control)
		require.NoError(t, err)
		return f.startBlocked(waiter, func() error { return f.try(waiter, options.Signal.GetWaitSQL()) })
	}
	f.execute(f.admin, "BEGIN; SELECT pg_advisory_xact_lock_shared(cellshift.get_write_lock('1'))")
	options := shortFreezeOptions
	signalled := waitForSignal(&options)
	_, err := fence.Freeze(f.ctx, control, lease, 1, options)
	require.ErrorIs(t, err, fence.ErrFreezeTimeout)
	require.NoError(t, <-signalled)

	options = freezeOptions
	signalled = waitForSignal(&options)
	frozen := f.startBlocked(control, func() error {
		_, err := fence.Freeze(f.ctx, control, lease, 2, options)
		return err
	})
	require.Empty(t, signalled, "a writer still holds the tenant's lock")
	f.execute(f.admin, "COMMIT")
	require.NoError(t, <-frozen)
	require.NoError(t, <-signalled)
}
