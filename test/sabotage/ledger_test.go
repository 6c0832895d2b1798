package sabotage

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const skipCheckpointChecks failpoint.Name = "sabotage/skip-ledger-checks"

// checkpointDefect makes the copy of a ready move differ from its owner, without a logged change that would correct it.
type checkpointDefect struct {
	name   string
	inject func(*tenant)
	// expectedLog is the mover's report of the defect.
	expectedLog string
	// isAfterFlip injects the defect into the reverse job, which a revert then relies on.
	isAfterFlip bool
}

// runCheckpointDefects requires that the ledger corrects each defect before the flip, and that the copies differ without its checks.
func runCheckpointDefects(t *testing.T, defects []checkpointDefect) {
	f := newFixture(t)
	for _, defect := range defects {
		f.runWithTenant(t, defect.name, func(t *testing.T, tenant *tenant) {
			logOffset := len(tenant.ReadLog(moverName))
			expected, actual := tenant.flipWithDefect(defect)
			require.Equal(t, expected, actual)
			require.Contains(t, tenant.ReadLog(moverName)[logOffset:], defect.expectedLog)
		})
		f.runWithTenant(t, defect.name+" without the check", func(t *testing.T, tenant *tenant) {
			disable := tenant.enableFailpoints(skipCheckpointChecks)
			expected, actual := tenant.flipWithDefect(defect)
			disable()
			require.NotEqual(t, expected, actual)
		})
	}
}

// flipWithDefect returns the rows of the old owner before the flip, and those of the new owner after it.
func (tenant *tenant) flipWithDefect(defect checkpointDefect) (expected, actual []string) {
	tenant.ExtendCutoverTimeouts(moverName) // The restart after a timeout would find the defect before the attempt does.
	tenant.startReadyMove()
	oldOwner, newOwner, command := sourceCell, targetCell, "cutover"
	if defect.isAfterFlip {
		tenant.runMoveCommand("cutover")
		tenant.requireAuditState(auditPassed)
		tenant.waitForRound(targetCell, sourceCell)
		oldOwner, newOwner, command = targetCell, sourceCell, "revert"
	}
	defect.inject(tenant)
	expected = tenant.listRows(oldOwner)
	tenant.runMoveCommand(command)
	require.Equal(tenant.t, fmt.Sprint("cell-", newOwner), tenant.GetRoute(tenant.key).GetCell())
	return expected, tenant.listRows(newOwner)
}

func (tenant *tenant) insertNotes(cellNumber int) {
	tenant.execSQL(cellNumber, "INSERT INTO notes SELECT %[1]d + %[2]d + g, %[1]d FROM generate_series(0, 9) g", tenant.firstID, noteCount)
}

// runUntilFailpoint enables point, calls trigger, and disables point when the mover has reached it.
func (tenant *tenant) runUntilFailpoint(point failpoint.Name, trigger func()) {
	initialHits := tenant.countHits(point)
	disable := tenant.enableFailpoints(point)
	trigger()
	tenant.WaitUntil(func(context.Context) error {
		if tenant.countHits(point) == initialHits {
			return fmt.Errorf("failpoint %s was not reached", point)
		}
		return nil
	})
	disable()
}

const pausedWait = "the operator to resume the move"

func (tenant *tenant) pauseMove() {
	tenant.runMoveCommand("pause")
	tenant.WaitForMove(tenant.key, func(move *cellshiftv1.Move) bool {
		return move.GetProgress().GetWaitingFor() == pausedWait
	})
}

// pauseAndSpoolNotes leaves the move paused, with ten new keys in the spool.
func (tenant *tenant) pauseAndSpoolNotes() {
	tenant.pauseMove()
	tenant.insertNotes(sourceCell)
	tenant.waitForCondition(sourceCell, fmt.Sprintf("SELECT count(*) = 10 FROM cellshift.spooled_change WHERE tenant = '%s'", tenant.key))
}

func TestLedgerStopsDroppedWork(t *testing.T) {
	t.Parallel()
	dropRound := func(ownerCell int) func(*tenant) {
		return func(tenant *tenant) {
			tenant.runUntilFailpoint("sabotage/drop-round", func() { tenant.insertNotes(ownerCell) })
		}
	}
	runCheckpointDefects(t, []checkpointDefect{
		{name: "round", inject: dropRound(sourceCell), expectedLog: "the log reader has released round"},
		{name: "reverse round", inject: dropRound(targetCell), expectedLog: "the log reader has released round", isAfterFlip: true},
		{name: "unread spooled key", expectedLog: "the spool has 1 changes, of which the final round has not applied all", inject: func(tenant *tenant) {
			tenant.pauseAndSpoolNotes()
			tenant.runUntilFailpoint("sabotage/drop-spooled-key", func() { tenant.runMoveCommand("resume") })
		}},
		{name: "deleted spooled key", expectedLog: "the spool has 9 changes, and the ledger has counted 10", inject: func(tenant *tenant) {
			tenant.pauseAndSpoolNotes()
			pgtest.Exec(tenant.t, tenant.GetAdminDSN(sourceCell), "DELETE FROM cellshift.spooled_change WHERE version = (SELECT max(version) FROM cellshift.spooled_change)")
			tenant.runMoveCommand("resume")
		}},
		{name: "chunk", expectedLog: "the target lacks the verified record of a chunk of public.notes", inject: func(tenant *tenant) {
			pgtest.Exec(tenant.t, tenant.GetAdminDSN(targetCell), fmt.Sprintf(`SET session_replication_role = replica; SET cellshift.mover = 'on';
				WITH lost AS (DELETE FROM cellshift.chunk WHERE tenant = '%s' AND relation = 'public.notes' AND chunk_index = 1 RETURNING *)
				DELETE FROM notes USING lost WHERE id > lower_bound[1]::bigint AND id < upper_bound[1]::bigint`, tenant.key))
		}},
	})
}

// copyDisk returns a function that restores restoredCell to its disk as of now.
func (tenant *tenant) copyDisk(restoredCell int) (restore func()) {
	t, server := tenant.t, tenant.Cells[restoredCell-1].GetPrimary().Name
	directory, backup := tenant.GetDataDirectory(server), filepath.Join(t.TempDir(), "backup")
	copyDirectory := func(source, destination string) {
		require.NoError(t, tenant.Cells[restoredCell-1].Crash(t.Context()))
		require.NoError(t, os.RemoveAll(destination))
		output, err := exec.CommandContext(t.Context(), "cp", "-a", source, destination).CombinedOutput()
		require.NoError(t, err, "%s", output)
		tenant.StartAll()
	}
	copyDirectory(directory, backup)
	return func() { copyDirectory(backup, directory) }
}

func (tenant *tenant) waitForDurableRound(ownerCell, copyCell int) {
	tenant.waitForRound(ownerCell, copyCell)
	tenant.waitForRound(ownerCell, copyCell) // It starts after the first one was recorded.
}

// restoreAfterWrites copies the disk of restoredCell, replicates ten new rows from ownerCell to copyCell, and restores that disk.
func (tenant *tenant) restoreAfterWrites(restoredCell, ownerCell, copyCell int) {
	// Otherwise the backup could lack the verification, which would be repeated without any check.
	tenant.waitForDurableRound(ownerCell, copyCell)
	restore := tenant.copyDisk(restoredCell)
	tenant.insertNotes(ownerCell)
	tenant.waitForDurableRound(ownerCell, copyCell)
	restore()
}

func TestLedgerStopsSourceRestoredBeforeARoundIsRecorded(t *testing.T) {
	t.Parallel()
	moved := newFixture(t).createTenant(t)
	expected, actual := moved.flipWithDefect(checkpointDefect{inject: func(tenant *tenant) {
		restore := tenant.copyDisk(sourceCell)
		tenant.ArmFailpoint(moverName, "round/after-apply", "kill")
		tenant.insertNotes(sourceCell)
		tenant.WaitForExit(moverName)
		require.Equal(t, tenant.listRows(sourceCell), tenant.listRows(targetCell))
		restore()
	}})
	require.Len(t, actual, len(expected))
	require.Equal(t, expected, actual)
	require.Contains(t, moved.ReadLog(moverName), "whose marker the source has lost")
}

func TestLedgerStopsRestoredDisk(t *testing.T) {
	t.Parallel()
	const targetIsBehind = "and the source has released round"
	runCheckpointDefects(t, []checkpointDefect{
		{name: "target", expectedLog: targetIsBehind, inject: func(tenant *tenant) { tenant.restoreAfterWrites(targetCell, sourceCell, targetCell) }},
		{name: "source", expectedLog: "whose marker the source has lost", inject: func(tenant *tenant) { tenant.restoreAfterWrites(sourceCell, sourceCell, targetCell) }},
		{name: "old owner", expectedLog: targetIsBehind, isAfterFlip: true, inject: func(tenant *tenant) { tenant.restoreAfterWrites(sourceCell, targetCell, sourceCell) }},
	})
}
