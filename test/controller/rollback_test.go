package controller_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestRestoreAndReconciliationKeepTheWritesAfterAVoidedCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10m"))
	c.ArmFailpoint("mover-1", "cutover/after-commit", "kill")
	c.MustRun("move", "start", "1", "--to", "cell-2")
	c.WaitForExit("mover-1")
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.MustRun("backup", backupFile)
	source, target := pgtest.Connect(t, c.GetAdminDSN(1)), pgtest.Connect(t, c.GetAdminDSN(2))
	sealed, err := fence.GetStatus(t.Context(), source, "1")
	require.NoError(t, err)
	require.NoError(t, fence.RecordAbort(t.Context(), target, "1", 1, sealed.Attempt, "cell-1"))
	require.NoError(t, fence.Unseal(t.Context(), source, "1", 1, sealed.Attempt))
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO notes (organization_id) VALUES (1)`)
	require.Contains(t, c.Run("cell", "remove", "cell-1", "--force").Stderr, "a cutover on cell cell-1 is not completed")

	wipeController(t, c, "controller-1")
	c.StartAll()
	c.MustRun("restore", backupFile)
	require.EqualValues(t, 3, c.GetRoute("1").GetEpoch())
	requireOnlyOwner(t, c, "1", 1)
	waitForFenceState(t, c, 1, "1", "active")

	// A promoted asynchronous standby that has missed the unseal and the reinstatement holds this state.
	pgtest.Exec(t, c.GetAdminDSN(1), `UPDATE cellshift.ownership SET state = 'sealed', epoch = 1 WHERE tenant = '1';
		UPDATE cellshift.lease SET sealed_attempt = aborted_attempt, aborted_attempt = NULL WHERE tenant = '1'`)
	c.Restart("controller-1")
	waitForFenceState(t, c, 1, "1", "active")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	require.Equal(t, noteCount+2, pgtest.QueryValue[int](t, c.GetAppDSN(2), `SELECT count(*) FROM notes WHERE organization_id = 1`))
}
