package throttle

import "time"

// Bulk work is charged in advance, for its bytes and its time. What it then costs a cell's disk depends on the
// indexes, on page images and on how the tenants' rows are interleaved, so the server's counters correct the budget.
const (
	resourceWAL = iota
	resourcePageReads
	resourceCount
)

var resourceLimitKinds = [resourceCount]limitKind{resourceWAL: limitWAL, resourcePageReads: limitPageReads}

const (
	// These are the allowances of one stream of the budget. Many page reads are served by the kernel's cache.
	budgetWALBytesPerSecond  = 56 << 20
	budgetReadBytesPerSecond = 192 << 20
	// maxCostFactor bounds the correction, since the counters include the other tenants' work.
	maxCostFactor = 16
	// The correction applies from correctionFraction of the allowance. Below that, the other tenants' variation dominates.
	correctionFraction = 0.5
	// backgroundTime is the time constant of the rate without bulk work.
	backgroundTime = 15 * time.Second
)

// resourceSignal attributes to the bulk work what a server uses beyond its rate without that work.
type resourceSignal struct {
	// The rates are in bytes per second.
	rate, backgroundRate float64
	isMeasured           bool
	// isAtLimit is true if the correction is maxCostFactor, so that the bulk work is not the cause of the rate.
	isAtLimit bool
}

func (signal *resourceSignal) addRate(rate float64, observed *window) {
	if !signal.isMeasured && !observed.hasWrites {
		signal.rate, signal.backgroundRate = rate, rate
	}
	signal.rate, signal.isMeasured = smoothValue(signal.rate, rate, observed.duration, smoothingTime), true
	if signal.isAtLimit || observed.chargedBudget == 0 || signal.rate < signal.backgroundRate {
		signal.backgroundRate = smoothValue(signal.backgroundRate, rate, observed.duration, backgroundTime)
	}
}

func (signal *resourceSignal) getBulkRate() float64 { return max(0, signal.rate-signal.backgroundRate) }

// updateLimit returns the part of budget at which work like that of the last seconds, chargedBudget, would use allowedRate.
func (signal *resourceSignal) updateLimit(budget, chargedBudget, allowedRate float64) float64 {
	limit := budget
	if signal.getBulkRate() > correctionFraction*allowedRate {
		limit = min(budget, chargedBudget*allowedRate/signal.getBulkRate())
	}
	signal.isAtLimit = limit <= budget/maxCostFactor
	return max(limit, budget/maxCostFactor)
}
