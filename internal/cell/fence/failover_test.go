package fence_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// newReplicatedFixture has one asynchronous standby, to which it returns a session.
func newReplicatedFixture(t *testing.T) (*fixture, *pgtest.Server, *pgx.Conn) {
	t.Helper()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1})
	f := newFixtureIn(t, server.NewDatabase(t), "", "")
	f.waitUntil("EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming' AND replay_lsn IS NOT NULL)")
	f.beginExport()
	require.NoError(t, fence.WaitForStandbys(f.ctx, f.admin))
	return f, server, pgtest.Connect(t, server.ListStandbys()[0].GetAdminDSN(f.Name))
}

func TestStandbyRefusesReadsAfterSeal(t *testing.T) {
	t.Parallel()
	f, server, standby := newReplicatedFixture(t)
	frozen := f.freeze(1)
	// The snapshot is taken while the sealing transaction is in progress.
	oldSnapshot := pgtest.Connect(t, server.ListStandbys()[0].GetAdminDSN(f.Name))
	f.execute(oldSnapshot, "SET ROLE app; BEGIN ISOLATION LEVEL REPEATABLE READ; "+tenantCheck)

	f.execute(standby, tenantCheck+"; SELECT pg_wal_replay_pause()")
	for f.queryText(standby, "pg_get_wal_replay_pause_state()") != "paused" {
		time.Sleep(time.Millisecond)
	}
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, fence.WaitForStandbys(ctx, f.connectAdmin()), context.DeadlineExceeded)

	f.execute(standby, "SELECT pg_wal_replay_resume()")
	require.NoError(t, fence.WaitForStandbys(f.ctx, f.admin))
	f.requireRefusal(f.try(standby, tenantCheck), fence.StateSealed)
	f.requireRefusal(f.try(oldSnapshot, tenantCheck), fence.StateStale)
	f.execute(standby, "SELECT cellshift.check_owner('2')")
}

func TestStandbyOfAManagedCellServesOnlyRouters(t *testing.T) {
	t.Parallel()
	const neighbourCheck = "SELECT cellshift.check_owner('2')"
	f, _, standby := newReplicatedFixture(t)
	require.NoError(t, fence.ConfirmServer(f.ctx, f.admin))
	require.NoError(t, fence.WaitForStandbys(f.ctx, f.admin))
	f.requireRefusal(f.try(standby, neighbourCheck), fence.StateUnconfirmed)
	f.requireRefusal(f.try(standby, "SELECT cellshift.is_owned('2')"), fence.StateUnconfirmed)
	f.execute(standby, "SET LOCAL cellshift.checks_routes = on; SELECT cellshift.admit_tenant('2', 0, 1)")

	// The session and its plans outlive the promotion.
	f.execute(standby, "SELECT pg_promote()")
	f.requireRefusal(f.try(standby, "SET LOCAL cellshift.max_wait_ms = 0; "+neighbourWrite), fence.StateUnconfirmed)
	f.requireRefusal(f.try(standby, "SELECT cellshift.check_owner('2', 0)"), fence.StateUnconfirmed)
	require.NoError(t, fence.ConfirmServer(f.ctx, standby))
	f.execute(standby, neighbourCheck+"; "+neighbourWrite)
}

func TestSealFailsIfAStandbyDoesNotReplayIt(t *testing.T) {
	t.Parallel()
	f, _, standby := newReplicatedFixture(t)
	f.beginExport()
	sealWithin := func(attempt domain.Attempt, standbyTimeout time.Duration) error {
		options := freezeOptions
		options.StandbyTimeout = standbyTimeout
		frozen, err := fence.Freeze(f.ctx, f.connectAdmin(), lease, attempt, options)
		require.NoError(t, err)
		return frozen.Seal(f.ctx, "cell-2")
	}
	f.execute(standby, "SELECT pg_wal_replay_pause()")
	for f.queryText(standby, "pg_get_wal_replay_pause_state()") != "paused" {
		time.Sleep(time.Millisecond)
	}
	require.ErrorContains(t, sealWithin(1, 200*time.Millisecond), "wait for standbys")

	f.execute(standby, "SELECT pg_wal_replay_resume()")
	require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", 1, 1))
	require.NoError(t, sealWithin(2, testTimeout))
	f.requireRefusal(f.try(standby, tenantCheck), fence.StateSealed)
}

func TestPromotedStandbyThatMissedSealRefusesTenant(t *testing.T) {
	t.Parallel()
	f, server, standby := newReplicatedFixture(t)
	neighbourLease := fence.Lease{Tenant: "2", Epoch: 1, Generation: 1}
	require.NoError(t, fence.BeginExport(f.ctx, f.admin, neighbourLease))
	f.execute(f.app, "INSERT INTO org VALUES (3)")
	require.NoError(t, fence.WaitForStandbys(f.ctx, f.admin))

	f.execute(standby, "ALTER SYSTEM SET primary_conninfo = ''")
	f.execute(standby, "SELECT pg_reload_conf()")
	f.waitUntil("NOT EXISTS (SELECT FROM pg_stat_replication)")
	for f.queryText(standby, "SELECT count(*) FROM pg_stat_wal_receiver") != "0" {
		time.Sleep(time.Millisecond)
	}
	f.moveAway()
	require.NoError(t, fence.WaitForStandbys(f.ctx, f.admin))
	f.requireRefusal(f.try(standby, tenantCheck), fence.StateUnconfirmed)

	_, err := server.Promote(f.ctx)
	require.NoError(t, err)
	pg.Close(f.admin)
	f.admin, f.app = f.connectAdmin(), f.connectApp("SELECT")
	status := f.getStatus()
	require.Equal(t, fence.StateExporting, status.State)
	require.False(t, status.TimelineConfirmed)

	// No call of a mover confirms the timeline.
	f.beginExport()
	require.ErrorIs(t, fence.EndExport(f.ctx, f.admin, lease), fence.ErrUnconfirmed)
	_, err = fence.Freeze(f.ctx, f.admin, lease, 2, freezeOptions)
	require.ErrorIs(t, err, fence.ErrUnconfirmed)
	require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", 1, 0))
	f.requireRefused(fence.StateUnconfirmed, tenantCheck, tenantWrite, neighbourWrite, "TRUNCATE attachment")
	f.execute(f.app, "INSERT INTO project VALUES (30, 3)")

	require.ErrorIs(t, fence.ForceSeal(f.ctx, f.admin, "1", 1, "cell-2"), fence.ErrSuperseded)
	for range 2 {
		require.NoError(t, fence.ForceSeal(f.ctx, f.admin, "1", 2, "cell-2"))
		require.NoError(t, fence.ConfirmTimeline(f.ctx, f.admin, "2", 1))
	}
	require.ErrorIs(t, fence.ConfirmTimeline(f.ctx, f.admin, "1", 1), fence.ErrSuperseded)
	require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", 1, 1))
	f.requireRefused(fence.StateSealed, tenantCheck, tenantWrite)
	f.execute(f.app, neighbourWrite)
	require.True(t, f.beginImport(fence.Lease{Tenant: "1", Epoch: 2, Generation: 2}))
}

func TestActivatedTenantNeedsNoConfirmationUntilItCanBeSealed(t *testing.T) {
	t.Parallel()
	f, server, _ := newReplicatedFixture(t)
	for _, tenant := range []domain.TenantKey{"3", "4"} {
		importLease := fence.Lease{Tenant: tenant, Epoch: 1, Generation: 1}
		f.beginImport(importLease)
		require.NoError(t, fence.MarkDrained(f.ctx, f.admin, importLease, 1, 0))
		require.NoError(t, fence.Activate(f.ctx, f.admin, tenant, 1, 1, true))
		require.NoError(t, fence.BeginExport(f.ctx, f.admin, fence.Lease{Tenant: tenant, Epoch: 2, Generation: 2}))
	}
	require.NoError(t, fence.PermitSeal(f.ctx, f.admin, fence.Lease{Tenant: "4", Epoch: 2, Generation: 2}))
	require.NoError(t, fence.WaitForStandbys(f.ctx, f.admin))

	_, err := server.Promote(f.ctx)
	require.NoError(t, err)
	pg.Close(f.admin)
	f.admin, f.app = f.connectAdmin(), f.connectApp("SELECT")
	f.execute(f.app, "SELECT cellshift.check_owner('3'); INSERT INTO org VALUES (3); INSERT INTO project VALUES (30, 3)")
	require.NoError(t, fence.PermitSeal(f.ctx, f.admin, fence.Lease{Tenant: "4", Epoch: 2, Generation: 2}))
	f.requireRefused(fence.StateUnconfirmed, "SELECT cellshift.check_owner('4')", "INSERT INTO org VALUES (4)")
}

func TestDelayedStandbyDoesNotDelayTheSealAndHasItAfterAPromotion(t *testing.T) {
	t.Parallel()
	f, _, standby := newReplicatedFixture(t)
	f.execute(standby, "ALTER SYSTEM SET recovery_min_apply_delay = '1h'")
	f.execute(standby, "SELECT pg_reload_conf()")
	var lagging []fence.LaggingStandby
	for len(lagging) == 0 { // The startup process reloads the setting asynchronously.
		position, err := fence.GetReplayTarget(f.ctx, f.admin)
		require.NoError(t, err)
		lagging, err = fence.ListLaggingStandbys(f.ctx, f.admin, position, time.Second)
		require.NoError(t, err)
		if len(lagging) > 0 && !lagging[0].HasFlushed {
			lagging = nil
		}
	}
	require.False(t, lagging[0].IsSynchronous)
	require.NoError(t, fence.SetDelayedStandbys(f.ctx, f.admin, lagging))

	options := freezeOptions
	options.StandbyTimeout = testTimeout
	frozen, err := fence.Freeze(f.ctx, f.admin, lease, 1, options)
	require.NoError(t, err)
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	f.execute(standby, tenantCheck)
	f.execute(standby, "SELECT pg_promote()")
	f.requireRefusal(f.try(standby, tenantCheck), fence.StateSealed)
}
