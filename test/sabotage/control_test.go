package sabotage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// checkMoveWithoutDefect is the control case: without a defect, no check reports anything.
func (f *fixture) checkMoveWithoutDefect(t *testing.T) {
	f.runWithTenant(t, "move", func(t *testing.T, tenant *tenant) {
		move := tenant.startReadyMove()
		require.Greater(t, move.GetProgress().GetChunksTotal(), int64(4))
		tenant.execSQL(sourceCell, "UPDATE projects SET counter = 1 WHERE id = %d", tenant.firstID)
		tenant.waitForRound(sourceCell, targetCell)
		expected := tenant.listRows(sourceCell)
		tenant.runMoveCommand("cutover")
		tenant.runMoveCommand("purge")
		tenant.requireAuditState(auditPassed)
		require.Empty(t, tenant.listMissingRows(targetCell, expected))
		require.Empty(t, tenant.listRows(sourceCell))
	})
}
