package throttle

import "time"

// Bulk work is charged in advance, for its bytes and its time. What it then costs a cell's disk depends on the
// indexes, on page images and on how the tenants' rows are interleaved, so the server's counters correct the budget.
const (
	resourceWAL = iota
	resourcePageReads
	// resourcePageWrites counts the evictions of dirty pages outside a ring buffer, each of which is a random write.
	resourcePageWrites
	resourceCount
)

var resourceLimitKinds = [resourceCount]limitKind{resourceWAL: limitWAL, resourcePageReads: limitPageReads, resourcePageWrites: limitPageWrites}

// resourceSmoothingTimes are longer for pages, which a session reports only after its transaction. A chunk can take many seconds.
var resourceSmoothingTimes = [resourceCount]time.Duration{resourceWAL: smoothingTime, resourcePageReads: 8 * time.Second, resourcePageWrites: 16 * time.Second}

const (
	// These are the allowances of one stream of the budget. Many page reads are served by the kernel's cache.
	budgetWALBytesPerSecond   = 56 << 20
	budgetReadBytesPerSecond  = 192 << 20
	budgetWriteBytesPerSecond = 24 << 20
	// maxCostFactor and minCorrectedBudget bound the correction, since the counters include the other tenants' work.
	maxCostFactor      = 64
	minCorrectedBudget = minimumBudget / 16
	// The correction applies from correctionFraction of the allowance. Below that, the other tenants' variation dominates.
	correctionFraction = 0.5
	// backgroundTime is the time constant of the rate without bulk work.
	backgroundTime = 15 * time.Second
)

// resourceSignal attributes to the bulk work what a server uses beyond its rate without that work.
type resourceSignal struct {
	// The rates are in bytes per second.
	rate, backgroundRate float64
	// chargedBudget has the time constant of rate.
	chargedBudget float64
	isMeasured    bool
	// isAtLimit is true if the correction is at its bound, so that the bulk work is not the cause of the rate.
	isAtLimit bool
}

func (signal *resourceSignal) addRate(resource int, observed *window) {
	rate, timeConstant := observed.resourceRates[resource], resourceSmoothingTimes[resource]
	signal.chargedBudget = smoothValue(signal.chargedBudget, observed.chargedBudget, observed.duration, timeConstant)
	if !signal.isMeasured && !observed.hasWrites {
		signal.rate, signal.backgroundRate = rate, rate
	}
	signal.rate, signal.isMeasured = smoothValue(signal.rate, rate, observed.duration, timeConstant), true
	if signal.isAtLimit || observed.chargedBudget == 0 || signal.rate < signal.backgroundRate {
		signal.backgroundRate = smoothValue(signal.backgroundRate, rate, observed.duration, backgroundTime)
	}
}

func (signal *resourceSignal) getBulkRate() float64 { return max(0, signal.rate-signal.backgroundRate) }

// updateLimit returns the part of budget at which work like that of the last seconds would use allowedRate.
func (signal *resourceSignal) updateLimit(budget, allowedRate float64) float64 {
	limit := budget
	if signal.getBulkRate() > correctionFraction*allowedRate {
		limit = min(budget, signal.chargedBudget*allowedRate/signal.getBulkRate())
	}
	minLimit := max(budget/maxCostFactor, minCorrectedBudget)
	signal.isAtLimit = limit <= minLimit
	return max(limit, minLimit)
}
