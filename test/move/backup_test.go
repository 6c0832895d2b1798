package move_test

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/test/testcluster"
)

// startDump returns when pg_dump has locked the cell's tables. It then blocks on its output until finish, which requires its success.
func startDump(t *testing.T, cluster *testcluster.Cluster, cellNumber int) (finish func()) {
	t.Helper()
	installation, err := pginstall.FindInstallation("")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), filepath.Join(installation.BinDirectory, "pg_dump"), "--dbname="+string(cluster.GetAdminDSN(cellNumber)))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	return func() {
		require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetAdminDSN(cellNumber), "SELECT count(xact_start) FROM pg_stat_activity WHERE application_name = 'pg_dump'"))
		_, err := io.Copy(io.Discard, output)
		require.NoError(t, err)
		require.NoError(t, command.Wait())
	}
}

func TestMoveAndRevertFinishDuringDumpsOfBothCells(t *testing.T) {
	t.Parallel()
	cluster := startIndexCluster(t)
	finishSourceDump := startDump(t, cluster.Cluster, 1)
	cluster.killMoverAt("indexes/after-defer")
	finishTargetDump := startDump(t, cluster.Cluster, 2)
	cluster.Restart("mover-1")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	require.Equal(t, deferredIndexCount, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM pg_index WHERE indisvalid AND indexrelid::regclass::text ^@ 'cellshift_index_'"))

	// The second move has a reverse job, and an old copy on its target.
	cluster.MustRun("move", "start", tenant, "--to", "cell-1", "--wait")
	cluster.MustRun("move", "revert", tenant)
	require.Equal(t, "cell-2", cluster.GetRoute(tenant).GetCell())
	finishSourceDump()
	finishTargetDump()
	cluster.WaitUntil(func(context.Context) error {
		if count := cluster.countPlaceholders("%"); count > 0 {
			return fmt.Errorf("cell 2 has %d placeholders", count)
		}
		return nil
	})
	cluster.requireEqualIndexes()
}
