//go:build linux

package faults

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

// snapshotCopyCell copies the disk of the cell that does not own the tenant, and returns a function that
// restores it. The restore would lose the writes of that cell's neighbours, so they send none in between.
func (e *environment) snapshotCopyCell() (restore func()) {
	cellNumber := getOtherCell(e.getOwner())
	group, neighbours := e.Cells[cellNumber-1], e.neighbourClients[cellNumber-1]
	primary := group.GetPrimary().Name
	resumeNeighbours := neighbours.Pause()
	backup := e.getBackupDirectory(primary)
	require.NoError(e.t, os.RemoveAll(backup))
	// The copy of a suspended server is what a snapshot of its volume would hold.
	e.Suspend(primary)
	e.WaitForSuspension(primary)
	output, err := exec.Command("cp", "-a", e.GetDataDirectory(primary), backup).CombinedOutput()
	e.Resume(primary)
	require.NoError(e.t, err, "%s", output)

	return func() {
		endOutage := e.beginOutage(cellNumber)
		require.NoError(e.t, group.Crash(e.t.Context()))
		forEach(e.listServerNames(cellNumber), e.eraseDisk)
		e.restoreBackup(primary)
		require.NoError(e.t, os.RemoveAll(backup))
		e.StartAll()
		resumeNeighbours()
		endOutage()
	}
}

// waitForCopiedWrites returns when the cell that does not own the tenant has rows that clients have inserted since the call.
func (e *environment) waitForCopiedWrites(clients *workload.Group) {
	const lastNumberSQL = "SELECT max(number) FROM notes WHERE organization_id = $1"
	owner := e.getOwner()
	e.waitForService(clients)
	lastNumber := e.queryTenantValue(owner, lastNumberSQL)
	e.waitUntilTrue("the copy receives new rows", func() bool { return e.queryTenantValue(getOtherCell(owner), lastNumberSQL) > lastNumber })
}

func TestCopyThatIsRestoredFromAnOldDiskLosesNoWrite(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{testcluster.WithSingleNodes()}})
	clients := e.startTraffic(100)
	epoch := e.prepareMove(nil)
	// The first restore hits a move's target, and the second a reverse job's.
	for _, cutOver := range []func(){
		func() { e.requestChange(e.API.Operator.CutoverMove) },
		func() { e.requestChange(e.API.Operator.RevertMove) },
	} {
		restore := e.snapshotCopyCell()
		e.waitForCopiedWrites(clients)
		restore()
		cutOver()
		e.waitForCutover(epoch)
		epoch = e.GetRoute(e.tenant).GetEpoch() + 1
	}
	e.checkModel()
}
