package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestPreservedRowIsRestoredAfterARolledBackOnwardMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes(), testcluster.WithCells(3), testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10m"))
	c.Kill("router-1") // It would end the attempt.
	c.ExtendCutoverTimeouts("mover-1")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	unlogged := pgtest.Connect(t, c.GetAdminDSN(2))
	require.NoError(t, fence.EnableMoverSession(t.Context(), unlogged))
	_, err := unlogged.Exec(t.Context(), `DELETE FROM public.notes WHERE id = (SELECT min(id) FROM public.notes)`)
	require.NoError(t, err)
	c.MustRun("move", "cutover", "1")
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool {
		return len(move.GetCopyAudits()) == 1 && move.GetCopyAudits()[0].GetState() != cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING
	})

	c.ArmFailpoint("mover-1", "cutover/after-commit", "kill")
	c.MustRun("move", "start", "1", "--to", "cell-3")
	c.WaitForExit("mover-1")
	c.MustRun("move", "pause", "1")
	sealed, err := fence.GetStatus(t.Context(), pgtest.Connect(t, c.GetAdminDSN(2)), "1")
	require.NoError(t, err)
	require.NoError(t, fence.RecordAbort(t.Context(), pgtest.Connect(t, c.GetAdminDSN(3)), "1", sealed.Epoch, sealed.Attempt, "cell-2"))
	c.GetNode("controller-1").Arguments = nil
	c.Restart("controller-1")
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool {
		attempts := move.GetAttempts()
		return len(attempts) > 0 && attempts[len(attempts)-1].GetRolledBack()
	})
	c.Restart("mover-1")
	c.MustRun("move", "abort", "1")

	restoration := []string{"move", "restore", "1", "--dsn", string(c.GetAdminDSN(1))}
	require.Contains(t, c.Run(restoration...).Stdout, "unconfirmed")
	c.MustRun(append(restoration, "--confirm", "all")...)
	require.Equal(t, noteCount, pgtest.QueryValue[int](t, c.GetAppDSN(2), `SELECT count(*) FROM notes WHERE organization_id = 1`))
}
