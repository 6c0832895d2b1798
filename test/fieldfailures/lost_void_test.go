package fieldfailures

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// A disk copy from between the drain and the void is on the drain's timeline, and has no record of the void.
func TestTargetThatLostAVoidToAnOldDiskIsNotActivated(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{}, testcluster.WithArguments(local.RoleController, "--cutover-timeout", "5s"))
	f.startReadyMove()
	f.ArmFailpoint(moverName, "cutover/after-commit", "kill")
	f.requestCutover()
	f.WaitForExit(moverName)
	f.Kill("controller-1")

	group := f.Cells[target-1]
	dataDirectory, backupDirectory := f.GetDataDirectory(group.GetPrimary().Name), filepath.Join(f.Directory, "disk-copy")
	f.Suspend(group.GetPrimary().Name)
	f.WaitForSuspension(group.GetPrimary().Name)
	output, err := exec.Command("cp", "-a", dataDirectory, backupDirectory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	f.Resume(group.GetPrimary().Name)

	sourceConn := pgtest.Connect(t, f.GetAdminDSN(source))
	sealed, err := fence.GetStatus(t.Context(), sourceConn, f.tenant)
	require.NoError(t, err)
	require.NoError(t, fence.VoidAttempt(t.Context(), pgtest.Connect(t, f.GetAdminDSN(target)), f.tenant, sealed.Epoch, sealed.Attempt, "cell-1"))
	require.NoError(t, fence.Unseal(t.Context(), sourceConn, f.tenant, sealed.Epoch, sealed.Attempt))
	f.execSQL(source, incrementSQL)

	require.NoError(t, group.Crash(t.Context()))
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.Rename(backupDirectory, dataDirectory))
	// Only the source has a trace of the void, and it does not answer.
	require.NoError(t, f.Cells[source-1].Crash(t.Context()))
	require.NoError(t, group.Start(t.Context()))
	f.Restart("controller-1")
	f.waitForMove(func(move *cellshiftv1.Move) bool {
		require.NotEqual(t, cellshiftv1.Phase_PHASE_MOVED, move.GetPhase(), "the target was activated without the source's last write")
		return f.GetRoute(f.tenant).GetCell() == "cell-1"
	})
	f.StartAll()
	move := f.waitForCutover()
	f.requireRows(target, firstCounter, "(1)")
	require.True(t, slices.ContainsFunc(move.GetAttempts(), (*cellshiftv1.CutoverAttempt).GetRolledBack))
}
