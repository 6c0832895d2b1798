package throttle

import (
	"math"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/latency"
)

const (
	initialBudget = 2
	// minimumBudget lets a move finish even if something else slows the cell.
	minimumBudget = 0.25
	// Each second, an objective's budget is multiplied by exp(gain * headroom). The gain falls from maxGain,
	// which finds the budget quickly, to minGain, which averages the noise. It has halved after gainHalfTime.
	maxGain         = 0.25
	minGain         = 0.03
	maxDecreaseGain = 0.1
	gainHalfTime    = 5 * time.Second
	// maxDecrease and maxIncrease are the greatest factors by which one window changes the budget.
	maxDecrease = 0.4
	maxIncrease = 1.25
	// maxUnusedFactor bounds an objective's budget, as a multiple of the budget in use. The excess absorbs stalls that have another cause.
	maxUnusedFactor = 3

	maxStandbyLag      = 500 * time.Millisecond
	standbyLagDecrease = 0.75

	// A calibration measures the cell nearly without bulk work. It ignores settleWindowCount windows, in
	// which the streams stop and the routers' reports arrive. The probe's samples need no report.
	calibrationBudget         = 1.0 / 32
	settleWindowCount         = 3
	referenceWindowCount      = 5
	probeSettleWindowCount    = 1
	probeReferenceWindowCount = 3
	// Calibrations are at multiples of calibrationInterval on the wall clock, so that all movers on a cell have them together.
	calibrationInterval = 2 * time.Minute
	// There is an earlier one when a budget below collapseFraction of its recent mean has not helped for collapseTimeout.
	collapseTimeout        = 2 * time.Second
	collapseFraction       = 0.35
	minCalibrationInterval = 15 * time.Second
	meanBudgetTime         = 30 * time.Second
	// firstCalibrationDelay is how long bulk work runs without a baseline. A small move ends sooner.
	firstCalibrationDelay = 3 * time.Second
	// A calibration that raises the expected latency by more than driftTolerance has found another cause, and restores the budget.
	driftTolerance = 1.1
)

// The signals of a cell are the routers' classes of requests, and the mover's own commits.
const (
	signalProbe = int(latency.ClassCount)
	signalCount = signalProbe + 1
)

var signalNames = [signalCount]string{latency.ClassStatement: "statement", latency.ClassCommit: "commit", signalProbe: "probe"}

// window is what one period of the control loop has observed.
type window struct {
	end      time.Time
	duration time.Duration
	requests [signalCount]latency.Histogram
	// routerBaseline is the routers' measurement from before the bulk work.
	routerBaseline latency.Requests
	load           load
	// usedBudget is 0 if there was no bulk work.
	usedBudget float64
}

// budgetController chooses one cell's budget. It has no clock and does no I/O. See journal/throttle.md.
type budgetController struct {
	maxBudget, budget float64
	signals           [signalCount]signal
	standbyBudget     float64
	// limitingSignal has the lowest budget. It is nil if the cell has no clients, or their latency is unknown.
	limitingSignal *signal
	meanBudget     float64

	// workTime is the time with bulk work, and gainTime the part of it since the gain was last at its maximum.
	workTime, gainTime time.Duration
	// collapseTime is how long an objective has been violated since the budget collapsed.
	collapseTime time.Duration
	// The calibration in progress has these windows left.
	settleWindows, referenceWindows int
	lastCalibration                 time.Time
}

func newBudgetController(maxBudget, budget float64) *budgetController {
	controller := &budgetController{maxBudget: maxBudget, budget: min(budget, maxBudget), standbyBudget: maxBudget}
	for index := range controller.signals {
		controller.signals[index] = signal{index: index, level: 1}
	}
	controller.restartSearch(controller.budget)
	return controller
}

func (controller *budgetController) restartSearch(budget float64) {
	controller.gainTime, controller.meanBudget = 0, budget
	for index := range controller.signals {
		for objectiveIndex := range objectives {
			allowed := &controller.signals[index].budgets[objectiveIndex]
			*allowed = max(*allowed, budget)
		}
	}
}

func (controller *budgetController) isCalibrating() bool { return controller.referenceWindows > 0 }

// addWindow updates the budget.
func (controller *budgetController) addWindow(window *window) {
	for index := range controller.signals {
		signal := &controller.signals[index]
		signal.silentTime += window.duration
		if window.requests[index].GetCount() > 0 {
			signal.silentTime = 0
		}
		// The routers' baselines arrive one by one.
		if index != signalProbe && controller.lastCalibration.IsZero() && window.routerBaseline[index].GetCount() > signal.baseline.GetCount() {
			signal.baseline = window.routerBaseline[index]
		}
	}
	controller.updateStandbyBudget(window)
	switch {
	case controller.isCalibrating():
		controller.continueCalibration(window)
		if !controller.isCalibrating() {
			controller.budget = controller.selectBudget(window, controller.meanBudget)
		}
	case window.usedBudget == 0:
		controller.budget = controller.selectBudget(window, controller.budget)
	default:
		controller.updateObjectives(window)
		controller.budget = controller.selectBudget(window, controller.budget)
		controller.updateCollapseTime(window)
		if controller.isCalibrationDue(window) {
			controller.startCalibration(window)
		}
	}
}

func (controller *budgetController) updateStandbyBudget(window *window) {
	if window.load.standbyLag <= maxStandbyLag {
		controller.standbyBudget = min(controller.maxBudget, controller.standbyBudget*math.Exp(maxGain*window.duration.Seconds()))
	} else if window.usedBudget > 0 {
		controller.standbyBudget = max(minimumBudget, standbyLagDecrease*min(controller.standbyBudget, window.usedBudget))
	}
}

func (controller *budgetController) updateObjectives(window *window) {
	gain := max(minGain, maxGain/(1+controller.gainTime.Seconds()/gainHalfTime.Seconds()))
	hasRequests := false
	for index := range controller.signals {
		if signal := &controller.signals[index]; signal.hasBaseline() && window.requests[index].GetCount() > 0 {
			signal.updateBudgets(&window.requests[index], gain, window.duration.Seconds(), maxUnusedFactor*window.usedBudget)
			hasRequests = true
		}
	}
	controller.workTime += window.duration
	if hasRequests {
		controller.gainTime += window.duration
	}
	controller.meanBudget += window.duration.Seconds() / meanBudgetTime.Seconds() * (window.usedBudget - controller.meanBudget)
}

// selectBudget returns the lowest budget of any objective, and sets limitingSignal. A cell with clients gets at most
// maxIncrease times previous, and no more than initialBudget while their latency is unknown.
func (controller *budgetController) selectBudget(window *window, previous float64) float64 {
	controller.limitingSignal = nil
	if !window.load.hasClients {
		return controller.standbyBudget
	}
	lowest := math.Inf(1)
	for index := range controller.signals {
		if signal := &controller.signals[index]; signal.isMeasured() && slices.Min(signal.budgets[:]) < lowest {
			lowest, controller.limitingSignal = slices.Min(signal.budgets[:]), signal
		}
	}
	if controller.limitingSignal == nil {
		lowest = min(previous, initialBudget)
	}
	return min(max(minimumBudget, min(lowest, maxIncrease*previous)), controller.standbyBudget)
}

func (controller *budgetController) updateCollapseTime(window *window) {
	switch signal := controller.limitingSignal; {
	case signal == nil || slices.Min(signal.budgets[:]) > max(2*minimumBudget, collapseFraction*controller.meanBudget):
		controller.collapseTime = 0
	case signal.isViolated:
		controller.collapseTime += window.duration
	}
}

func (controller *budgetController) isCalibrationDue(window *window) bool {
	if !window.load.hasClients || controller.workTime < firstCalibrationDelay || window.end.Sub(controller.lastCalibration) < minCalibrationInterval {
		return false
	}
	isPeriodic := controller.workTime > minCalibrationInterval && window.end.Truncate(calibrationInterval).After(window.end.Add(-window.duration))
	return controller.limitingSignal == nil || isPeriodic || controller.collapseTime >= collapseTimeout
}

func (controller *budgetController) startCalibration(window *window) {
	controller.budget, controller.settleWindows, controller.referenceWindows = calibrationBudget, settleWindowCount, referenceWindowCount
	if window.requests[signalProbe].GetCount() > 0 {
		controller.settleWindows, controller.referenceWindows = probeSettleWindowCount, probeReferenceWindowCount
	}
}

func (controller *budgetController) continueCalibration(window *window) {
	if controller.settleWindows > 0 {
		controller.settleWindows--
		return
	}
	controller.referenceWindows--
	for index := range controller.signals {
		signal := &controller.signals[index]
		if window.requests[index].GetCount() > 0 {
			signal.references = append(signal.references, window.requests[index])
		}
		if !controller.isCalibrating() && signal.applyReferences() {
			controller.restartSearch(max(controller.meanBudget, initialBudget))
		}
	}
	controller.lastCalibration, controller.collapseTime = window.end, 0
}
