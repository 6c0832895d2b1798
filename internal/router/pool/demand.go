package pool

import (
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

const (
	// demandWindow is how long a peak counts at least. It counts for at most twice as long.
	demandWindow = 15 * time.Second
	// longUseWindow is shorter, so that after a stall of the whole cell the priority returns to the routers that are still blocked.
	longUseWindow = 2 * time.Second
	// toleratedWaitTime is the sum of short waits per maintenanceInterval that raises no demand. A connection
	// that moves to another router is a new backend, whose cold caches cost more than those waits.
	toleratedWaitTime = 50 * time.Millisecond
	// longUseDuration is the time with one client after which a backend counts as unavailable to
	// a request that has waited for waitCheckInterval. After pinnedUseDuration, it counts without one.
	longUseDuration   = 50 * time.Millisecond
	pinnedUseDuration = 5 * time.Second
)

// peak is the largest value of the current and the previous window.
type peak struct {
	current, previous int
	windowStart       time.Time
}

func (p *peak) recordValue(value int) { p.current = max(p.current, value) }
func (p *peak) getValue() int         { return max(p.current, p.previous) }

func (p *peak) advanceWindow(now time.Time, window time.Duration) {
	if now.Sub(p.windowStart) >= window {
		*p = peak{previous: p.current, windowStart: now}
	}
}

// recordWait counts the waiters as demand once their waits add up.
func (p *Pool) recordWait(waiter *Waiter) {
	if p.waitTime += time.Since(waiter.startTime); p.waitTime >= toleratedWaitTime {
		p.demand.recordValue(p.activeCount + p.waiterCount)
	}
}

// getShareFor returns the least share at which canAdmit lets one tenant hold backendCount backends.
func (p *Pool) getShareFor(backendCount int) int {
	if backendCount == 0 {
		return 0
	}
	return min((backendCount-1)*p.limits.Size/p.limits.TenantSize+1, p.limits.Size)
}

// measureDemand returns the pool's parts of ConnectionReport.demand and minimum_demand.
func (p *Pool) measureDemand(now time.Time) (demand, minimumDemand int) {
	p.demand.advanceWindow(now, demandWindow)
	p.longUse.advanceWindow(now, longUseWindow)
	p.demand.recordValue(max(p.activeCount, min(p.waiterCount, 1)))
	longCount, threshold := 0, pinnedUseDuration
	if p.getLongestWait(false) >= waitCheckInterval {
		p.demand.recordValue(p.activeCount + p.waiterCount)
		threshold = longUseDuration
	}
	for backend := range p.backends {
		if backend.share != nil && now.Sub(backend.activatedAt) >= threshold {
			longCount++
		}
	}
	p.longUse.recordValue(longCount)
	return p.getShareFor(p.demand.getValue()), p.getShareFor(min(p.longUse.getValue()+1, p.demand.getValue()))
}

// addToReport merges the host into the report of its cell.
func (h *host) addToReport(report *cellshiftv1.ConnectionReport, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var demand, minimumDemand int
	for _, p := range h.pools {
		poolDemand, poolMinimum := p.measureDemand(now)
		demand, minimumDemand = demand+poolDemand, minimumDemand+poolMinimum
		if !p.isPrimary() {
			continue
		}
		for backend := range p.backends {
			report.ProcessIds = append(report.ProcessIds, backend.cancel.ProcessID)
		}
		for probe := range p.probes {
			report.ProcessIds = append(report.ProcessIds, probe.cancel.ProcessID)
		}
	}
	report.Share, report.OpenCount = max(report.GetShare(), int32(h.share)), max(report.GetOpenCount(), int32(h.openCount))
	report.Demand, report.MinimumDemand = max(report.GetDemand(), int32(demand)), max(report.GetMinimumDemand(), int32(minimumDemand))
}
