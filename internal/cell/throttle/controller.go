package throttle

import (
	"math"
	"time"

	"github.com/cellshift/cellshift/internal/util/latency"
)

// A budget is a number of busy streams, about one core each. journal/steady-throttle.md has the measurements behind these constants.
const (
	// defaultBudget is the steady state on a cell with clients. A rate above it does its harm at the next checkpoint, when feedback is too late.
	defaultBudget = 2
	// maxDeadlineBudget bounds what a deadline can demand.
	maxDeadlineBudget = 4 * defaultBudget
	// initialBudget applies during baselineTime, at the start of the bulk work and again at the first write, which follows the start of the export.
	initialBudget = 1
	baselineTime  = 5 * time.Second
	// minimumBudget lets a move finish even if something else slows the cell.
	minimumBudget = 0.25
	// If a signal is still high at the minimum budget, the cell's own load has changed. The baselines then follow it for minimumBudgetTime,
	// after which the budget starts again at initialBudget.
	minimumBudgetTime = 10 * time.Second

	// changeRate is the relative change of the budget per second. A decrease multiplies it by the pressure, up to maxPressure.
	changeRate  = 0.05
	maxPressure = 3
	// The budget falls above a pressure of 1, and rises below risePressure.
	risePressure = 0.9
	// The circuit breaker multiplies the budget by breakerFactor each time that the tail has been slow for breakerDelay.
	breakerFactor = 0.5
	breakerDelay  = 3 * time.Second

	maxStandbyLag      = 500 * time.Millisecond
	standbyLagDecrease = 0.75
	standbyChangeRate  = 0.25
)

// The classes of requests are those of the routers, and the mover's own commits, which wait for the WAL's flush.
const (
	classProbe = int(latency.ClassCount)
	classCount = classProbe + 1
)

var classNames = [classCount]string{latency.ClassStatement: "statement", latency.ClassCommit: "commit", classProbe: "WAL flush"}

// window is what one period of the control loop has observed.
type window struct {
	duration time.Duration
	requests [classCount]latency.Histogram
	// routerBaseline is the routers' measurement from before the bulk work.
	routerBaseline latency.Requests
	hasClients     bool
	// activeBackends is the mean number of the clients' backends that ran, or waited for a core or for I/O.
	activeBackends float64
	standbyLag     time.Duration
	// resourceRates has the whole server's bytes per second.
	resourceRates [resourceCount]float64
	// maxWALRate is the result of measureMaxWALRate.
	maxWALRate float64
	// chargedBudget is what the bulk work was charged, and hasWrites is true if part of that was for written bytes.
	chargedBudget float64
	hasWrites     bool
	// isSource is true if every job only reads the cell. Its charges for written bytes are those of a copy's scans.
	isSource bool
	// lacksCopy is true if no job has the cell as its target.
	lacksCopy bool
	// requiredBudget is what the jobs' deadlines need.
	requiredBudget float64
	// remainingBytes is what the jobs have yet to copy.
	remainingBytes int64
}

// controller chooses one cell's budget. It is a value with no clock and no I/O.
type controller struct {
	maxBudget float64
	// The budget is the least of clientBudget, standbyBudget and each resource's limit.
	clientBudget, standbyBudget float64

	classes        [classCount]requestSignal
	activeBackends levelSignal
	stalls         stallBreaker
	resources      [resourceCount]resourceSignal
	chargedBudget  float64
	// baselineTimeLeft counts only the time with bulk work.
	baselineTimeLeft time.Duration
	// minimumTimeLeft is the rest of minimumBudgetTime.
	minimumTimeLeft time.Duration
	// routedCommitTimeLeft is positive while the routers report commits.
	routedCommitTimeLeft time.Duration
	hasWritten           bool
}

func newController(maxBudget float64) controller {
	return controller{maxBudget: maxBudget, clientBudget: initialBudget, standbyBudget: maxBudget, baselineTimeLeft: baselineTime, stalls: newStallBreaker()}
}

// limitKind says what has set a budget.
type limitKind int

const (
	limitNone limitKind = iota
	limitSteadyRate
	limitMedian
	limitTail
	limitStalls
	limitActiveBackends
	limitWAL
	limitPageReads
	limitPageWrites
	limitStandby
)

// decision is the result of one window.
type decision struct {
	budget float64
	limit  limitKind
	// class is the class of requests of limitMedian and limitTail.
	class int
}

// computeStep returns the state after observed, and the budget for the next window.
func (state controller) computeStep(observed *window) (controller, decision) {
	if observed.hasWrites && !state.hasWritten {
		// The fence has made the clients' writes slower since the export began, and no budget would undo that.
		state.hasWritten, state.baselineTimeLeft, state.clientBudget = true, baselineTime, initialBudget
	}
	state.updateStandbyBudget(observed)
	next := state.updateClientBudget(observed)
	state.chargedBudget = smoothValue(state.chargedBudget, observed.chargedBudget, observed.duration, smoothingTime)
	// A copy that ends within the baseline's time is not worth slowing down.
	isSmallCopy := state.baselineTimeLeft > 0 && float64(observed.remainingBytes) < baselineTime.Seconds()*initialBudget*budgetBytesPerSecond
	for resource := range state.resources {
		signal := &state.resources[resource]
		signal.addRate(resource, observed)
		allowedRate := state.getAllowedRate(resource, observed)
		if budget := signal.updateLimit(state.clientBudget, allowedRate); budget < next.budget && !isSmallCopy {
			next = decision{budget: budget, limit: resourceLimitKinds[resource]}
		}
	}
	if !observed.hasClients {
		next = decision{budget: state.maxBudget}
	}
	if state.standbyBudget < next.budget || observed.standbyLag > maxStandbyLag {
		next = decision{budget: min(next.budget, state.standbyBudget), limit: limitStandby}
	}
	next.budget = min(next.budget, state.maxBudget)
	return state, next
}

func (state *controller) getAllowedRate(resource int, observed *window) float64 {
	switch {
	case resource == resourcePageReads:
		// The variation of the clients' own reads can exceed the allowance of a lower budget, which already limits the reads by their time.
		return max(state.clientBudget, initialBudget) * budgetReadBytesPerSecond
	case resource == resourcePageWrites && (observed.isSource || observed.lacksCopy || !state.hasWritten):
		// Reads evict the pages that clients have dirtied, which would be written anyway. A purge is paced by its own pages.
		return math.Inf(1)
	case resource == resourcePageWrites:
		return state.clientBudget * budgetWriteBytesPerSecond
	case state.hasWritten && !observed.isSource:
		return max(minWALRate, state.clientBudget/defaultBudget*observed.maxWALRate)
	}
	return state.clientBudget * budgetWALBytesPerSecond
}

// getWALPeakRate returns the whole server's rate above which the bulk work pauses, or 0 while a small copy may be running.
func (state *controller) getWALPeakRate(observed *window) float64 {
	if state.baselineTimeLeft > 0 {
		return 0
	}
	return state.resources[resourceWAL].backgroundRate + walPeakFactor*state.getAllowedRate(resourceWAL, observed)
}

func (state *controller) updateStandbyBudget(observed *window) {
	if observed.standbyLag <= maxStandbyLag {
		state.standbyBudget = min(state.maxBudget, state.standbyBudget*math.Exp(standbyChangeRate*observed.duration.Seconds()))
	} else if observed.chargedBudget > 0 {
		state.standbyBudget = max(minimumBudget, standbyLagDecrease*min(state.standbyBudget, observed.chargedBudget))
	}
}

// getBaselineMode lets the baselines rise the faster, the less the bulk work can be the cause of a rise.
func (state *controller) getBaselineMode(observed *window) baselineMode {
	switch {
	case state.baselineTimeLeft > 0:
		return baselineMeasures
	case state.minimumTimeLeft > 0 || observed.chargedBudget == 0 && state.chargedBudget < minimumBudget/4:
		return baselineFollows
	case state.clientBudget < initialBudget:
		return baselineDrifts
	}
	return baselineFalls
}

// selectClasses omits the probe while the routers report commits. The probe also waits for the mover's own machine and network, which the bulk work loads.
func (state *controller) selectClasses(observed *window) []requestSignal {
	state.routedCommitTimeLeft = max(0, state.routedCommitTimeLeft-observed.duration)
	if observed.requests[latency.ClassCommit].GetCount() >= minWindowCount {
		state.routedCommitTimeLeft = smoothingTime
	}
	if state.routedCommitTimeLeft > 0 {
		return state.classes[:classProbe]
	}
	return state.classes[:]
}

// updateClientBudget moves the budget by the signal with the highest pressure.
func (state *controller) updateClientBudget(observed *window) decision {
	mode := state.getBaselineMode(observed)
	classes := state.selectClasses(observed)
	next := decision{limit: limitActiveBackends}
	state.activeBackends.addLevel(observed.activeBackends, observed.duration, mode)
	pressure, isTripped := state.activeBackends.getPressure(activeBackendsTolerance, activeBackendsSlack), false
	for class := range state.classes {
		signal := &state.classes[class]
		signal.addRequests(class, observed, mode)
		if classPressure := signal.getPressure(class); classPressure > pressure && class < len(classes) {
			pressure, next = classPressure, decision{limit: limitMedian, class: class}
		}
	}
	for class := range classes {
		if signal := &classes[class]; signal.slowTime > 0 {
			pressure, next = max(pressure, risePressure), decision{limit: limitTail, class: class}
			if signal.slowTime >= breakerDelay {
				isTripped, signal.slowTime = true, time.Nanosecond
			}
		}
	}
	if mode != baselineMeasures && observed.chargedBudget > 0 {
		state.stalls.addWindow(observed, classes, state.clientBudget)
	}
	ceiling, change := min(max(defaultBudget, observed.requiredBudget), maxDeadlineBudget, state.stalls.ceiling), changeRate*observed.duration.Seconds()
	switch {
	case mode == baselineMeasures:
		if observed.chargedBudget > 0 {
			state.baselineTimeLeft -= observed.duration
		}
	case state.minimumTimeLeft > 0:
		if state.minimumTimeLeft -= observed.duration; state.minimumTimeLeft <= 0 {
			state.clientBudget = initialBudget
		}
	case state.clientBudget <= minimumBudget && pressure >= risePressure:
		state.minimumTimeLeft = minimumBudgetTime
	case isTripped:
		state.clientBudget *= breakerFactor
	case pressure > 1:
		state.clientBudget *= math.Exp(-change * min(pressure, maxPressure))
	case pressure < risePressure:
		state.clientBudget *= math.Exp(change)
	}
	state.clientBudget = min(max(state.clientBudget, minimumBudget), ceiling)
	if pressure < risePressure || state.clientBudget == ceiling || mode == baselineMeasures {
		next = decision{limit: limitSteadyRate}
	}
	if state.clientBudget == state.stalls.ceiling {
		next = decision{limit: limitStalls}
	}
	next.budget = state.clientBudget
	return next
}
