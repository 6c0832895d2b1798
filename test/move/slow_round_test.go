package move_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// startSlowTableCluster returns a ready move, with a table of which each row costs the target rowSeconds, as a read of a cold index does.
func startSlowTableCluster(t *testing.T, rowSeconds float64) *testcluster.Cluster {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(fmt.Sprintf(`CREATE TABLE orgs (id int PRIMARY KEY);
		CREATE FUNCTION public.wait_for_disk() RETURNS boolean LANGUAGE sql
			AS 'SELECT CASE WHEN pg_catalog.inet_server_port() = %d THEN pg_catalog.pg_sleep(%f) IS NOT NULL ELSE true END';
		CREATE TABLE event (id bigserial PRIMARY KEY, org int NOT NULL CHECK (public.wait_for_disk()), revision int DEFAULT 0); CREATE INDEX ON event (org)`,
		pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT inet_server_port()"), rowSeconds))
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO orgs VALUES (1), (2)")
	cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual", "--unthrottled")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	return cluster
}

// The round outlasts both the age at which changes are spooled and the idle timeout of a pooled session.
func TestSlowRoundIsNeitherInterruptedNorRepeated(t *testing.T) {
	t.Parallel()
	cluster := startSlowTableCluster(t, 22)
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO event (org) VALUES (1)")
	cluster.MustRun("move", "cutover", tenant)
	require.EqualValues(t, 1, requireEqualEvents(t, cluster).GetChangesApplied())
	require.NotContains(t, cluster.ReadLog("mover-1"), "job will resume")
	require.NotContains(t, cluster.ReadLog("cell-1"), "idle-session timeout")
}

func TestErrorAboveTheRequestLimitOfEtcdFailsTheMove(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text, EXCLUDE USING hash (body WITH =))")
	pgtest.Exec(t, cluster.GetAppDSN(2), "INSERT INTO orgs VALUES (3)")
	cluster.WaitUntil(func(context.Context) error {
		if result := cluster.Run("route", "get", "3"); result.ExitCode != 0 {
			return fmt.Errorf("tenant 3 has no route: %s", result.Stderr)
		}
		return nil
	})
	pgtest.Exec(t, cluster.GetTenantDSN(1, "3"), "INSERT INTO event VALUES (2, 3, repeat('x', 2000000))")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO event VALUES (1, 1, repeat('x', 2000000))")
	require.Regexp(t, "collision on constraint event_body_excl.*change one of the rows", cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_FAILED).GetError())
}

func TestSpillFilesCountAgainstTheWALBudget(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text)", testcluster.WithSetting("logical_decoding_work_mem", "64kB"))
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	neighbour := pgtest.Connect(t, cluster.GetTenantDSN(1, "2"))
	_, err := neighbour.Exec(t.Context(), "BEGIN; INSERT INTO event SELECT i, 2, repeat('x', 1000) FROM generate_series(1, 40000) i")
	require.NoError(t, err)
	// The decoder streams an open transaction to the mover. After a reconnection, it spills the part that precedes the confirmed position.
	isConfirmedSQL := fmt.Sprintf("SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots", pgtest.QueryValue[string](t, cluster.GetAdminDSN(1), "SELECT pg_current_wal_insert_lsn()::text"))
	cluster.WaitUntil(func(context.Context) error {
		if !pgtest.QueryValue[bool](t, cluster.GetAdminDSN(1), isConfirmedSQL) {
			return errors.New("the slot has not passed the neighbour's rows")
		}
		return nil
	})
	cluster.Restart("mover-1")
	cluster.WaitUntil(func(ctx context.Context) error {
		response, err := cluster.API.Operator.ListCells(ctx, &cellshiftv1.ListCellsRequest{})
		if err != nil {
			return err
		}
		walBytes := pgtest.QueryValue[int64](t, cluster.GetAdminDSN(1), "SELECT (pg_current_wal_lsn() - restart_lsn)::bigint FROM pg_replication_slots")
		if countedBytes := response.GetCells()[0].GetRetainedWalBytes(); countedBytes < walBytes+30<<20 {
			return fmt.Errorf("%d bytes count against the budget, and the WAL has %d", countedBytes, walBytes)
		}
		return nil
	})
}

// startWriter repeats statement, at most 20 times a second, until the test ends.
func startWriter(t *testing.T, cluster *testcluster.Cluster, statement string) {
	conn := pgtest.Connect(t, cluster.GetTenantDSN(1, tenant))
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for pg.Sleep(t.Context(), 50*time.Millisecond) == nil {
			_, err := conn.Exec(context.WithoutCancel(t.Context()), statement)
			assert.NoError(t, err)
		}
	})
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetChangesApplied() > 1 })
}

// One connection applies 100 rows/s, and the tenant writes up to 200.
func TestHotTableThatOneConnectionCannotApplyCutsOver(t *testing.T) {
	t.Parallel()
	cluster := startSlowTableCluster(t, 0.01)
	startWriter(t, cluster, "INSERT INTO event (org) SELECT 1 FROM generate_series(1, 10)")
	cluster.MustRun("move", "cutover", tenant)
}

// Each round has a row, and so takes longer than the usual timeout of a drain.
func TestDrainUsesMaxPauseWhenNoRoundIsShort(t *testing.T) {
	t.Parallel()
	cluster := startSlowTableCluster(t, 0.6)
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO event VALUES (0, 1)")
	startWriter(t, cluster, "UPDATE event SET revision = revision + 1")
	cluster.MustRun("move", "cutover", tenant)
}
