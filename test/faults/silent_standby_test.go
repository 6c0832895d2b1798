//go:build linux

package faults

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// A promotion of the standby would serve the tenant as it was before the revert, without a controller.
func TestRevertWaitsForAStandbyThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithStandby(false))
	c.ExecOnCells("CREATE TABLE org (id int PRIMARY KEY)")
	pgtest.Exec(t, c.GetAppDSN(1), "INSERT INTO org VALUES (1)")
	c.RegisterCells("root: {table: org, key: id}")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")

	standby := c.Cells[1].ListStandbys()[0]
	c.Suspend(standby.Name)
	c.WaitForSuspension(standby.Name)
	pgtest.Exec(t, c.GetAdminDSN(2), "SELECT pg_terminate_backend(pid) FROM pg_stat_replication JOIN pg_stat_activity USING (pid) WHERE datid IS NULL")
	revert := c.NewCommand(t.Context(), "move", "revert", "1")
	require.NoError(t, revert.Start())
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetWaitingFor(), "of cell-2 to confirm") || move.GetTarget() == "cell-1" && len(move.GetAttempts()) > 0
	})
	require.Equal(t, "cell-2", c.GetRoute("1").GetCell())
	require.Contains(t, c.GetMove("1").GetWaitingFor(), "cellshift cell add cell-2")

	c.MustRun("cell", "add", "cell-2", "--dsn", string(c.Cells[1].GetPrimary().GetAdminDSN(local.Database)))
	require.NoError(t, revert.Wait())
	c.Resume(standby.Name)
}
