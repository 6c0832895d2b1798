package move_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	growingTableSQL = "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text)"
	// growthSQL inserts 4 MB, in one round.
	growthSQL = "INSERT INTO event SELECT i, 1, repeat('x', 500) FROM generate_series(1001, 9000) i"
	// limitVolumeSQL simulates a volume that has 1 MB above its margin.
	limitVolumeSQL = `CREATE OR REPLACE FUNCTION cellshift_admin.check_free_space(tablespaces oid[], byte_counts bigint[]) RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
		BEGIN
			IF pg_relation_size('public.event') + (SELECT sum(byte_count) FROM unnest(byte_counts) AS byte_count) > 1e6 THEN RAISE disk_full; END IF;
		END $$`
)

func startGrowingTenant(t *testing.T) *testcluster.Cluster {
	cluster := startEventCluster(t, growingTableSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event SELECT i, 1, repeat('x', 500) FROM generate_series(1, 100) i; ANALYZE event")
	return cluster
}

func countEvents(t *testing.T, cluster *testcluster.Cluster, cellNumber int) int {
	return pgtest.QueryValue[int](t, cluster.GetAdminDSN(cellNumber), "SELECT count(*) FROM public.event")
}

func TestReverseJobAndRevertLeaveSpaceOnTheFormerSource(t *testing.T) {
	t.Parallel()
	cluster := startGrowingTenant(t)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--wait")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return len(move.GetCopyAudits()) > 0 && move.GetCopyAudits()[0].GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_PASSED
	})
	pgtest.Exec(t, cluster.GetAdminDSN(1), limitVolumeSQL)
	cluster.ArmFailpoint("mover-1", "job/omit-error-timeout", "enable")
	pgtest.Exec(t, cluster.GetAppDSN(2), growthSQL)
	move := cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return !move.GetReverse().GetRunning() || countEvents(t, cluster, 1) > 100
	})
	require.Contains(t, move.GetReverse().GetError(), "cell cell-1 is about to be full")

	require.Contains(t, cluster.Run("move", "revert", tenant).Stderr, "cell cell-1 is about to be full")
	require.Equal(t, 100, countEvents(t, cluster, 1))

	// The audit cannot apply the owner's changes, and must still allow the purge.
	cluster.DisarmFailpoint("mover-1", "job/omit-error-timeout")
	cluster.ArmFailpoint("mover-1", "audit/hold", "enable")
	audit := cluster.NewCommand(t.Context(), "move", "audit", tenant)
	require.NoError(t, audit.Start())
	cluster.WaitUntil(func(context.Context) error {
		if countHits(cluster, "audit/hold") == 0 {
			return errors.New("the audit has not started")
		}
		return nil
	})
	pgtest.Exec(t, cluster.GetAppDSN(2), "UPDATE event SET body = 'y' WHERE id > 100")
	require.NoError(t, audit.Wait())
	cluster.MustRun("move", "purge", tenant)
	require.Zero(t, countEvents(t, cluster, 1))
}

func TestReadyMoveWaitsForSpaceOnItsTarget(t *testing.T) {
	t.Parallel()
	cluster := startGrowingTenant(t)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	setCapacity := func(capacity string) {
		cluster.MustRun("cell", "add", "cell-2", "--dsn", string(cluster.GetAdminDSN(2)), "--capacity", capacity)
	}
	setCapacity("1MB")
	// The mover learns of the capacity with a heartbeat.
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		pgtest.Exec(t, cluster.GetAppDSN(1), "UPDATE event SET body = body WHERE id = 1")
		return move.GetProgress().GetIsRetrying() && strings.Contains(move.GetProgress().GetWaitingFor(), "--capacity")
	})
	pgtest.Exec(t, cluster.GetAppDSN(1), growthSQL)
	require.Equal(t, 100, countEvents(t, cluster, 2))
	setCapacity("1TB")
	cluster.MustRun("move", "cutover", tenant)
	require.Equal(t, 8100, countEvents(t, cluster, 2))
}
