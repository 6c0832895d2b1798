package sabotage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestPurgeKeepsTheOldCopyOfAnOwnerThatHasLostTheMove(t *testing.T) {
	t.Parallel()
	tenant := newFixture(t).createTenant(t)
	expected := tenant.listRows(sourceCell)
	restoreEarlierDisk := tenant.copyDisk(targetCell)
	tenant.runMoveCommand("start", "--to", "cell-2", "--unthrottled", "--wait")
	tenant.requireAuditState(auditPassed)
	restoreLaterDisk := tenant.copyDisk(targetCell)
	restoreEarlierDisk()
	require.Empty(t, tenant.listRows(targetCell))

	_, err := tenant.API.Operator.PurgeMove(t.Context(), &cellshiftv1.MoveRequest{Tenant: string(tenant.key)})
	require.NoError(t, err)
	tenant.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool {
		require.Len(t, tenant.listRows(sourceCell), len(expected), "rows of the only copy")
		return strings.Contains(move.GetWaitingFor(), "cell cell-2 confirms that it owns the tenant")
	})
	require.Equal(t, expected, tenant.listRows(sourceCell))

	restoreLaterDisk()
	tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_DONE)
	require.Empty(t, tenant.listRows(sourceCell))
	require.Equal(t, expected, tenant.listRows(targetCell))
}
