package promises

import (
	"context"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

var (
	seed       = flag.Uint64("seed", 1, "selects the failpoints and the order of the faults")
	cycleCount = flag.Int("cycles", 1, "how often each test moves, reverts, purges and aborts")
)

// maxWait is the longest that a write may wait for a cutover.
const maxWait = 5 * time.Second

// faultDuration exceeds the times after which the controllers take over an attempt and a mover's jobs.
const faultDuration = 2500 * time.Millisecond

var (
	moverNames     = []string{"mover-1", "mover-2"}
	cutoverPoints  = []failpoint.Name{"cutover/after-prepare", "cutover/after-freeze", "cutover/after-drain", "cutover/after-seal", "cutover/after-commit", "cutover/after-activate"}
	copyPoints     = []failpoint.Name{"start/after-export", "copy/after-chunk", "verify/after-chunk"}
	deletionPoints = []failpoint.Name{"cleanup/before-delete", "cleanup/after-delete", "cleanup/before-end-import"}
)

// fault runs while mover is suspended at a failpoint. It resumes or kills the mover; killed processes are restarted afterwards.
type fault struct {
	name   string
	inject func(e *environment, mover string)
}

var controlPlaneFaults = []fault{
	{"kill the mover", func(e *environment, mover string) {
		e.Kill(mover)
		time.Sleep(faultDuration)
	}},
	{"suspend the mover", func(e *environment, mover string) {
		time.Sleep(faultDuration)
		e.Resume(mover)
	}},
	{"kill the leader and the mover", func(e *environment, mover string) {
		e.Kill(e.GetLeader())
		e.Kill(mover)
		time.Sleep(faultDuration)
	}},
	{"suspend the leader", func(e *environment, mover string) { e.suspendNodes(mover, e.GetLeader()) }},
	{"lose the quorum", func(e *environment, mover string) { e.suspendNodes(mover, "controller-1", "controller-2") }},
}

var dataPlaneFaults = []fault{
	{"kill a router", func(e *environment, mover string) {
		e.Resume(mover)
		e.Kill("router-1")
	}},
	{"suspend a router", func(e *environment, mover string) { e.suspendNodes(mover, "router-2") }},
	{"fail over cell 1", func(e *environment, mover string) { e.failOverCell(mover, 1) }},
	{"fail over cell 2", func(e *environment, mover string) { e.failOverCell(mover, 2) }},
	{"crash a cell", func(e *environment, mover string) {
		require.NoError(e.t, e.Cells[0].Crash(e.t.Context()))
		e.Resume(mover)
	}},
}

func (e *environment) suspendNodes(mover string, names ...string) {
	for _, name := range names {
		e.Suspend(name)
	}
	e.Resume(mover)
	time.Sleep(faultDuration)
	for _, name := range names {
		e.Resume(name)
	}
}

func (e *environment) failOverCell(mover string, cellNumber int) {
	_, err := e.Cells[cellNumber-1].Promote(e.t.Context())
	require.NoError(e.t, err)
	e.Resume(mover)
	require.NoError(e.t, e.Cells[cellNumber-1].Reattach(e.t.Context()))
}

// suspendMoverAt runs start, and returns the first mover that reaches point. Any other mover keeps running.
func (e *environment) suspendMoverAt(point failpoint.Name, start func()) (suspended string) {
	previousCounts := map[string]int{}
	for _, name := range moverNames {
		previousCounts[name] = e.CountFailpointTriggers(name, point)
		e.ArmFailpoint(name, point, "stop")
	}
	start()
	e.WaitUntil(func(context.Context) error {
		for _, suspended = range moverNames {
			if e.CountFailpointTriggers(suspended, point) > previousCounts[suspended] {
				return nil
			}
		}
		return errors.New("no mover has reached " + string(point))
	})
	// The other mover can stop at the failpoint before it has handled the request to disarm it.
	other := moverNames[1-slices.Index(moverNames, suspended)]
	isDisarmed, isResumed := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isResumed)
		for {
			select {
			case <-isDisarmed:
				return
			case <-time.After(10 * time.Millisecond):
				_ = e.GetProcess(other).SignalTree(syscall.SIGCONT) // DisarmFailpoint fails if the process has ended.
			}
		}
	}()
	defer func() {
		close(isDisarmed)
		<-isResumed
	}()
	e.DisarmFailpoint(other, point)
	e.WaitForSuspension(suspended)
	return suspended
}

// runCycles moves, reverts, purges and aborts three tenants at once, with a fault in each operation.
func (e *environment) runCycles(faults []fault, causesOutages bool) {
	random := rand.New(rand.NewPCG(*seed, 0))
	operator := e.API.Operator
	for range *cycleCount {
		order := random.Perm(len(faults))
		for index, step := range []struct {
			name   string
			points []failpoint.Name
			start  func()
			phase  cellshiftv1.Phase
		}{
			{"copy", copyPoints, func() { e.startMoves(cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL) }, cellshiftv1.Phase_PHASE_READY},
			{"abort", deletionPoints, func() { e.requestForMoves(operator.AbortMove) }, cellshiftv1.Phase_PHASE_ABORTED},
			{"move", cutoverPoints, func() { e.startMoves(cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO) }, cellshiftv1.Phase_PHASE_MOVED},
			{"revert", cutoverPoints, func() { e.requestForMoves(operator.RevertMove) }, cellshiftv1.Phase_PHASE_MOVED},
			{"move again", cutoverPoints, func() { e.startMoves(cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO) }, cellshiftv1.Phase_PHASE_MOVED},
			{"revert again", cutoverPoints, func() { e.requestForMoves(operator.RevertMove) }, cellshiftv1.Phase_PHASE_MOVED},
			{"final move", cutoverPoints, func() { e.startMoves(cellshiftv1.CutoverMode_CUTOVER_MODE_AUTO) }, cellshiftv1.Phase_PHASE_MOVED},
			{"purge", deletionPoints, func() { e.requestForMoves(operator.PurgeMove) }, cellshiftv1.Phase_PHASE_DONE},
		} {
			selected, point := faults[order[index%len(faults)]], step.points[random.IntN(len(step.points))]
			e.t.Logf("%s: %s at %s", step.name, selected.name, point)
			mover := e.suspendMoverAt(point, step.start)
			faultTime := time.Now()
			selected.inject(e, mover)
			// The other mover can stop after it was disarmed, if it had already entered the
			// failpoint. StartAll waits for every mover to be ready, so SIGCONT comes first.
			for _, name := range moverNames {
				require.NoError(e.t, e.GetProcess(name).Signal(syscall.SIGCONT))
			}
			e.StartAll()
			if causesOutages {
				e.recordOutage(faultTime)
			}
			e.waitForMoves(step.phase)
			if step.phase == cellshiftv1.Phase_PHASE_ABORTED || step.phase == cellshiftv1.Phase_PHASE_DONE {
				e.requireNoCopies()
			}
		}
	}
}

func (h history) hasStandbyRead() bool {
	return slices.ContainsFunc(h.requests, func(sent request) bool { return sent.isFromStandby })
}

func TestPromisesHoldWhileMoversAndControllersFail(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, testcluster.WithStandby(false), testcluster.WithSetting("recovery_min_apply_delay", "20ms"))
	e.startLoad()
	e.runCycles(controlPlaneFaults, false)
	require.True(t, e.checkHistory().hasStandbyRead())
}

func TestPromisesHoldWhileRoutersAndCellsFail(t *testing.T) {
	t.Parallel()
	e := newEnvironment(t, testcluster.WithStandby(true))
	e.startLoad()
	e.runCycles(dataPlaneFaults, true)
	require.True(t, e.checkHistory().hasStandbyRead())
}

func TestWriteIsRefusedWhileACutoverCannotBeDecided(t *testing.T) {
	t.Parallel()
	checkWriteInAbandonedAttempt(t, true)
}

func TestWriteIsRefusedOrAppliedWhileOnlyARouterCanEndTheAttempt(t *testing.T) {
	t.Parallel()
	checkWriteInAbandonedAttempt(t, false)
}

// checkWriteInAbandonedAttempt suspends the mover and the controller after the seal. Unless the target is suspended too, the router can void the attempt there.
func checkWriteInAbandonedAttempt(t *testing.T, suspendsTarget bool) {
	expectedWait := 2 * maxWait // This allows for a loaded machine.
	if *testcluster.ChecksTimeLimits {
		expectedWait = maxWait
	}
	e := newEnvironment(t, testcluster.WithSingleNodes())
	writer, neighbour := pgtest.Connect(t, e.GetTenantDSN(1, "1")), pgtest.Connect(t, e.GetTenantDSN(1, "4"))
	e.ArmFailpoint("mover-1", "cutover/after-seal", "stop")
	e.ArmFailpoint("controller-1", "controller/before-recovery-decide", "stop")
	e.MustRun("move", "start", "1", "--to", "cell-2")
	e.WaitForFailpoint("cutover/after-seal")
	e.WaitForFailpoint("controller/before-recovery-decide")
	if suspendsTarget {
		e.Suspend("cell-2")
	}

	startTime := time.Now()
	_, err := writer.Exec(t.Context(), writeSQL, 100, 1)
	waitDuration := time.Since(startTime)
	t.Logf("result after %s: %v", waitDuration, err)
	expectedValue := 2
	if err != nil || suspendsTarget {
		require.ErrorContains(t, err, "SQLSTATE 40001")
		expectedValue = 1
	}
	require.Less(t, waitDuration, expectedWait)
	_, err = neighbour.Exec(t.Context(), writeSQL, 400, 2)
	require.NoError(t, err)

	if suspendsTarget {
		e.Resume("cell-2")
	}
	e.Resume("controller-1")
	e.Resume("mover-1")
	e.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
	var value int
	require.NoError(t, writer.QueryRow(t.Context(), writeSQL, 100, 3).Scan(&value))
	require.Equal(t, expectedValue, value, "the write was applied only if it succeeded")
}
