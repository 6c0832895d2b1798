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
	// longUseDuration is the time with one client after which a backend counts as unavailable to
	// a request that has waited for waitCheckInterval. After pinnedUseDuration, it counts without one.
	// It exceeds the transactions of a cell that is only slow, whose routers would otherwise take the spare connections from those that are blocked.
	longUseDuration   = 500 * time.Millisecond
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

// demandMeter measures the share that a pool needs. The pool's mutex guards it.
type demandMeter struct {
	pool *Pool
	// demand counts concurrent requests, and longUse the backends that one client holds for long.
	demand, longUse peak
}

// recordDemand counts the waiters for which the pool would open a backend.
func (m *demandMeter) recordDemand() {
	m.demand.recordValue(min(m.pool.activeCount+m.pool.waiterCount, m.pool.scaler.getTargetSize()))
}

// getQuotaFor returns the least share at which canTakeBackend lets one tenant hold backendCount backends.
func (m *demandMeter) getQuotaFor(backendCount int) int {
	if backendCount == 0 {
		return 0
	}
	return min((backendCount-1)*m.pool.limits.Size/m.pool.limits.TenantSize+1, m.pool.limits.Size+m.pool.pinnedCount*m.pool.limits.Size/m.pool.limits.TenantSize)
}

// measureDemand returns the pool's parts of ConnectionReport.demand and minimum_demand.
func (m *demandMeter) measureDemand(now time.Time) (demand, minimumDemand int) {
	m.demand.advanceWindow(now, demandWindow)
	m.longUse.advanceWindow(now, longUseWindow)
	m.demand.recordValue(max(m.pool.activeCount, min(m.pool.waiterCount, 1)))
	longCount, threshold := 0, pinnedUseDuration
	if m.pool.getLongestWait(false) >= waitCheckInterval {
		m.recordDemand()
		threshold = longUseDuration
	}
	for backend := range m.pool.backends {
		if backend.quota != nil && now.Sub(backend.activatedAt) >= threshold {
			longCount++
		}
	}
	m.longUse.recordValue(longCount)
	return m.getQuotaFor(m.demand.getValue()), m.getQuotaFor(min(m.longUse.getValue()+1, m.demand.getValue()))
}

// addToReport merges the host into the report of its cell.
func (h *host) addToReport(report *cellshiftv1.ConnectionReport, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var demand, minimumDemand int
	for _, p := range h.pools {
		poolDemand, poolMinimum := p.meter.measureDemand(now)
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
	report.Share, report.OpenCount = max(report.GetShare(), int32(h.quota)), max(report.GetOpenCount(), int32(h.openCount))
	report.Demand, report.MinimumDemand = max(report.GetDemand(), int32(demand)), max(report.GetMinimumDemand(), int32(minimumDemand))
}
