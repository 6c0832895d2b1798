package sabotage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLedgerStopsSourceRestoredAfterAChunkEvictedAVerifiedRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.ExecOnCells("CREATE UNIQUE INDEX ON notes (body) WHERE body = 'unique'")
	moved := f.createTenant(t)
	firstID, lastID := moved.firstID, moved.firstID+noteCount-1
	moved.execSQL(sourceCell, "UPDATE notes SET body = 'unique' WHERE id = %d", firstID)
	expected, actual := moved.flipWithDefect(checkpointDefect{inject: func(tenant *tenant) {
		tenant.pauseMove()
		// The move returns to the state before the copy of its last chunk.
		tenant.execUnlogged(targetCell, `WITH pending AS (UPDATE cellshift.chunk SET copied = false, verified_signature = ''
			WHERE relation = 'public.notes' AND upper_bound IS NULL RETURNING lower_bound) DELETE FROM notes USING pending WHERE id >= lower_bound[1]::bigint`)
		restore := tenant.copyDisk(sourceCell)
		tenant.execSQL(sourceCell, "UPDATE notes SET body = 'other' WHERE id = %d; UPDATE notes SET body = 'unique' WHERE id = %d", firstID, lastID)
		tenant.ArmFailpoint(moverName, "round/before-apply", "sleep=1h")
		tenant.runMoveCommand("resume")
		tenant.waitForCondition(targetCell, fmt.Sprintf("NOT EXISTS (SELECT FROM notes WHERE id = %d)", firstID))
		tenant.Kill(moverName)
		restore()
	}})
	require.Len(t, actual, len(expected))
	require.Equal(t, expected, actual)
	require.Contains(t, moved.ReadLog(moverName), "whose marker the source has lost")
}
