package throttle

import (
	"math"
	"math/bits"
	"time"

	"github.com/cellshift/cellshift/internal/util/latency"
)

// The kernel's writeback stalls a cell for under a second, about twice a minute. That multiplies
// the clients' p99, but moves no median, and ends before the circuit breaker of requestSignal trips.
const (
	stallPeriod = 30 * time.Second
	// A period is slow if the p99 of a class exceeds its baseline by both stallTolerance and stallSlack.
	stallTolerance = 2
	stallSlack     = 10 * time.Millisecond
	// minPeriodCount is the number of requests that a period needs to have a p99.
	minPeriodCount = 500
	// The breaker trips when minSlowPeriodCount of the periods in recentPeriodsMask, the last three, were slow.
	minSlowPeriodCount = 2
	recentPeriodsMask  = 0b111
	// Stalls that remain at minStallCeiling do not depend on the rate. They are accepted, up to acceptedTailTolerance times their p99.
	minStallCeiling       = 0.5
	acceptedTailTolerance = 1.5
	acceptedTailTime      = 10 * time.Minute
	// ceilingGrowth applies after each period without a recent slow one. It undoes one trip in seven minutes.
	ceilingGrowth = 1.05
)

// stallBreaker lowers the ceiling of the budget while short stalls recur.
type stallBreaker struct {
	// ceiling is infinite before the first trip.
	ceiling float64
	// requests and elapsed describe the current period.
	requests [classCount]latency.Histogram
	elapsed  time.Duration
	// slowPeriods has a bit for each recent period, the latest in bit 0.
	slowPeriods   uint
	acceptedTails [classCount]time.Duration
	// class, tail and threshold describe the latest slow period.
	class           int
	tail, threshold time.Duration
}

func newStallBreaker() stallBreaker { return stallBreaker{ceiling: math.Inf(1)} }

// addWindow adds a window in which bulk work ran under budget.
func (breaker *stallBreaker) addWindow(observed *window, classes []requestSignal, budget float64) {
	for class := range classes {
		breaker.requests[class].Add(&observed.requests[class], 1)
	}
	breaker.elapsed += observed.duration
	if breaker.elapsed < stallPeriod {
		return
	}
	breaker.slowPeriods = breaker.slowPeriods << 1 & recentPeriodsMask
	var slowTails [classCount]time.Duration
	for class := range classes {
		requests, acceptedTail := &breaker.requests[class], &breaker.acceptedTails[class]
		if requests.GetCount() < minPeriodCount {
			continue
		}
		// The routers' baseline is longer than the loop's own, so it has more of the cell's own stalls. The probe is a commit.
		baseline := max(classes[class].getBaselineTail(), observed.routerBaseline[min(class, int(latency.ClassCommit))].GetQuantile(0.99))
		tail, threshold := requests.GetQuantile(0.99), max(stallTolerance*baseline, baseline+stallSlack, time.Duration(acceptedTailTolerance*float64(*acceptedTail)))
		if tail > threshold {
			breaker.slowPeriods |= 1
			breaker.class, breaker.tail, breaker.threshold, slowTails[class] = class, tail, threshold, tail
		}
		*acceptedTail = min(*acceptedTail, time.Duration(smoothValue(float64(*acceptedTail), float64(tail), stallPeriod, acceptedTailTime)))
	}
	breaker.requests, breaker.elapsed = [classCount]latency.Histogram{}, 0
	breaker.updateCeiling(budget, slowTails)
}

// updateCeiling ends a period. slowTails has the p99 of each class that was slow in it.
func (breaker *stallBreaker) updateCeiling(budget float64, slowTails [classCount]time.Duration) {
	if breaker.slowPeriods == 0 {
		breaker.ceiling *= ceilingGrowth
	}
	if bits.OnesCount(breaker.slowPeriods) < minSlowPeriodCount {
		return
	}
	breaker.slowPeriods = 0
	if budget > minStallCeiling*ceilingGrowth {
		breaker.ceiling = max(minStallCeiling, breakerFactor*budget)
		return
	}
	breaker.ceiling = math.Inf(1)
	for class, tail := range slowTails {
		breaker.acceptedTails[class] = max(breaker.acceptedTails[class], tail)
	}
}
