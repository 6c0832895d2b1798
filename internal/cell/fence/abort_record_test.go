package fence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

var importLease = fence.Lease{Tenant: "3", Epoch: 4, Generation: 1}

func TestOnlyTheFirstOfVoidAndActivationSucceeds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginImport(importLease)
	require.ErrorIs(t, fence.RecordAbort(f.ctx, f.admin, "3", 4, 7, "cell-9"), fence.ErrSuperseded, "the attempt is not drained")
	require.NoError(t, fence.MarkDrained(f.ctx, f.admin, importLease, 7, 0))
	require.ErrorIs(t, fence.RecordAbort(f.ctx, f.admin, "3", 3, 7, "cell-9"), fence.ErrSuperseded, "another epoch")

	pausedMover := f.connectMover()
	f.execute(pausedMover, "BEGIN; "+fence.GetLeaseCheckSQL(importLease))
	for range 2 {
		require.NoError(t, fence.RecordAbort(f.ctx, f.admin, "3", 4, 7, "cell-9"))
	}
	require.ErrorIs(t, fence.Activate(f.ctx, f.admin, "3", 4, 7, true), fence.ErrAttemptAborted)
	require.ErrorIs(t, fence.MarkDrained(f.ctx, f.admin, importLease, 7, 0), fence.ErrAttemptAborted)
	status, err := fence.GetStatus(f.ctx, f.admin, "3")
	require.NoError(t, err)
	require.Equal(t, fence.StateImporting, status.State)
	require.EqualValues(t, "cell-9", status.Owner)

	require.NoError(t, fence.MarkDrained(f.ctx, f.admin, importLease, 8, 0))
	activation, abortRecord := f.connectAdmin(), f.connectAdmin()
	f.execute(activation, "BEGIN; SELECT cellshift.activate('3', 4, 8, false, false)")
	result := f.startBlocked(abortRecord, func() error { return fence.RecordAbort(f.ctx, abortRecord, "3", 4, 8, "cell-9") })
	f.execute(activation, "COMMIT")
	require.ErrorIs(t, <-result, fence.ErrSuperseded)
	f.execute(f.app, "SELECT cellshift.check_owner('3')")
}

func TestPromotedTargetNeitherVoidsNorActivatesAnOpenAttempt(t *testing.T) {
	t.Parallel()
	f, _, standby := newReplicatedFixture(t)
	f.beginImport(importLease)
	require.NoError(t, fence.MarkDrained(f.ctx, f.admin, importLease, 7, testTimeout))
	f.execute(standby, "SELECT pg_promote()")

	require.ErrorIs(t, fence.RecordAbort(f.ctx, standby, "3", 4, 7, "cell-9"), fence.ErrSuperseded)
	require.ErrorIs(t, fence.MarkDrained(f.ctx, standby, importLease, 7, 0), fence.ErrAttemptAborted)
	require.ErrorIs(t, fence.Activate(f.ctx, standby, "3", 4, 7, false), fence.ErrAttemptAborted)
	require.NoError(t, fence.ForceActivation(f.ctx, standby, "3", 4, 7, false))
	f.execute(standby, "SELECT cellshift.check_owner('3')")
}

func TestReinstatementAdvancesTheEpochOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	for range 2 {
		require.NoError(t, fence.Reinstate(f.ctx, f.admin, "1", 1, 1))
	}
	f.execute(f.app, tenantCheck)

	frozen, err := fence.Freeze(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 3, Generation: lease.Generation}, 2, freezeOptions)
	require.NoError(t, err)
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	require.NoError(t, fence.Reinstate(f.ctx, f.admin, "1", 1, 1))
	f.requireRefused(fence.StateSealed, tenantCheck)
}

func TestReinstatementAdvancesTheEpochOfTheKeyMapping(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE remapped (id bigint PRIMARY KEY, org_id bigint)", "  remapped: {remap: true}")
	f.execute(f.admin, "INSERT INTO cellshift.key_mapping VALUES ('1', 1, 'cell-2', 'public', 'note', 'id', 1, 100, 1000)")
	f.beginExport()
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	f.execute(f.admin, "SET cellshift.tenant = '1'")
	for range 2 {
		require.NoError(t, fence.Reinstate(f.ctx, f.admin, "1", 1, 1))
		var newID int64
		require.NoError(t, f.admin.QueryRow(f.ctx, "SELECT cellshift.find_new_id('public', 'note', 'id', 7)").Scan(&newID))
		require.EqualValues(t, 1007, newID)
	}
}
