package fieldfailures

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// A disk copy from between the drain and the void is on the drain's timeline, and has no record of the void.
func TestTargetThatLostAVoidToAnOldDiskIsNotActivated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithArguments(local.RoleController, "--cutover-timeout", "5s"))
	f.killMoverAndControllerAfterCommit()
	restore := f.copyDisk(target)
	f.recordAbortAndWrite()
	// Only the source has a trace of the void, and it does not answer.
	require.NoError(t, f.Cells[source-1].Crash(t.Context()))
	restore()
	f.requireRollbackAndLaterCutover()
}

// A snapshot of a running machine keeps the timeline and the start time. The test undoes the void instead.
func TestTargetThatLostAVoidWithItsMemoryIsNotActivated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithArguments(local.RoleController, "--cutover-timeout", "5s"))
	f.killMoverAndControllerAfterCommit()
	f.recordAbortAndWrite()
	pgtest.Exec(t, f.GetAdminDSN(target), "UPDATE cellshift.lease SET voided_attempt = NULL")
	f.requireRollbackAndLaterCutover()
}

func (f *fixture) killMoverAndControllerAfterCommit() {
	f.startReadyMove()
	f.ArmFailpoint(moverName, "cutover/after-commit", "kill")
	f.requestCutover()
	f.WaitForExit(moverName)
	f.Kill("controller-1")
}

func (f *fixture) recordAbortAndWrite() {
	sourceConn := pgtest.Connect(f.t, f.GetAdminDSN(source))
	sealed, err := fence.GetStatus(f.t.Context(), sourceConn, f.tenant)
	require.NoError(f.t, err)
	require.NoError(f.t, fence.RecordAbort(f.t.Context(), pgtest.Connect(f.t, f.GetAdminDSN(target)), f.tenant, sealed.Epoch, sealed.Attempt, "cell-1"))
	require.NoError(f.t, fence.Unseal(f.t.Context(), sourceConn, f.tenant, sealed.Epoch, sealed.Attempt))
	f.execSQL(source, incrementSQL)
}

func (f *fixture) requireRollbackAndLaterCutover() {
	f.Restart("controller-1")
	f.waitForMove(func(move *cellshiftv1.Move) bool {
		require.NotEqual(f.t, cellshiftv1.Phase_PHASE_MOVED, move.GetPhase(), "the target was activated without the source's last write")
		return f.GetRoute(f.tenant).GetCell() == "cell-1"
	})
	f.StartAll()
	move := f.waitForCutover()
	f.requireRows(target, firstCounter, "(1)")
	require.True(f.t, slices.ContainsFunc(move.GetAttempts(), (*cellshiftv1.CutoverAttempt).GetRolledBack))
}
