package global_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// A row below an absent parent is not logged for a sealed tenant. A replica that lags aborts the attempt
// after its seal, without ending the run, and the tenant then inserts that parent.
func TestCutoverWaitsForAWriterFromDuringAnAbortedSeal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10s"))
	c.ExecOnCells("ALTER TABLE tasks DROP CONSTRAINT tasks_member_id_fkey")
	c.RegisterCells(globalFile)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	waitForGlobalTables(c, 2)
	blocker, writer := pgtest.Connect(t, c.GetAppDSN(2)), pgtest.Connect(t, c.GetAppDSN(1))
	_, err := blocker.Exec(t.Context(), "BEGIN; SELECT FROM credentials FOR SHARE")
	require.NoError(t, err)

	c.ArmFailpoint("mover-1", "cutover/after-seal", "stop")
	cutover := c.NewCommand(t.Context(), "move", "cutover", "1")
	require.NoError(t, cutover.Start())
	c.WaitForFailpoint("cutover/after-seal")
	c.WaitForSuspension("mover-1")
	_, err = writer.Exec(t.Context(), "BEGIN; UPDATE credentials SET hash = 'second'; COMMIT; BEGIN; INSERT INTO tasks VALUES (100, 100)")
	require.NoError(t, err)
	c.Resume("mover-1")
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool { return move.GetWaitingFor() != "" && len(move.GetAttempts()) > 0 })
	pgtest.Exec(t, c.GetTenantDSN(1, "1"), "INSERT INTO members VALUES (100, 1, 1)")
	pg.Close(blocker)

	c.WaitForMove("1", func(move *cellshiftv1.Move) bool {
		require.NotEqual(t, cellshiftv1.Phase_PHASE_MOVED, move.GetPhase(), "the cutover has not waited for the writer")
		return strings.Contains(move.GetWaitingFor(), fmt.Sprintf("pid %d ", writer.PgConn().PID()))
	})
	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	require.NoError(t, cutover.Wait())
	require.Equal(t, 1, pgtest.QueryValue[int](t, c.GetAppDSN(2), "SELECT count(*) FROM tasks WHERE id = 100"))
}
