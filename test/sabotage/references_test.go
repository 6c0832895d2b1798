package sabotage

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestCutoverRepeatsReferenceChecksAfterSourceRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.ExecOnCells("ALTER TABLE notes ADD linked_project_id bigint REFERENCES projects")
	moved, neighbour := f.createTenant(t), f.createTenant(t)
	// The tenant is too large for a check at the gate, and preflight's sample of referrers ends before the neighbour's row.
	moved.execSQL(sourceCell, "UPDATE notes SET body = repeat('x', 1000), linked_project_id = %[1]d WHERE id < %[2]d", moved.firstID, neighbour.firstID)
	moved.execSQL(sourceCell, "UPDATE notes SET linked_project_id = %d WHERE id = %d; ANALYZE notes", moved.firstID, neighbour.firstID+noteCount-1)
	moved.startReadyMove()
	moved.waitForDurableRound(sourceCell, targetCell)
	moved.pauseMove()
	restore := moved.copyDisk(sourceCell)
	removeReference := func() {
		moved.execSQL(sourceCell, "UPDATE notes SET linked_project_id = NULL WHERE id >= %d", neighbour.firstID)
	}
	removeReference()
	// The write blocks the first round at the failpoint, so the target records no marker that follows the backup.
	moved.execSQL(sourceCell, "UPDATE organizations SET revision = revision + 1 WHERE id = %s", moved.key)
	moved.ArmFailpoint(moverName, "round/before-apply", "sleep=1h")
	moved.runMoveCommand("resume")
	moved.waitForCondition(targetCell, "SELECT bool_and(checked_signature <> '') FROM cellshift.chunk")
	moved.Kill(moverName)
	restore()

	moved.runMoveCommand("cutover", "--no-wait")
	move := moved.WaitForMove(moved.key, func(move *cellshiftv1.Move) bool {
		return move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED || strings.Contains(move.GetProgress().GetWaitingFor(), fmt.Sprint("of tenant ", neighbour.key))
	})
	require.Equal(t, "cell-1", moved.GetRoute(moved.key).GetCell(), "owner in phase %s", move.GetPhase())
	require.NotContains(t, moved.ReadLog(moverName), "verification is void")
	removeReference()
	moved.WaitForPhase(moved.key, cellshiftv1.Phase_PHASE_MOVED)
}
