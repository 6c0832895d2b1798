package throttle

import (
	"math"
	"time"

	"github.com/cellshift/cellshift/internal/util/latency"
)

const (
	// smoothingTime is the time constant of every signal.
	smoothingTime = 4 * time.Second
	// baselineDriftTime is the time constant with which a baseline follows its level slowly.
	baselineDriftTime = 2 * time.Minute

	// A level has a pressure of 1 at its tolerance times its baseline, plus its slack.
	medianTolerance         = 1.3
	activeBackendsTolerance = 1.5
	activeBackendsSlack     = 2
	// minWindowCount is the number of requests that a window needs to have a median.
	minWindowCount = 5

	// A request is slow if it exceeds the baseline's p99 by both tailTolerance and tailSlack, and a window if maxSlowFraction of its requests are.
	tailTolerance   = 1.2
	tailSlack       = 5 * time.Millisecond
	maxSlowFraction = 0.05
	// maxFenceFactor bounds a new baseline, as a multiple of the routers' from before the move. The rest is due to the bulk work.
	maxFenceFactor = 2
	// minBaselineCount is the number of requests that the routers' baseline needs for that.
	minBaselineCount = 500
)

// medianSlacks are in seconds. A commit shares the WAL's flush with the copy's records at any rate.
var medianSlacks = [classCount]float64{latency.ClassStatement: 0.001, latency.ClassCommit: 0.003, classProbe: 0.003}

// baselineMode says how a window changes a baseline.
type baselineMode int

const (
	// baselineMeasures sets it to the level, within maxFenceFactor of the routers' baseline.
	baselineMeasures baselineMode = iota
	// baselineFollows sets it to the level.
	baselineFollows
	// baselineDrifts moves it slowly towards the level, and baselineFalls only if that is lower.
	baselineDrifts
	baselineFalls
)

// smoothValue returns the exponential moving average after sample has lasted for duration.
func smoothValue(average, sample float64, duration, timeConstant time.Duration) float64 {
	return sample + (average-sample)*math.Exp(-duration.Seconds()/timeConstant.Seconds())
}

// levelSignal is a quantity that rises with a cell's load, and has little noise.
type levelSignal struct {
	level, baseline float64
	isMeasured      bool
}

func (signal *levelSignal) addLevel(sample float64, duration time.Duration, mode baselineMode) {
	if !signal.isMeasured {
		*signal = levelSignal{level: sample, baseline: sample, isMeasured: true}
	}
	signal.level = smoothValue(signal.level, sample, duration, smoothingTime)
	switch {
	case mode == baselineMeasures || mode == baselineFollows:
		signal.baseline = signal.level
	case mode == baselineDrifts || signal.level < signal.baseline:
		signal.baseline = smoothValue(signal.baseline, signal.level, duration, baselineDriftTime)
	}
}

// getPressure exceeds 1 if the level is too far above the baseline. At the baseline it is at most 1/tolerance.
func (signal *levelSignal) getPressure(tolerance, slack float64) float64 {
	return signal.level / (tolerance*signal.baseline + slack)
}

// requestSignal is one class of requests on one cell. Its median moves the budget, and its tail is the circuit breaker.
type requestSignal struct {
	// median is in seconds.
	median levelSignal
	// baseline has the requests of the windows that count as free of the bulk work's effects.
	baseline latency.Histogram
	// maxBaselineTail, unless 0, bounds the p99 of baseline until the cell's own load has changed.
	maxBaselineTail time.Duration
	// slowTime is the duration of the latest consecutive slow windows.
	slowTime time.Duration
}

func (signal *requestSignal) addRequests(class int, observed *window, mode baselineMode) {
	requests := &observed.requests[class]
	if requests.GetCount() < minWindowCount {
		// A report may only be late, so the signal expires gradually.
		signal.median.level = smoothValue(signal.median.level, signal.median.baseline, observed.duration, smoothingTime)
		signal.slowTime = max(0, signal.slowTime-observed.duration/4)
		return
	}
	// One stall is the circuit breaker's concern, and must not hold the median up for long.
	median := requests.GetQuantile(0.5).Seconds()
	if signal.median.isMeasured {
		median = min(median, maxPressure*(medianTolerance*signal.median.baseline+medianSlacks[class]))
	}
	signal.median.addLevel(median, observed.duration, mode)
	switch {
	case mode == baselineFollows:
		signal.maxBaselineTail = 0
	case mode == baselineMeasures && class != classProbe && observed.routerBaseline[class].GetCount() >= minBaselineCount:
		signal.maxBaselineTail = maxFenceFactor * observed.routerBaseline[class].GetQuantile(0.99)
		signal.median.baseline = min(signal.median.baseline, maxFenceFactor*observed.routerBaseline[class].GetQuantile(0.5).Seconds())
	}
	// Selecting every window that is below the p99 would lower the p99 without end.
	isFarBelow := maxFenceFactor*requests.GetQuantile(0.99) < signal.baseline.GetQuantile(0.99)
	if mode == baselineMeasures || mode == baselineFollows || signal.baseline.GetCount() == 0 {
		signal.addToBaseline(requests, observed.duration, smoothingTime)
	} else if mode == baselineDrifts || isFarBelow {
		signal.addToBaseline(requests, observed.duration, baselineDriftTime)
	}
	// A single slow request is no evidence, however small the window is.
	if requests.CountAbove(signal.getSlowThreshold()) > max(1, maxSlowFraction*requests.GetCount()) && mode >= baselineDrifts {
		signal.slowTime += observed.duration
	} else {
		signal.slowTime = 0
	}
}

// addToBaseline gives requests the weight of their duration in timeConstant.
func (signal *requestSignal) addToBaseline(requests *latency.Histogram, duration, timeConstant time.Duration) {
	retention := smoothValue(1, 0, duration, timeConstant)
	signal.baseline.Scale(retention)
	signal.baseline.Add(requests, 1-retention)
}

func (signal *requestSignal) getPressure(class int) float64 {
	return signal.median.getPressure(medianTolerance, medianSlacks[class])
}

func (signal *requestSignal) getBaselineTail() time.Duration {
	tail := signal.baseline.GetQuantile(0.99)
	if signal.maxBaselineTail > 0 {
		tail = min(tail, signal.maxBaselineTail)
	}
	return tail
}

func (signal *requestSignal) getSlowThreshold() time.Duration {
	tail := signal.getBaselineTail()
	return max(time.Duration(tailTolerance*float64(tail)), tail+tailSlack)
}
