package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// removeSourceOfVoidedCommit lets cell-1 accept a write after a committed attempt was voided, and removes it before the rollback.
func removeSourceOfVoidedCommit(t *testing.T) *testcluster.Cluster {
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10m"))
	c.ExtendCutoverTimeouts("mover-1")
	c.ArmFailpoint("mover-1", "cutover/after-commit", "kill")
	c.MustRun("move", "start", "1", "--to", "cell-2")
	c.WaitForExit("mover-1")
	source, target := pgtest.Connect(t, c.GetAdminDSN(1)), pgtest.Connect(t, c.GetAdminDSN(2))
	sealed, err := fence.GetStatus(t.Context(), source, "1")
	require.NoError(t, err)
	require.NoError(t, fence.RecordAbort(t.Context(), target, "1", 1, sealed.Attempt, "cell-1"))
	require.NoError(t, fence.Unseal(t.Context(), source, "1", 1, sealed.Attempt))
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO notes (organization_id) VALUES (1)`)
	c.Kill("cell-1")
	c.MustRun("cell", "remove", "cell-1", "--force")
	waitForOutput(c, "--accept-lost-writes", "cell", "list")
	waitForFenceState(t, c, 2, "1", "importing")
	return c
}

func TestVoidedTargetServesOnlyAfterTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	c := removeSourceOfVoidedCommit(t)
	c.MustRun("move", "revert", "1", "--accept-lost-writes")
	require.NoError(t, insertNote(t.Context(), c.GetAppDSN(2), "1"))
	require.Equal(t, noteCount+1, pgtest.QueryValue[int](t, c.GetAppDSN(2), "SELECT count(*) FROM notes WHERE organization_id = 1"))
}

func TestReturnedSourceOfAVoidedCommitKeepsItsWrite(t *testing.T) {
	t.Parallel()
	c := removeSourceOfVoidedCommit(t)
	c.StartAll()
	c.MustRun("cell", "add", "cell-1", "--dsn", string(c.GetAdminDSN(1)))
	waitForFenceState(t, c, 1, "1", "sealed")
	c.MustRun("move", "revert", "1", "--accept-lost-writes")
	requireOnlyOwner(t, c, "1", 1)
	require.Equal(t, noteCount+2, pgtest.QueryValue[int](t, c.GetAppDSN(1), "SELECT count(*) FROM notes WHERE organization_id = 1"), "with the row of requireOnlyOwner")
}
