package move_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMoveRevertMoveAndPurgeUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t)
	for index, command := range [][]string{
		{"move", "start", tenant, "--to", "cell-2", "--wait"},
		{"move", "revert", tenant},
		{"move", "start", tenant, "--to", "cell-2", "--wait"},
	} {
		cluster.waitForWrites()
		cluster.MustRun(command...)
		owner := 1 - index%2
		cluster.traffic.Log.RecordMove(tenantID, history.CellIndex(owner))
		route := cluster.GetRoute(tenant)
		require.EqualValues(t, cluster.GetCellName(owner+1), route.GetCell())
		require.EqualValues(t, index+2, route.GetEpoch())
		require.Empty(t, cluster.GetMove(tenant).GetProgress().GetVerification().GetMismatches(), "apply needed no repair")
	}
	cluster.MustRun("move", "purge", tenant)
	require.Zero(t, cluster.checkHistory().ForeignRowCount)
	requireNoLeftovers(t, cluster.Cluster)
}

// phaseFailpoints has a point inside each phase, and on both sides of the commit.
var phaseFailpoints = []failpoint.Name{
	"start/before-export", "start/after-export", "copy/after-chunk", "round/before-apply", "verify/after-chunk",
	"phase/after-ready", "cutover/after-freeze", "cutover/after-seal", "cutover/after-commit",
}

func TestKilledMoverResumes(t *testing.T) {
	t.Parallel()
	for _, point := range phaseFailpoints {
		t.Run(string(point), func(t *testing.T) {
			t.Parallel()
			cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
			cluster.ArmFailpoint("mover-1", point, "kill")
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "4MB", "--no-reverse")
			cluster.WaitForExit("mover-1")
			cluster.waitForWrites()
			recorded := pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), `SELECT count(*) FROM cellshift.chunk WHERE copied`)
			if point == "copy/after-chunk" {
				require.Positive(t, recorded)
			}

			cluster.Restart("mover-1")
			move := cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
			cluster.traffic.Log.RecordMove(tenantID, 1)
			require.Equal(t, int(move.GetProgress().GetChunksTotal())-recorded, countHits(cluster.Cluster, "copy/after-chunk"), "only unrecorded chunks are copied after the restart")
			require.Empty(t, move.GetProgress().GetVerification().GetMismatches())
			cluster.checkHistory()
		})
	}
}

func TestRowEstimateSurvivesAMoverRestart(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
	cluster.ArmFailpoint("mover-1", "copy/after-chunk", "kill")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "50kB")
	cluster.WaitForExit("mover-1")
	recorded := pgtest.QueryValue[int64](t, cluster.GetAdminDSN(2), `SELECT count(*) FROM cellshift.chunk WHERE copied`)
	cluster.Restart("mover-1")
	move := cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetChunksCopied() > recorded })
	require.InEpsilon(t, movingRowCount, move.GetProgress().GetRowsEstimated(), 0.4)
}

func TestPacedChunkOutlastsTheIdleSessionTimeout(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
	// The first chunk has about 80 kB, which fit in the socket's buffers. The timeout is 20 s.
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "2kB", "--max-streams", "1")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetBytesCopied() > 60_000 })
	cluster.MustRun("move", "limits", tenant, "--max-rate", "100MB")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	require.NotContains(t, cluster.ReadLog("cell-1"), "idle-session timeout")
}

func TestRevertComparesNoChunkAgain(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--wait")
	cluster.traffic.Log.RecordMove(tenantID, 1)
	comparisonCount := countHits(cluster.Cluster, "verify/before-chunk")
	require.Positive(t, comparisonCount)
	cluster.waitForWrites()
	cluster.MustRun("move", "revert", tenant)
	cluster.traffic.Log.RecordMove(tenantID, 0)
	require.Equal(t, comparisonCount, countHits(cluster.Cluster, "verify/before-chunk"))
	cluster.checkHistory()
}

func countHits(cluster *testcluster.Cluster, point failpoint.Name) int {
	for _, status := range cluster.ListFailpoints("mover-1") {
		if status.Name == point {
			return int(status.Hits)
		}
	}
	return 0
}

func TestAbortLeavesTenantOnSource(t *testing.T) {
	t.Parallel()
	for _, point := range phaseFailpoints[:len(phaseFailpoints)-1] {
		t.Run(string(point), func(t *testing.T) {
			t.Parallel()
			cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
			cluster.ArmFailpoint("mover-1", point, "stop")
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "4MB")
			cluster.WaitForFailpoint(point)
			_, err := cluster.API.Operator.AbortMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: tenant})
			require.NoError(t, err)
			cluster.waitForWrites()
			cluster.Resume("mover-1")
			cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_ABORTED)

			require.Equal(t, "cell-1", cluster.GetRoute(tenant).GetCell())
			require.Zero(t, cluster.checkHistory().ForeignRowCount)
			requireNoLeftovers(t, cluster.Cluster)
		})
	}
}

func TestFailedVerificationLeavesTenantOnSource(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)

	// From now on the target corrupts every row of one table, also when it is repaired.
	table := cluster.dataset.GetTableNames()[1]
	pgtest.Exec(t, cluster.GetAdminDSN(2), fmt.Sprintf(`
		CREATE FUNCTION corrupt() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.title := ''corrupt''; RETURN NEW; END';
		CREATE TRIGGER corrupt BEFORE INSERT ON %s FOR EACH ROW EXECUTE FUNCTION corrupt();
		ALTER TABLE %[1]s ENABLE REPLICA TRIGGER corrupt`, table))
	move := cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_FAILED)

	require.Contains(t, move.GetError(), "verification failed in public."+table)
	require.Equal(t, "cell-1", cluster.GetRoute(tenant).GetCell())
	require.Zero(t, cluster.checkHistory().ForeignRowCount)
	requireNoLeftovers(t, cluster.Cluster)
}
