//go:build linux

package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	// triggerAction holds a node at a failpoint while the test injects the fault.
	triggerAction       = "sleep=200ms"
	triggerPollInterval = 10 * time.Millisecond
	maxTriggerDelay     = 1500 * time.Millisecond
	maxFaultDuration    = 6 * time.Second
	idleDuration        = 1500 * time.Millisecond
	// longFaultDuration exceeds the timeouts after which the roles abandon a silent connection.
	longFaultDuration = 12 * time.Second
)

// operation is the operator's request that a step's faults interrupt.
type operation string

const (
	operationMove                operation = "move onto the retained copy"
	operationMoveAfterPurge      operation = "move onto an empty target"
	operationCutover             operation = "cutover, some time after the faults"
	operationCutoverAfterRestore operation = "cutover after the target was restored from an old disk"
	operationRevertAfterRestore  operation = "revert after the old copy was restored from an old disk"
	operationMoveAfterContention operation = "move after one in which a shared row was contended"
	operationRevert              operation = "revert"
	operationAbort               operation = "abort"
	operationPurge               operation = "purge"
)

// listOperations returns the operations that the flag -operations selects. Repeating one weights it.
func listOperations() []operation {
	return slices.DeleteFunc([]operation{
		operationMove, operationMove, operationMoveAfterPurge, operationMoveAfterPurge, operationMoveAfterPurge,
		operationRevert, operationRevert, operationAbort, operationPurge,
		operationCutover, operationCutover, operationCutoverAfterRestore, operationRevertAfterRestore, operationMoveAfterContention,
	}, func(candidate operation) bool { return !strings.Contains(string(candidate), *operationFilter) })
}

// step is one operation with its faults. Every step ends with a committed cutover.
type step struct {
	operation operation
	faults    []fault
	// The faults begin at point or, if that is empty, after delay.
	point           failpoint.Name
	delay, duration time.Duration
	seed            uint64
}

func (s step) String() string {
	var names []string
	for _, fault := range s.faults {
		names = append(names, fault.String())
	}
	trigger := "at " + string(s.point)
	if s.point == "" {
		trigger = "after " + s.delay.String()
	}
	return fmt.Sprintf("%s; %s, for %s: %s", s.operation, trigger, s.duration, strings.Join(names, " + "))
}

func (f fault) String() string { return string(f.component) + ": " + f.name }

// drawStep depends only on random, so a seed gives the same schedule on every run.
func drawStep(random *rand.Rand, faults []fault) step {
	drawn := step{
		operation: chooseElement(random, listOperations()),
		delay:     time.Duration(random.Int64N(int64(maxTriggerDelay))).Round(time.Millisecond),
		duration:  time.Duration(random.Int64N(int64(maxFaultDuration))).Round(time.Millisecond),
		seed:      random.Uint64(),
		faults:    []fault{chooseElement(random, faults)},
	}
	if random.IntN(10) == 0 {
		drawn.duration += longFaultDuration
	}
	if random.IntN(5) > 0 {
		drawn.point = chooseElement(random, listFailpoints(drawn.operation))
	}
	first, second := drawn.faults[0], chooseElement(random, faults)
	if random.IntN(2) == 0 && second.component != first.component && !first.outlastsMove && !second.outlastsMove {
		drawn.faults = append(drawn.faults, second)
	}
	return drawn
}

func TestRandomFaultsKeepThePromises(t *testing.T) {
	t.Parallel()
	clusters, cutovers := selectSize(2, *clusterCount), selectSize(12, *cutoverCount)
	require.NotEmpty(t, listOperations(), "-operations matches no operation")
	report := &counters{}
	t.Cleanup(func() { t.Logf("seed %d:%s", *seed, report) })
	for index := range clusters {
		t.Run(fmt.Sprintf("cluster-%d", index), func(t *testing.T) {
			t.Parallel()
			// A single mover gets its own job back after each lost lease.
			moverCount := 2 - index%2
			runRandomSteps(t, rand.New(rand.NewPCG(*seed, uint64(index))), moverCount, (cutovers+clusters-1)/clusters, report)
		})
	}
}

// randomRun is the state of one cluster's steps.
type randomRun struct {
	*environment
	clock   *cellClock
	clients *workload.Group
	report  *counters
	delays  delayInjector
}

func runRandomSteps(t *testing.T, random *rand.Rand, moverCount, stepCount int, report *counters) {
	faults := listFaults(moverCount)
	require.NotEmpty(t, faults, "-faults matches no fault for a cluster with %d movers", moverCount)
	run := &randomRun{clock: newCellClock(t), report: report}
	// An asynchronous failover loses acknowledged writes with or without a move.
	options := []testcluster.Option{testcluster.WithStandby(true), func(options *local.Options) { options.Movers = moverCount }}
	if run.clock != nil {
		options = append(options, run.clock.configureCluster)
	}
	run.environment = newEnvironment(t, environmentOptions{hasProxies: true, cluster: options})
	run.prepareDisks()
	run.clients = run.startTraffic(selectSize(60.0, 200.0))
	run.startDelays(random)
	run.completeMove()
	for index := range stepCount {
		drawn := drawStep(random, faults)
		t.Logf("%s step %d: %s", time.Now().UTC().Format("15:04:05.000"), index, drawn)
		run.runStep(drawn)
	}
	result := run.checkModel()
	report.add("history: operations checked", result.OperationCount)
	report.add("history: rows checked", result.RowCount)
	report.add("history: gaps checked only by count", result.UnresolvedGapCount)
	report.add("history: neighbours' errors during an outage", result.ExplainedErrorCount)
	for _, name := range run.listNames(local.RoleMover) {
		report.add("verifications that the ledger voided", int64(strings.Count(run.ReadLog(name), "verification is void")))
	}
	report.add("cutovers committed in all", run.epoch-1)
}

func (r *randomRun) runStep(drawn step) {
	start, finalPhase := r.prepareOperation(drawn)
	state := injection{environment: r.environment, random: rand.New(rand.NewPCG(drawn.seed, 0)), clock: r.clock, delays: &r.delays, source: r.getOwner()}
	state.lifetime, state.endLifetime = context.WithCancel(r.t.Context())
	state.target = getOtherCell(state.source)
	state.leader = r.GetLeader()
	epoch := r.GetRoute(r.tenant).GetEpoch() + 1
	waitForOperation := func() {
		if drawn.operation == operationCutover {
			// Whatever the faults have left behind has time to act before the final round.
			time.Sleep(maxFaultDuration - min(drawn.duration, maxFaultDuration) + drawn.delay)
			r.interruptTenantTraffic()
			r.requestChange(r.API.Operator.CutoverMove)
		}
		if finalPhase == cellshiftv1.Phase_PHASE_MOVED {
			r.waitForCutover(epoch)
		} else {
			r.WaitForPhase(r.tenant, finalPhase)
		}
	}

	state.mover = r.startUntilTrigger(start, drawn, finalPhase)
	var outages []int
	for _, fault := range drawn.faults {
		if fault.listOutages != nil {
			outages = append(outages, fault.listOutages(state)...)
		}
	}
	endOutage := r.beginOutage(outages...)
	for _, fault := range drawn.faults {
		if fault.needsMount && !canMount() || fault.needsClock && r.clock == nil {
			r.report.add("unavailable on this machine: "+fault.String(), 1)
			continue
		}
		fault.inject(state)
		r.report.add("fault: "+fault.String(), 1)
	}
	if drawn.faults[0].outlastsMove {
		waitForOperation()
		r.completeMove()
		state.healFaults()
		endOutage()
		// Give the stale process time to do damage while no other move runs.
		time.Sleep(drawn.duration / 2)
	} else {
		time.Sleep(drawn.duration)
		state.healFaults()
		endOutage()
		waitForOperation()
		if finalPhase != cellshiftv1.Phase_PHASE_MOVED {
			r.completeMove()
		}
	}
	r.waitForService(r.clients)
	r.requireNoFailedAudit()
	r.report.add("operation: "+string(drawn.operation), 1)
	r.report.add("steps, each with faults and a cutover", 1)
}

// interruptTenantTraffic leaves the tenant idle for a moment. A mover releases some state only then.
func (r *randomRun) interruptTenantTraffic() {
	resumeRouterClients, resumeDirectClients := r.clients.Pause(), r.directClients.Pause()
	time.Sleep(idleDuration)
	resumeRouterClients()
	resumeDirectClients()
	r.waitForService(r.clients)
}

// prepareOperation establishes the operation's precondition, starting from a finished move.
func (r *randomRun) prepareOperation(drawn step) (start func(), finalPhase cellshiftv1.Phase) {
	operator := r.API.Operator
	switch drawn.operation {
	case operationMoveAfterPurge:
		r.requestChange(operator.PurgeMove)
		r.WaitForPhase(r.tenant, cellshiftv1.Phase_PHASE_DONE)
	case operationMoveAfterContention:
		moment := contentionTimes[drawn.seed%uint64(len(contentionTimes))]
		hasMoved := r.runContendedMove(moment, drawn.delay/4)
		r.report.add(fmt.Sprintf("shared row contended %s, tenant moved: %t", moment, hasMoved), 1)
	case operationCutover:
		r.prepareMove(nil)
		return func() {}, cellshiftv1.Phase_PHASE_MOVED
	case operationCutoverAfterRestore:
		// The disk is from before the move, or from its phase ready.
		var restore func()
		if drawn.seed%2 == 0 {
			restore = r.snapshotCopyCell()
		}
		r.prepareMove(nil)
		if restore == nil {
			restore = r.snapshotCopyCell()
		}
		r.waitForCopiedWrites(r.clients)
		restore()
		return func() { r.requestChange(operator.CutoverMove) }, cellshiftv1.Phase_PHASE_MOVED
	case operationRevertAfterRestore:
		restore := r.snapshotCopyCell()
		r.waitForCopiedWrites(r.clients)
		restore()
		fallthrough
	case operationRevert:
		return func() { r.requestChange(operator.RevertMove) }, cellshiftv1.Phase_PHASE_MOVED
	case operationAbort:
		r.requestChange(operator.PurgeMove)
		r.WaitForPhase(r.tenant, cellshiftv1.Phase_PHASE_DONE)
		r.prepareMove(nil)
		return func() { r.requestChange(operator.AbortMove) }, cellshiftv1.Phase_PHASE_ABORTED
	case operationPurge:
		return func() { r.requestChange(operator.PurgeMove) }, cellshiftv1.Phase_PHASE_DONE
	}
	return func() { r.startMove(nil) }, cellshiftv1.Phase_PHASE_MOVED
}

// startUntilTrigger starts the operation, and returns when its faults are due or it has
// ended. The result is the mover that works on it.
func (r *randomRun) startUntilTrigger(start func(), drawn step, finalPhase cellshiftv1.Phase) string {
	movers := r.listNames(local.RoleMover)
	var armed []string
	if drawn.point != "" {
		armed = slices.Concat(movers, r.listNames(local.RoleController))
	}
	r.delays.reservePoint(drawn.point)
	defer r.delays.reservePoint("")
	forEach(armed, func(name string) { r.ArmFailpoint(name, drawn.point, triggerAction) })
	defer forEach(armed, func(name string) { r.DisarmFailpoint(name, drawn.point) })
	start()

	mover, startTime := movers[0], time.Now()
	for ; time.Since(startTime) < testcluster.Timeout; time.Sleep(triggerPollInterval) {
		for _, name := range armed {
			if !r.hasTriggered(name, drawn.point) {
				continue
			}
			r.report.add("trigger: "+string(drawn.point), 1)
			if slices.Contains(movers, name) {
				return name
			}
			return mover
		}
		move := r.GetMove(r.tenant)
		if move.GetMover() != "" {
			mover = move.GetMover()
		}
		if move.GetPhase() == finalPhase || move.GetPhase() == cellshiftv1.Phase_PHASE_FAILED {
			r.report.add("trigger: the end of the operation", 1)
			break
		}
		if drawn.point == "" && time.Since(startTime) >= drawn.delay {
			r.report.add("trigger: a random delay", 1)
			break
		}
	}
	return mover
}

// hasTriggered reports whether a node has reached a failpoint since it was armed.
func (e *environment) hasTriggered(name string, point failpoint.Name) bool {
	return slices.ContainsFunc(e.ListFailpoints(name), func(status failpoint.Status) bool {
		return status.Name == point && status.Action == ""
	})
}
