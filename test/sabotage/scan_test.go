package sabotage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// getScanCondition returns a query for condition in the record that has the scan of the tenant's notes.
func (tenant *tenant) getScanCondition(condition string) string {
	return fmt.Sprintf("SELECT %s FROM cellshift.chunk WHERE tenant = '%s' AND relation = 'public.notes' AND copied_pages IS NOT NULL", condition, tenant.key)
}

// startScan begins a move that copies the notes by page ranges.
func (tenant *tenant) startScan(flags ...string) {
	tenant.t.Helper()
	tenant.ArmFailpoint(moverName, "scan/always", "enable")
	tenant.runMoveCommand(append([]string{"start", "--to", "cell-2", "--cutover", "manual", "--unthrottled"}, flags...)...)
}

// stopScanAt returns when the mover has died at point.
func (tenant *tenant) stopScanAt(point failpoint.Name) {
	tenant.t.Helper()
	tenant.ArmFailpoint(moverName, point, "kill")
	tenant.startScan()
	tenant.WaitForExit(moverName)
}

// requireRepairs finishes a scanned move whose verification must find expectedCount differences.
func (tenant *tenant) requireRepairs(expectedCount int) {
	tenant.t.Helper()
	move := tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_READY)
	tenant.waitForCondition(targetCell, tenant.getScanCondition("(sweep -> 'IsComplete')::boolean"))
	require.EqualValues(tenant.t, expectedCount, move.GetProgress().GetVerification().GetMismatchCount())
	expected := tenant.listRows(sourceCell)
	tenant.runMoveCommand("cutover")
	require.Equal(tenant.t, expected, tenant.listRows(targetCell))
	tenant.requireAuditState(auditPassed)
}

func TestDefectsOfAScan(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.runWithTenant(t, "no defect", func(_ *testing.T, tenant *tenant) {
		tenant.startScan()
		tenant.requireRepairs(0)
	})
	f.runWithTenant(t, "rows that the extraction has missed", func(t *testing.T, tenant *tenant) {
		tenant.enableFailpoints("sabotage/drop-first-row")
		tenant.stopScanAt("sweep/before-range")
		lost := tenant.listMissingRows(targetCell, tenant.listRows(sourceCell))
		require.NotEmpty(t, lost)
		tenant.Restart(moverName)
		tenant.requireRepairs(len(lost))
	})
	f.runAuditedDefect(t, "missed rows without verification", startMoveWithFailpoints("scan/always", "sabotage/drop-first-row", "sabotage/skip-verification"))
	f.runAuditedDefect(t, "rows that are lost after the sweep", func(tenant *tenant) {
		tenant.startScan()
		tenant.WaitForPhase(tenant.key, cellshiftv1.Phase_PHASE_READY)
		tenant.execUnlogged(targetCell, "UPDATE notes SET body = 'changed' WHERE id = %[1]d; DELETE FROM notes WHERE id = %[1]d + 1500", tenant.firstID)
	})
	f.runWithTenant(t, "unlogged writes on both cells before the sweep", func(_ *testing.T, tenant *tenant) {
		tenant.stopScanAt("sweep/before-range")
		for index, cellNumber := range []int{sourceCell, targetCell} {
			tenant.execUnlogged(cellNumber, `UPDATE notes SET body = 'changed' WHERE id = %[2]d; DELETE FROM notes WHERE id = %[2]d + 500;
				INSERT INTO notes VALUES (%[2]d + %[3]d, %[1]d)`, tenant.firstID, tenant.firstID+index, noteCount)
		}
		tenant.Restart(moverName)
		tenant.requireRepairs(6)
	})
	f.runWithTenant(t, "difference that precedes a crash of the sweep", func(t *testing.T, tenant *tenant) {
		tenant.stopScanAt("sweep/before-range")
		tenant.execUnlogged(targetCell, "UPDATE notes SET body = 'changed' WHERE id = %d", tenant.firstID)
		// The lock holds the sweep until the failpoint is armed.
		blocker := pgtest.Connect(t, tenant.GetAdminDSN(targetCell))
		_, err := blocker.Exec(t.Context(), "BEGIN;"+tenant.getScanCondition("true")+" FOR UPDATE")
		require.NoError(t, err)
		tenant.Restart(moverName)
		tenant.ArmFailpoint(moverName, "sweep/after-record", "kill")
		require.NoError(t, blocker.Close(t.Context()))
		tenant.WaitForExit(moverName)
		tenant.Restart(moverName)
		tenant.requireRepairs(1)
	})
	f.runWithTenant(t, "dropped keys of copied rows", func(t *testing.T, tenant *tenant) {
		tenant.startScan("--max-rate", "4KB", "--max-streams", "1")
		tenant.waitForCondition(targetCell, tenant.getScanCondition("row_count > 0"))
		firstID := pgtest.QueryValue[int](t, tenant.GetAdminDSN(targetCell), "SELECT min(id) FROM notes WHERE id >= $1", tenant.firstID)
		disable := tenant.enableFailpoints("sabotage/drop-scanned-keys")
		tenant.execSQL(sourceCell, "DELETE FROM notes WHERE id = %[1]d; DELETE FROM notes WHERE id = %[1]d + 1", firstID)
		tenant.waitForRound(sourceCell, targetCell)
		tenant.waitForRound(sourceCell, targetCell)
		disable()
		tenant.runMoveCommand("limits", "--max-rate", "0")
		tenant.requireRepairs(2)
	})
}
