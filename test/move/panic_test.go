package move_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestJobThatPanicsFailsAfterThreeTriesAndStopsNoOther(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL)")
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO event VALUES (1, 1)")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)

	cluster.ArmFailpoint("mover-1", "copy/panic/2", "enable")
	cluster.MustRun("move", "start", "2", "--to", "cell-2")
	require.Contains(t, cluster.WaitForPhase("2", cellshiftv1.Phase_PHASE_FAILED).GetError(), "panic: failpoint (in 3 tries)")
	require.Equal(t, 3, strings.Count(cluster.ReadLog("mover-1"), "job will resume")+1, "only the job that panics is repeated")
	cluster.MustRun("move", "cutover", tenant)
	requireEqualEvents(t, cluster)
}

func TestJobThatCrashesItsMoverFailsAfterThreeTries(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL)")
	for _, key := range []domain.TenantKey{tenant, "2"} {
		cluster.MustRun("move", "start", string(key), "--to", "cell-2", "--cutover", "manual")
		cluster.WaitForPhase(key, cellshiftv1.Phase_PHASE_READY)
	}
	// A new process has no armed failpoint, so the job is paused until it has.
	cluster.MustRun("move", "pause", "2")
	for range 3 {
		cluster.WaitForMove("2", func(move *cellshiftv1.Move) bool { return move.GetProgress().GetIsPaused() })
		cluster.ArmFailpoint("mover-1", "job/fatal-error/2", "enable")
		cluster.MustRun("move", "resume", "2")
		cluster.WaitForExit("mover-1")
		cluster.MustRun("move", "pause", "2")
		cluster.Restart("mover-1")
	}
	require.Contains(t, cluster.WaitForPhase("2", cellshiftv1.Phase_PHASE_FAILED).GetError(), "fatal error of the Go runtime (in 3 tries)")
	cluster.MustRun("move", "cutover", tenant)
}

func TestJobThatExhaustsTheMemoryFailsAfterThreeTriesAndStopsNoOther(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL)", testcluster.WithArguments(local.RoleMover, "--max-memory", "256MiB"))
	cluster.MustRun("move", "start", "2", "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase("2", cellshiftv1.Phase_PHASE_READY)
	cluster.MustRun("move", "pause", "2")
	// The newer job is interrupted first.
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)

	cluster.ArmFailpoint("mover-1", "job/memory-leak/2", "enable")
	cluster.MustRun("move", "resume", "2")
	require.Contains(t, cluster.WaitForPhase("2", cellshiftv1.Phase_PHASE_FAILED).GetError(), "exhausted the mover's memory (in 3 tries)")
	cluster.MustRun("move", "cutover", tenant)
}
