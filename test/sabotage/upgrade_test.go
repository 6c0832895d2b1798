package sabotage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// That release had no copy audits.
func TestMovesOfFormatVersion2AreAudited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, testcluster.WithRelease(t, testcluster.Format2Release))
	complete, incomplete, unreplicated := f.createTenant(t), f.createTenant(t), f.createTenant(t)
	complete.startReadyMove()
	expected := incomplete.startMoveWithLostNote()
	unreplicated.startReadyMove("--no-reverse")
	tenants := []*tenant{complete, incomplete, unreplicated}
	for _, tenant := range tenants {
		tenant.runMoveCommand("cutover")
	}
	complete.waitForRound(targetCell, sourceCell)
	incomplete.waitForRound(targetCell, sourceCell)

	f.Kill(moverName)
	f.Executable = testcluster.GetBinary(t)
	updateNotes := func(offset int) {
		for _, tenant := range tenants {
			tenant.execSQL(targetCell, "UPDATE notes SET body = 'new' WHERE id = %d", tenant.firstID+offset)
		}
	}
	updateNotes(1)
	f.Restart("controller-1")
	complete.waitForCondition(targetCell, "SELECT format_version > 2 FROM cellshift.installation")
	// Each job writes this table after it has read the catalogs, and before it stores the baseline.
	blocker := pgtest.Connect(t, f.GetAdminDSN(targetCell))
	_, err := blocker.Exec(t.Context(), "BEGIN; LOCK TABLE cellshift.earlier_transaction IN EXCLUSIVE MODE")
	require.NoError(t, err)
	f.Restart(moverName)
	complete.waitForCondition(targetCell, "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'cellshift.earlier_transaction'::regclass AND NOT granted")
	// The upgrade can replace a trigger function after the mover has read the catalog. That explains no difference.
	pgtest.Exec(t, f.GetAdminDSN(sourceCell), `SELECT pg_advisory_xact_lock(hashtextextended('cellshift installation', 4));
		DO $$ BEGIN EXECUTE format('ALTER FUNCTION %s COST 101',
		(SELECT tgfoid::regprocedure FROM pg_trigger WHERE tgrelid = 'notes'::regclass AND tgname LIKE 'cellshift_fence%' LIMIT 1)); END $$`)
	updateNotes(2)
	require.NoError(t, blocker.Close(t.Context()))

	complete.requireAuditState(auditPassed)
	complete.runMoveCommand("purge")
	require.EqualValues(t, 1, incomplete.requireAuditState(auditFailed).GetUnexplainedCount())
	incomplete.requireRefusedCommand("purge")
	require.Len(t, incomplete.listRows(sourceCell), len(expected))
	unreplicated.runMoveCommand("purge")
	require.EqualValues(t, 2, unreplicated.requireAuditState(auditExplained).GetExplainedCount())
	require.Empty(t, append(complete.listRows(sourceCell), unreplicated.listRows(sourceCell)...))
}
