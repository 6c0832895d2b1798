//go:build linux

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveBackDoesNotWaitForTheRowLocksOfASuspendedMover(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{})
	clients := e.startTraffic(100)
	epoch := e.prepareMove(nil)
	mover := e.GetMove(e.tenant).GetMover()
	// The mover deletes the import's records on the new owner after the cutover.
	e.ArmFailpoint(mover, "records/before-commit-exporting", "stop")
	e.requestChange(e.API.Operator.CutoverMove)
	require.NoError(t, e.waitForSuspension(mover))
	e.waitForCutover(epoch)
	e.completeMove()
	e.Resume(mover)
	e.waitForService(clients)
	e.checkModel()
}
