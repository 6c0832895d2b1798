package sabotage

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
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

func TestPurgeAuditsACopyThatARestoredAuthorityHasAdopted(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	audited, damaged := f.createTenant(t), f.createTenant(t)
	audited.startReadyMove()
	expected := damaged.startMoveWithLostNote()
	backupFile := filepath.Join(t.TempDir(), "backup")
	f.MustRun("backup", backupFile)
	audited.runMoveCommand("cutover")
	damaged.runMoveCommand("cutover")
	damaged.requireAuditState(auditFailed)

	f.Kill("controller-1")
	require.NoError(t, os.RemoveAll(f.GetDataDirectory("controller-1")))
	f.StartAll()
	f.MustRun("restore", backupFile)
	for _, tenant := range []*tenant{audited, damaged} {
		f.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool { return len(move.GetRetainedCells()) > 0 })
	}
	damaged.requireRefusedCommand("purge")
	require.Equal(t, expected, damaged.listRows(sourceCell))
	audited.runMoveCommand("purge")
	require.Empty(t, audited.listRows(sourceCell))
}

func TestRowsThatARestoredOwnerHasLostSurviveRepairsAndThePurge(t *testing.T) {
	t.Parallel()
	tenant := newFixture(t).createTenant(t)
	tenant.runMoveCommand("start", "--to", "cell-2", "--unthrottled", "--wait")
	tenant.requireAuditState(auditPassed)
	restore := tenant.copyDisk(targetCell)
	tenant.insertNotes(targetCell)
	tenant.execSQL(targetCell, "UPDATE notes SET body = 'lost update' WHERE id = %d", tenant.firstID)
	tenant.waitForDurableRound(targetCell, sourceCell)
	acknowledged := tenant.listRows(targetCell)
	restore()
	lost := tenant.listMissingRows(targetCell, acknowledged)
	require.Len(t, lost, 11)

	tenant.waitForCondition(sourceCell, fmt.Sprintf("SELECT count(*) = %d FROM notes", noteCount))
	require.ElementsMatch(t, lost, tenant.listPreservedRows())
	// The owner has also lost the update of the root row by waitForDurableRound.
	require.EqualValues(t, len(lost)+1, tenant.requireAuditState(auditExplained).GetPreservedCount())
	tenant.runMoveCommand("purge")
	require.ElementsMatch(t, lost, tenant.listPreservedRows())
}

func TestOwnerThatIsRestoredToAnEarlierOwnershipRefusesTheTenant(t *testing.T) {
	t.Parallel()
	tenant := newFixture(t).createTenant(t)
	tenant.waitForCondition(sourceCell, fmt.Sprintf("SELECT state = 'active' FROM cellshift.ownership WHERE tenant = '%s'", tenant.key))
	restoreEarlierDisk := tenant.copyDisk(sourceCell)
	tenant.runMoveCommand("start", "--to", "cell-2", "--unthrottled", "--wait")
	tenant.insertNotes(targetCell)
	expected := tenant.listRows(targetCell)
	tenant.runMoveCommand("revert")
	tenant.requireAuditState(auditPassed)
	restoreLaterDisk := tenant.copyDisk(sourceCell)
	restoreEarlierDisk()

	tenant.waitForCondition(sourceCell, fmt.Sprintf("SELECT state = 'sealed' FROM cellshift.ownership WHERE tenant = '%s'", tenant.key))
	_, err := pgtest.Connect(t, tenant.GetAppDSN(sourceCell)).Exec(t.Context(), "UPDATE organizations SET revision = 1")
	require.True(t, pg.HasCode(err, pgerrcode.SerializationFailure), "%v", err)
	require.Equal(t, expected, tenant.listRows(targetCell))

	restoreLaterDisk()
	tenant.waitForCondition(sourceCell, "SELECT cellshift.is_server_recorded()")
	tenant.waitForRound(sourceCell, targetCell)
	require.Equal(t, expected, tenant.listRows(sourceCell))
}
