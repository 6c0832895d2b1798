package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

func (f *fixture) beginImport(importLease fence.Lease) (hasRetainedRows bool) {
	f.t.Helper()
	hasRetainedRows, err := fence.BeginImport(f.ctx, f.admin, importLease)
	require.NoError(f.t, err)
	return hasRetainedRows
}

func TestImportAndActivation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	first, second := fence.Lease{Tenant: "3", Epoch: 4, Generation: 1}, fence.Lease{Tenant: "3", Epoch: 4, Generation: 2}
	mover := f.connectMover()
	require.False(t, f.beginImport(first))
	f.execute(mover, fence.GetLeaseCheckSQL(first)+"; INSERT INTO org VALUES (3); INSERT INTO project VALUES (30, 3)")
	f.requireRefused(fence.StateImporting, "SELECT cellshift.check_owner('3')", "DELETE FROM project WHERE id = 30", "TRUNCATE project CASCADE")

	require.ErrorIs(t, fence.Activate(f.ctx, f.admin, "3", 4, 7, true), fence.ErrNotDrained)
	require.NoError(t, fence.MarkDrained(f.ctx, mover, first, 7, 0))
	require.False(t, f.beginImport(second), "a takeover keeps the record of the drain")
	require.ErrorIs(t, fence.MarkDrained(f.ctx, mover, first, 8, 0), fence.ErrSuperseded)
	require.ErrorIs(t, fence.Activate(f.ctx, f.admin, "3", 4, 6, true), fence.ErrNotDrained)
	require.ErrorIs(t, fence.Activate(f.ctx, f.admin, "3", 3, 7, true), fence.ErrSuperseded)

	f.startLog()
	f.execute(mover, "BEGIN; "+fence.GetLeaseCheckSQL(second)+"; DELETE FROM project WHERE id = 30")
	require.NoError(t, fence.Activate(f.ctx, f.admin, "3", 4, 7, true))
	require.Error(t, f.try(mover, "COMMIT"), "the paused mover is terminated")
	f.requireLogged("UPDATE project SET n = 1 WHERE id = 30", "r 3 project 30")
	require.True(t, fence.IsSuperseded(f.try(f.connectMover(), fence.GetLeaseCheckSQL(second))))
	require.ErrorIs(t, fence.EndImport(f.ctx, f.admin, second, false), fence.ErrSuperseded)

	// A delayed activation succeeds without effect after the tenant has moved on.
	reverse := fence.Lease{Tenant: "3", Epoch: 5, Generation: 3}
	require.NoError(t, fence.BeginExport(f.ctx, f.admin, reverse))
	_, err := fence.Freeze(f.ctx, f.admin, reverse, 8, freezeOptions)
	require.ErrorIs(t, err, fence.ErrSuperseded, "an export that began with an activation needs PermitSeal")
	require.ErrorIs(t, fence.PermitSeal(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 5, Generation: 2}), fence.ErrSuperseded)
	require.NoError(t, fence.PermitSeal(f.ctx, f.admin, reverse))
	frozen, err := fence.Freeze(f.ctx, f.admin, reverse, 8, freezeOptions)
	require.NoError(t, err)
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	require.NoError(t, fence.Activate(f.ctx, f.admin, "3", 4, 7, true))
	f.requireRefused(fence.StateSealed, "SELECT cellshift.check_owner('3')")
}

func TestConcurrentActivationsSucceed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	importLease := fence.Lease{Tenant: "3", Epoch: 1, Generation: 1}
	f.beginImport(importLease)
	require.NoError(t, fence.MarkDrained(f.ctx, f.admin, importLease, 1, 0))
	first, second := f.connectAdmin(), f.connectAdmin()
	f.execute(first, "BEGIN; SELECT cellshift.activate('3', 1, 1, false, false)")
	result := f.startBlocked(second, func() error { return fence.Activate(f.ctx, second, "3", 1, 1, false) })
	f.execute(first, "COMMIT")
	require.NoError(t, <-result)
	status, err := fence.GetStatus(f.ctx, f.admin, "3")
	require.NoError(t, err)
	require.Equal(t, fence.Status{Tenant: "3", State: fence.StateActive, Epoch: 2, Attempt: 1, Generation: 1, Owner: "cell-1", TimelineConfirmed: true}, status)
}

func TestTakeoverFencesOlderMover(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	older, newer := fence.Lease{Tenant: "3", Epoch: 1, Generation: 1}, fence.Lease{Tenant: "3", Epoch: 1, Generation: 2}
	f.beginImport(older)
	paused, oldSnapshot := f.connectMover(), f.connectMover()
	f.execute(paused, "BEGIN; "+fence.GetLeaseCheckSQL(older)+"; INSERT INTO org VALUES (3)")
	f.execute(oldSnapshot, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	f.beginImport(newer)
	require.Error(t, f.try(paused, "COMMIT"))
	require.True(t, fence.IsSuperseded(f.try(oldSnapshot, fence.GetLeaseCheckSQL(older))))

	// A delayed call of the older mover does not terminate the newer one.
	current := f.connectMover()
	f.execute(current, "BEGIN; "+fence.GetLeaseCheckSQL(newer)+"; INSERT INTO org VALUES (3)")
	_, err := fence.BeginImport(f.ctx, f.admin, older)
	require.ErrorIs(t, err, fence.ErrSuperseded)
	require.ErrorIs(t, fence.EndImport(f.ctx, f.admin, older, false), fence.ErrSuperseded)
	f.execute(current, "COMMIT")
}

func TestRetainedRowsAreRememberedUntilPurge(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.moveAway()
	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 1, Generation: 2})
	require.ErrorIs(t, err, fence.ErrSuperseded, "the seal of epoch 1 can still be undone")

	reverse, purge := fence.Lease{Tenant: "1", Epoch: 2, Generation: 2}, fence.Lease{Tenant: "1", Epoch: 2, Generation: 3}
	require.True(t, f.beginImport(reverse))
	require.True(t, f.beginImport(reverse))
	require.NoError(t, fence.EndImport(f.ctx, f.admin, reverse, true))
	require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", 1, 1))
	require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", 2, 2))
	require.Equal(t, fence.StateSealed, f.getStatus().State)

	require.True(t, f.beginImport(purge))
	for range 2 {
		require.NoError(t, fence.EndImport(f.ctx, f.admin, purge, false))
	}
	f.requireRefused(fence.StateForeign, tenantCheck, "INSERT INTO attachment VALUES (3000, 300)")
	require.False(t, f.beginImport(fence.Lease{Tenant: "1", Epoch: 2, Generation: 4}))
}

func TestEndImportOfUnknownTenantRejectsDelayedBeginImport(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	status, err := fence.GetStatus(f.ctx, f.admin, "3")
	require.NoError(t, err)
	require.Equal(t, fence.StateForeign, status.State)
	require.NoError(t, fence.EndImport(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 1, Generation: 2}, false))
	_, err = fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 1, Generation: 1})
	require.ErrorIs(t, err, fence.ErrSuperseded)
}
