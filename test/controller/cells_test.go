package controller_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const slotCountSQL = `SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'`

func TestRegistrationOfTenantsTablesAndCells(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.WithSingleNodes())
	seedCells(t, c)
	requireFailure(t, c, "tenancy apply", "cell", "add", "cell-1", "--dsn", string(c.GetAdminDSN(1)))
	c.RegisterCells(tenancyFile)
	requireFailure(t, c, "already registered as cell cell-1", "cell", "add", "again", "--dsn", string(c.GetAdminDSN(1)))

	c.MustRun("move", "start", "6", "--to", "cell-2", "--wait")

	t.Log("a sign-up is fenced on the other cells, by either way of registration")
	c.MustRun("tenant", "create", "020", "--cell", "cell-2")
	requireFailure(t, c, "already exists on cell cell-2", "tenant", "create", "20", "--cell", "cell-1")
	requireFailure(t, c, "twenty", "tenant", "create", "twenty", "--cell", "cell-1")
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO organizations VALUES (20), (21)`)
	waitForFenceState(t, c, 1, "20", "foreign")
	waitForFenceState(t, c, 1, "21", "foreign")
	require.Equal(t, "21", c.GetRoute("+21").GetTenant())

	t.Log("a move can follow a new root row and a new table at once")
	c.ExecOnCells(`CREATE TABLE labels (id int PRIMARY KEY, organization_id bigint)`)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO organizations VALUES (22); INSERT INTO labels VALUES (1, 22)`)
	c.MustRun("move", "start", "22", "--to", "cell-2", "--wait")
	require.Equal(t, 1, pgtest.QueryValue[int](t, c.GetAppDSN(2), `SELECT count(*) FROM labels`))
	requireFailure(t, c, "cannot change", "tenancy", "apply", c.WriteTenancyFile("other.yaml", "root: {table: public.labels, key: id}\n"))

	t.Log("a removed cell keeps no object, and its tenants can move after it is added again")
	requireFailure(t, c, "move purge", "cell", "remove", "cell-2")
	c.MustRun("move", "purge", "6")
	c.MustRun("move", "purge", "22")
	requireFailure(t, c, "owns 4 tenants", "cell", "remove", "cell-2")
	pgtest.Exec(t, c.GetAppDSN(2), `CREATE VIEW owned_notes AS SELECT * FROM notes WHERE cellshift.is_owned(organization_id::text)`)
	requireFailure(t, c, "view public.owned_notes", "cell", "remove", "cell-2", "--force")
	requireOnlyOwner(t, c, "6", 2)
	pgtest.Exec(t, c.GetAppDSN(2), `DROP VIEW owned_notes`)
	c.MustRun("cell", "remove", "cell-2", "--delete-routes")
	require.False(t, pgtest.QueryValue[bool](t, c.GetAdminDSN(2), `SELECT to_regnamespace('cellshift') IS NOT NULL`))
	requireFailure(t, c, "not registered", "route", "get", "6")
	requireFailure(t, c, "another database", "cell", "add", "cell-1", "--dsn", string(c.GetAdminDSN(2)))
	c.MustRun("cell", "add", "cell-2", "--dsn", string(c.GetAdminDSN(2)))
	c.MustRun("move", "start", "6", "--to", "cell-1", "--wait")
	requireOnlyOwner(t, c, "6", 1)
}

func TestTenantListEstimatesSizeAndWriteRate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	list := func(order cellshiftv1.LoadMetric) []*cellshiftv1.Tenant {
		response, err := c.API.Operator.ListTenants(t.Context(), &cellshiftv1.ListTenantsRequest{Order: order})
		require.NoError(t, err)
		require.Empty(t, response.GetWarnings())
		require.Len(t, response.GetTenants(), tenantCount)
		return response.GetTenants()
	}
	largest := list(cellshiftv1.LoadMetric_LOAD_METRIC_SIZE)[0]
	require.Equal(t, "6", largest.GetRoute().GetTenant())
	require.EqualValues(t, 6*noteCount+1, largest.GetRows())
	c.WaitUntil(func(ctx context.Context) error {
		require.NoError(t, insertNote(ctx, c.GetAppDSN(1), "2"))
		if busiest := list(cellshiftv1.LoadMetric_LOAD_METRIC_WRITES)[0]; busiest.GetRoute().GetTenant() != "2" || busiest.GetWritesPerSecond() == 0 {
			return errors.New("tenant 2 does not have the highest write rate")
		}
		return nil
	})
}

func TestSlotIsDroppedAtItsBudgetAndWhenUnusedWithEveryMoverDead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithSetting("max_slot_wal_keep_size", "64MB"))
	_, err := c.API.Operator.StartMove(t.Context(), &cellshiftv1.StartMoveRequest{Tenant: "1", Target: "cell-2", Options: &cellshiftv1.MoveOptions{
		Cutover: cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL, NoReverse: true, Limits: &cellshiftv1.Limits{WalBudgetBytes: 32 << 20},
	}})
	require.NoError(t, err)
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	c.Suspend("mover-1")
	waitForReason(c, "1", "a running mover")
	require.Equal(t, 1, pgtest.QueryValue[int](t, c.GetAdminDSN(1), slotCountSQL))
	require.NoError(t, insertNote(t.Context(), c.GetAppDSN(1), "1"))
	pgtest.Exec(t, c.GetAdminDSN(1), `SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1 << 20)) FROM generate_series(1, 40)`)
	waitForValue(t, c, 1, slotCountSQL, "0")

	c.Resume("mover-1")
	c.MustRun("move", "cutover", "1")
	require.Equal(t, noteCount+1, pgtest.QueryValue[int](t, c.GetAppDSN(2), `SELECT count(*) FROM notes`))
	c.Kill("mover-1")
	waitForValue(t, c, 1, slotCountSQL, "0")
}

func TestForcedRemovalOfADeadTargetReleasesTheSource(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	c.Kill("cell-2")
	requireFailure(t, c, "is moving", "cell", "remove", "cell-2")
	c.MustRun("cell", "remove", "cell-2", "--force")
	require.Contains(t, c.WaitForPhase("1", cellshiftv1.Phase_PHASE_FAILED).GetError(), "cell cell-2 was removed")
	waitForFenceState(t, c, 1, "1", "active")
	waitForValue(t, c, 1, slotCountSQL, "0")
}

// The updates put the fence rows back to what a promoted standby would hold if it had missed one commit.
func TestReconciliationRepeatsLostTransitions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithStandby(true))
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait", "--no-reverse")
	waitForFenceState(t, c, 2, "1", "active") // The copy audit has ended.
	waitForFenceState(t, c, 1, "1", "sealed")
	c.MustRun("move", "start", "2", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("2", cellshiftv1.Phase_PHASE_READY)
	c.Kill("mover-1")
	c.Kill("controller-1")
	pgtest.Exec(t, c.GetAdminDSN(1), `
		UPDATE cellshift.ownership SET state = 'exporting', epoch = 1 WHERE tenant = '1';
		UPDATE cellshift.lease SET sealed_attempt = NULL WHERE tenant = '1'`)
	pgtest.Exec(t, c.GetAdminDSN(2), `
		UPDATE cellshift.ownership SET state = 'importing', epoch = 1 WHERE tenant = '1';
		UPDATE cellshift.lease SET drained_attempt = activated_attempt, activated_attempt = NULL WHERE tenant = '1'`)
	c.FailOver(1)
	require.ErrorContains(t, insertNote(t.Context(), c.GetAppDSN(1), "2"), "not confirmed")

	c.Restart("controller-1")
	requireOnlyOwner(t, c, "2", 1)
	requireOnlyOwner(t, c, "1", 2)
	waitForFenceState(t, c, 1, "1", "sealed")
}

func TestAbortReturnsATenantWhoseTargetHasLostTheFinalRound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10m"))
	c.ArmFailpoint("mover-1", "cutover/after-commit", "kill")
	c.MustRun("move", "start", "1", "--to", "cell-2")
	c.WaitForExit("mover-1")
	requireFailure(t, c, "has committed", "move", "abort", "1")
	// A promoted asynchronous standby that was not streaming holds this state.
	pgtest.Exec(t, c.GetAdminDSN(2), `UPDATE cellshift.lease SET drained_attempt = NULL WHERE tenant = '1'`)
	// It can also have a part of an earlier round.
	pgtest.Exec(t, c.GetAdminDSN(2), `SET cellshift.mover = on; SET session_replication_role = replica; DELETE FROM organizations`)
	c.GetNode("controller-1").Arguments = nil
	c.Restart("controller-1")
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetWaitingFor(), "lost the final round")
	})

	_, err := c.API.Operator.AbortMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: "1"})
	require.NoError(t, err)
	requireOnlyOwner(t, c, "1", 1)
	require.EqualValues(t, 3, c.GetRoute("1").GetEpoch())
	c.StartAll()
	waitForValue(t, c, 2, `SELECT count(*)::text FROM public.notes`, "0") // They violate their foreign key.
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	require.Equal(t, noteCount+1, pgtest.QueryValue[int](t, c.GetAppDSN(2), `SELECT count(*) FROM notes`))
}
