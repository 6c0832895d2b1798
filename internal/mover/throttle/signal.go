package throttle

import (
	"math"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/latency"
)

// objective bounds the rise of one quantile of the latency.
type objective struct {
	// tailFraction is the share of requests above the quantile.
	tailFraction float64
	tolerance    float64
}

// objectives aim a little below a rise of 20% in the p99. The p90 protects the short requests of a cell whose p99 is set by long ones.
var objectives = [...]objective{{0.01, 1.15}, {0.1, 1.5}}

const (
	// latencySlack is the tolerance on what routers cannot measure: the client's own round trip to them.
	latencySlack = 400 * time.Microsecond
	// minTailCount is the number of requests that must lie above a quantile of the baseline. A small baseline uses a lower quantile.
	minTailCount    = 20
	maxTailFraction = 0.25
	// minHeadroom is the least share of an objective's tailFraction that bulk work may add to the slow requests. Without
	// it, a tail of stalls or long queries, which is nearly as long at the threshold as at the quantile, leaves only noise.
	minHeadroom = 0.4
	// levelQuantile measures how the cell's own load has changed. Unlike the p99, it hardly depends on one stall.
	levelQuantile = 0.75
	// levelDeadBand is the factor by which the latency must have fallen for the level to follow.
	levelDeadBand = 1.5
	// A calibration that finds outlierFactor times the expected latency counts only if the previous one did too.
	// A checkpoint that the copy has caused outlasts one calibration, but not two, as the cell's own load does.
	outlierFactor = 2
	// baselineRetention is the weight that the baseline keeps at each calibration.
	baselineRetention = 0.85
	// silenceTimeout is how long a signal without requests keeps limiting the budget.
	silenceTimeout = 4 * time.Second
)

// signal is one class of requests on one cell.
type signal struct {
	// index is that of the signal in a window.
	index int
	// The latency without bulk work is baseline, multiplied by level.
	baseline latency.Histogram
	level    float64
	// references has the windows of the calibration in progress.
	references []latency.Histogram
	// referenceQuantiles has each objective's quantile in the median window of the latest calibration. The tail can rise more than the level.
	referenceQuantiles [len(objectives)]time.Duration
	// isOutlier describes the latest calibration.
	isOutlier bool
	// isViolated is true if the latest window had more slow requests than an objective allows.
	isViolated bool
	// silentTime is how long there have been no requests.
	silentTime time.Duration
	// budgets has the budget that each of objectives allows.
	budgets [len(objectives)]float64
}

func (signal *signal) hasBaseline() bool {
	return signal.baseline.GetCount()*maxTailFraction >= minTailCount
}

func (signal *signal) isMeasured() bool {
	return signal.hasBaseline() && signal.silentTime < silenceTimeout
}

func (signal *signal) getTailFraction(objectiveIndex int) float64 {
	return min(max(objectives[objectiveIndex].tailFraction, minTailCount/signal.baseline.GetCount()), maxTailFraction)
}

// getUnloadedLatency returns an objective's quantile without bulk work.
func (signal *signal) getUnloadedLatency(objectiveIndex int) time.Duration {
	quantile := signal.baseline.GetQuantile(1 - signal.getTailFraction(objectiveIndex))
	return max(time.Duration(signal.level*float64(quantile)), signal.referenceQuantiles[objectiveIndex])
}

// getHeadroom returns 1 if window has as many slow requests as the baseline, 0 if it has as many as the objective allows, and
// less if it has more. Unlike a quantile it is linear, so its mean is right however few requests each window has.
func (signal *signal) getHeadroom(objectiveIndex int, window *latency.Histogram) float64 {
	threshold := objectives[objectiveIndex].tolerance*float64(signal.getUnloadedLatency(objectiveIndex)) + float64(latencySlack)
	baselineFraction := signal.baseline.CountAbove(time.Duration(threshold/signal.level)) / signal.baseline.GetCount()
	tailFraction := signal.getTailFraction(objectiveIndex)
	allowedRise := max(tailFraction-baselineFraction, minHeadroom*tailFraction)
	return 1 - (window.CountAbove(time.Duration(threshold))/window.GetCount()-baselineFraction)/allowedRise
}

// updateBudgets multiplies each objective's budget by exp(gain * headroom), up to ceiling. The signal must have a baseline.
func (signal *signal) updateBudgets(window *latency.Histogram, gain, seconds, ceiling float64) {
	signal.isViolated = false
	for index, budget := range signal.budgets {
		// The headroom has no lower bound, so a decrease needs no high gain, with which one noisy second would undo the search.
		if headroom := signal.getHeadroom(index, window); headroom < 0 {
			signal.budgets[index] = max(minimumBudget, max(maxDecrease, math.Exp(min(gain, maxDecreaseGain)*seconds*headroom))*min(budget, ceiling))
			signal.isViolated = true
		} else {
			signal.budgets[index] = max(budget, min(math.Exp(gain*seconds*headroom)*budget, ceiling))
		}
	}
}

// applyReferences ends a calibration. It reports whether the cell has become slower by itself.
func (signal *signal) applyReferences() (hasDrifted bool) {
	defer func() { signal.references = nil }()
	var reference latency.Histogram
	for index := range signal.references {
		reference.Add(&signal.references[index], 1)
	}
	if !signal.hasBaseline() || reference.GetCount()*(1-levelQuantile) < minTailCount {
		signal.baseline.Add(new(reference.DivideLatencies(signal.level)), 1)
		return false
	}
	previous, wasOutlier := signal.getUnloadedLatency(0), signal.isOutlier
	signal.isOutlier = float64(signal.getReferenceQuantile(0)) > outlierFactor*float64(previous)
	if signal.isOutlier && !wasOutlier {
		return false
	}
	for index := range objectives {
		signal.referenceQuantiles[index] = signal.getReferenceQuantile(index)
	}
	ratio := float64(reference.GetQuantile(levelQuantile)) / float64(signal.baseline.GetQuantile(levelQuantile))
	signal.level = max(ratio, min(1, levelDeadBand*ratio))
	signal.baseline.Scale(baselineRetention)
	signal.baseline.Add(new(reference.DivideLatencies(signal.level)), 1)
	return float64(signal.getUnloadedLatency(0)) > driftTolerance*float64(previous)
}

// getReferenceQuantile returns an objective's quantile in the median window of the calibration.
func (signal *signal) getReferenceQuantile(objectiveIndex int) time.Duration {
	var quantiles []time.Duration
	for index := range signal.references {
		quantiles = append(quantiles, signal.references[index].GetQuantile(1-signal.getTailFraction(objectiveIndex)))
	}
	slices.Sort(quantiles)
	return quantiles[(len(quantiles)-1)/2]
}
