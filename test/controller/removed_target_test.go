package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestSourceOfARemovedActivatedTargetServesOnlyAfterTheLossIsAccepted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10m"))
	c.ExtendCutoverTimeouts("mover-1")
	c.ArmFailpoint("mover-1", "cutover/after-activate", "kill")
	c.MustRun("move", "start", "1", "--to", "cell-2")
	c.WaitForExit("mover-1")
	require.NoError(t, insertNote(t.Context(), c.GetAppDSN(2), "1"))
	c.Kill("cell-2")
	c.MustRun("cell", "remove", "cell-2", "--force")

	requireFailure(t, c, "--accept-lost-writes", "move", "revert", "1")
	source, err := fence.GetStatus(t.Context(), pgtest.Connect(t, c.GetAdminDSN(1)), "1")
	require.NoError(t, err)
	require.Equal(t, fence.StateSealed, source.State)

	c.MustRun("move", "revert", "1", "--accept-lost-writes")
	require.NoError(t, insertNote(t.Context(), c.GetAppDSN(1), "1"))
	require.Equal(t, noteCount+1, pgtest.QueryValue[int](t, c.GetTenantDSN(1, "1"), "SELECT count(*) FROM notes WHERE organization_id = 1"))
}
