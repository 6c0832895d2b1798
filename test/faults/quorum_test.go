//go:build linux

package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

// suspendMoverAt requests the cutover of a new move, and returns when its mover is suspended at point.
func (e *environment) suspendMoverAt(point failpoint.Name) (mover string, epoch int64) {
	epoch = e.prepareMove(nil)
	mover = e.GetMove(e.tenant).GetMover()
	if point == "cutover/after-source-seal" {
		e.ArmFailpoint(mover, "cutover/before-drain-record", "sleep=2s") // The concurrent step must not come first.
	}
	e.ArmFailpoint(mover, point, "stop")
	e.requestChange(e.API.Operator.CutoverMove)
	require.NoError(e.t, e.waitForSuspension(mover), "failpoint %s", point)
	return mover, epoch
}

// waitForRoutedCommit returns when the controllers have published the route of epoch.
func (e *environment) waitForRoutedCommit(epoch int64) {
	e.waitUntilTrue("the commit is published", func() bool {
		e.routeMutex.Lock()
		defer e.routeMutex.Unlock()
		return e.epoch >= epoch
	})
}

func countRollbacks(move *cellshiftv1.Move) int {
	return len(slices.DeleteFunc(slices.Clone(move.GetAttempts()), func(attempt *cellshiftv1.CutoverAttempt) bool { return !attempt.GetRolledBack() }))
}

// The controllers stay down until the clients are served, so only the mover or the surviving controller can end the pause.
func TestTenantIsServedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{})
	clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, selectSize(100, peakWriteRate))
	controllers := e.listNames(local.RoleController)
	var trials []*trial
	for _, scenario := range []struct {
		label string
		point failpoint.Name
		// inject runs while the mover is suspended at point.
		inject func(mover string)
	}{
		{"the mover voids", "cutover/after-seal", func(mover string) { forEach(controllers, e.Kill); e.Resume(mover) }},
		{"a controller voids", "cutover/after-seal", func(mover string) { forEach(controllers[1:], e.Kill); e.Kill(mover) }},
		{"a controller voids an attempt without a drain record", "cutover/after-source-seal", func(mover string) { forEach(controllers[1:], e.Kill); e.Kill(mover) }},
		{"a controller activates", "cutover/after-commit", func(mover string) { forEach(controllers[1:], e.Kill); e.Kill(mover) }},
		{"the mover dies after its void", "cutover/after-seal", func(mover string) {
			e.ArmFailpoint(controllers[0], "controller/before-void", "sleep=200ms")
			forEach(controllers[1:], e.Kill)
			e.Resume(mover)
			e.ArmFailpoint(mover, "cutover/after-void", "kill")
		}},
		{"a controller dies after its void", "cutover/after-seal", func(mover string) {
			e.ArmFailpoint(controllers[0], "controller/after-void", "kill")
			forEach(controllers[1:], e.Kill)
			time.Sleep(400 * time.Millisecond)
			e.Resume(mover)
		}},
	} {
		mover, epoch := e.suspendMoverAt(scenario.point)
		result := &trial{label: scenario.label, start: e.traffic.Log.GetTime()}
		scenario.inject(mover)
		e.waitForService(clients)
		result.end, trials = e.traffic.Log.GetTime(), append(trials, result)
		// A failpoint that has not triggered would end a later trial's process.
		forEach([]string{mover, controllers[0]}, e.Kill)
		e.StartAll()
		e.waitForCutover(epoch)
		e.waitForService(clients)
	}
	e.checkModel()
	e.measureTrials(trials, clients.Index)
	t.Log(formatTrials(trials))
	for _, trial := range trials {
		if checksTimeLimits() {
			assert.LessOrEqual(t, trial.maxGap, maxWriteGap, "longest time without a write when %s", trial.label)
		}
	}
}

// The only controller stops after it has stored and published the commit, so the mover voids a committed attempt.
func TestVoidedCommitIsRolledBack(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{
		// The recovery must not activate the target before the test has suspended the controller.
		testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleController, "--cutover-timeout", "3s"),
	}})
	const controller = "controller-1"
	clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, 100)
	for _, point := range []failpoint.Name{"controller/before-rollback", "controller/after-rollback", "controller/after-recovery-apply"} {
		source := e.getOwner()
		mover, epoch := e.suspendMoverAt("cutover/after-seal")
		e.ArmFailpoint(controller, "controller/after-decide", "sleep=1m")
		e.Resume(mover)
		e.waitForRoutedCommit(epoch)
		e.ArmFailpoint(controller, point, "kill")
		e.Suspend(controller)
		// The router has the target as its route, and cannot learn another from the authority.
		e.waitForService(clients)
		require.True(t, e.isOwnedBy(source))
		e.requireWritesRefused(getOtherCell(source))

		e.Resume(controller)
		e.WaitForExit(controller)
		e.waitForService(clients)
		e.StartAll()
		require.Equal(t, 1, countRollbacks(e.waitForCutover(epoch)), "failpoint %s", point)
		e.waitForService(clients)
	}
	e.checkModel()
}

// The promoted standby cannot know whether its old primary has voided the attempt.
func TestCommitIsRolledBackAfterAFailoverOfTheTarget(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, environmentOptions{cluster: []testcluster.Option{testcluster.WithStandby(false)}})
	clients := e.startClients(e.dataset.MovingTenants, workload.AccessRouter, 100)
	controllers := e.listNames(local.RoleController)
	for _, controller := range controllers {
		e.ArmFailpoint(controller, "controller/before-recovery-decide", "stop")
	}
	mover, epoch := e.suspendMoverAt("cutover/after-commit")
	e.FailOver(2)
	for _, controller := range controllers {
		require.NoError(t, e.waitForSuspension(controller))
	}
	forEach(append(controllers, mover), e.Resume)
	require.Equal(t, 1, countRollbacks(e.waitForCutover(epoch)))
	e.waitForService(clients)
	e.checkModel()
}
