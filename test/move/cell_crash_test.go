package move_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestMoveWhoseStatementCrashesTheTargetFails(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL)")
	// The function stands in for the kernel, which kills a backend that lacks memory.
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		pgtest.Exec(t, cluster.GetAdminDSN(cellNumber), `CREATE FUNCTION public.crash_mover_backend(id int) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
				IF current_setting('session_replication_role') = 'replica' THEN EXECUTE format('COPY (SELECT) TO PROGRAM %L', 'kill -KILL ' || pg_backend_pid()); END IF;
				RETURN true;
			END $$;
			ALTER TABLE public.event ADD CHECK (public.crash_mover_backend(id))`)
	}
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event VALUES (1, 1)")
	countCrashes := func() int { return strings.Count(cluster.ReadLog("cell-2"), "terminated by signal 9") }
	const maxCrashCount = 8

	cluster.ArmFailpoint("mover-1", "job/omit-crash-delay", "enable")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2")
	move := cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return move.GetPhase() == cellshiftv1.Phase_PHASE_FAILED || countCrashes() > maxCrashCount
	})
	require.LessOrEqual(t, countCrashes(), maxCrashCount)
	require.Contains(t, move.GetError(), "cell cell-2 has crashed in 4 consecutive tries")
}
