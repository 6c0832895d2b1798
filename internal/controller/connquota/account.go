package connquota

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// minimumBudgetDivisor selects the part of the limit that direct clients cannot take from the routers' budget.
	minimumBudgetDivisor = 10
	// cutoverBurstCount exceeds the connections that a cutover, or a job's restart, opens before a sample can lower the budget.
	cutoverBurstCount = 10
	// allocationInterval limits how often the targets are computed, except for a router that has no connection.
	allocationInterval = 10 * time.Millisecond
	// timeSlice is how long a router keeps its only connection while other routers wait for one.
	timeSlice = 500 * time.Millisecond
	// A preemption takes a connection that its router has a demand for. It replaces a warm backend with a cold one, whose CPU time
	// would keep a saturated cell saturated. So preemptions have a sustained rate, after a burst of the budget divided by preemptionBurstDivisor.
	preemptionsPerSecond   = 1
	preemptionBurstDivisor = 2
)

// quotaGrant is one router's entry in a cell's account.
type quotaGrant struct {
	router *router
	// claim.share is the one in the last response.
	claim
	// reservedCount bounds the connections that the router can hold, whether or not it has received the last response.
	reservedCount int
	// target is the share that the last allocation has assigned.
	target    int
	openCount int
	// processIDs are the last reported backends, without those that the cell has shown to be closed.
	processIDs []pg.ProcessID
	// rotationTime is when the share last became zero or positive.
	rotationTime time.Time
}

// account is the division of one cell's budget.
type account struct {
	quotaGrants map[routerID]*quotaGrant
	// reservedCount is the sum over holdings.
	reservedCount int
	budget        int
	// sampleTime is when the last sample began, or zero if the budget is unknown.
	sampleTime time.Time
	// codeVersion is from the same sample, or 0.
	codeVersion int64
	// unreportedIDs are the backends of the last sample that no router had reported.
	unreportedIDs map[pg.ProcessID]bool
	// isOutdated means that an input of allocateQuotas has changed since allocationTime.
	isOutdated     bool
	allocationTime time.Time
	// hasUnservedRouter means that the last allocation has assigned a connection to a router without one.
	hasUnservedRouter bool
	// preemptionDebt is the part of the burst that was in use at preemptionTime.
	preemptionDebt float64
	preemptionTime time.Time
}

func (a *account) getGrant(owner *router, now time.Time) *quotaGrant {
	if a.quotaGrants[owner.id] == nil {
		a.quotaGrants[owner.id], a.isOutdated, a.allocationTime = &quotaGrant{router: owner, rotationTime: now}, true, time.Time{}
	}
	return a.quotaGrants[owner.id]
}

func (a *account) removeGrant(id routerID) {
	if entry := a.quotaGrants[id]; entry != nil {
		a.setReservation(entry, 0)
		delete(a.quotaGrants, id)
		a.isOutdated = true
	}
}

func (a *account) setReservation(entry *quotaGrant, count int) {
	a.reservedCount += count - entry.reservedCount
	entry.reservedCount = count
}

// applyReport also releases a grant that the router has not applied: its call has ended, so it never will.
func (a *account) applyReport(entry *quotaGrant, report *cellshiftv1.ConnectionReport) {
	reported := claim{quota: int(report.GetShare()), demand: int(report.GetDemand()), minimumDemand: int(report.GetMinimumDemand())}
	a.isOutdated = a.isOutdated || reported != entry.claim
	if reported.quota == 0 && reported.demand > entry.demand {
		a.allocationTime = time.Time{}
	}
	entry.claim, entry.openCount, entry.processIDs = reported, int(report.GetOpenCount()), report.GetProcessIds()
	a.setReservation(entry, max(entry.quota, entry.openCount))
}

// grantQuota moves the share of entry as far towards its target as the other reservations allow.
func (a *account) grantQuota(entry *quotaGrant, now time.Time) {
	if a.isOutdated && now.Sub(a.allocationTime) >= allocationInterval {
		a.updateTargets(now)
	}
	quota := min(entry.target, entry.reservedCount+max(0, a.budget-a.reservedCount))
	if usedCount := min(entry.quota, entry.openCount, entry.demand); quota < usedCount && a.reservedCount <= a.budget && !a.hasUnservedRouter {
		quota = usedCount - a.takePreemptions(usedCount-quota, now)
	}
	if (quota == 0) != (entry.quota == 0) {
		entry.rotationTime = now
	}
	entry.quota = quota
	a.setReservation(entry, max(entry.reservedCount, quota))
}

// takePreemptions returns how many of count preemptions are allowed now.
func (a *account) takePreemptions(count int, now time.Time) int {
	debt := max(0, a.preemptionDebt-preemptionsPerSecond*now.Sub(a.preemptionTime).Seconds())
	count = max(0, min(count, max(a.budget/preemptionBurstDivisor, 1)-int(math.Ceil(debt))))
	a.preemptionDebt, a.preemptionTime = debt+float64(count), now
	return count
}

// updateTargets divides the part of the budget that silent routers do not hold.
func (a *account) updateTargets(now time.Time) {
	budget, entries := a.budget, make([]*quotaGrant, 0, len(a.quotaGrants))
	for _, entry := range a.quotaGrants {
		if entry.router.isSilent(now) {
			budget -= entry.reservedCount
		} else {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(x, y *quotaGrant) int {
		return cmp.Or(cmp.Compare(x.getRank(now), y.getRank(now)), x.rotationTime.Compare(y.rotationTime), cmp.Compare(x.router.id, y.router.id))
	})
	claims := make([]claim, len(entries))
	for index, entry := range entries {
		claims[index] = entry.claim
	}
	for index, target := range allocateQuotas(max(budget, 0), claims) {
		entries[index].target = target
	}
	a.hasUnservedRouter = slices.ContainsFunc(entries, func(entry *quotaGrant) bool { return entry.quota == 0 && entry.target > 0 })
	a.isOutdated, a.allocationTime = false, now
}

// getRank orders the routers, so that they take turns if they outnumber the connections.
func (h *quotaGrant) getRank(now time.Time) int {
	switch {
	case h.quota == 0:
		return 1
	case now.Sub(h.rotationTime) < timeSlice:
		return 0
	default:
		return 2
	}
}

// recordUsage derives the budget from a sample that began at start. cellCount cells share the server.
// routerIDs has the backends that routers have reported for any of them.
func (a *account) recordUsage(usage pg.ConnectionUsage, start time.Time, cellCount int, routerIDs map[pg.ProcessID]bool) *cellshiftv1.CellConnections {
	var routerCount, otherCount int
	openIDs, unreportedIDs := map[pg.ProcessID]bool{}, map[pg.ProcessID]bool{}
	for _, id := range usage.ClientProcessIDs {
		openIDs[id] = true
		if routerIDs[id] {
			routerCount++
			continue
		}
		// A backend in its first sample can be that of a router which has not reported it yet.
		unreportedIDs[id] = true
		if a.unreportedIDs[id] {
			otherCount++
		}
	}
	if cellCount == 1 {
		// Direct clients with short connections are in no two samples.
		otherCount = max(otherCount, len(usage.ClientProcessIDs)-max(a.reservedCount, routerCount))
	}
	headroom := usage.GetHeadroom()
	available := usage.Limit - otherCount - max(usage.GetCellshiftReserve()+headroom, usage.CellshiftCount+max(headroom, cutoverBurstCount))
	a.budget = max(max(available, usage.Limit/minimumBudgetDivisor)/cellCount, 1)
	a.sampleTime, a.unreportedIDs, a.isOutdated = start, unreportedIDs, true

	summary := &cellshiftv1.CellConnections{
		Limit: int32(usage.Limit), Budget: int32(a.budget), GrantedCount: int32(a.reservedCount),
		RouterCount: int32(routerCount), CellshiftCount: int32(usage.CellshiftCount), OtherCount: int32(len(unreportedIDs)),
	}
	for _, id := range slices.Sorted(maps.Keys(a.quotaGrants)) {
		entry := a.quotaGrants[id]
		if entry.router.reportTime.Before(start) {
			entry.processIDs = slices.DeleteFunc(slices.Clone(entry.processIDs), func(id pg.ProcessID) bool { return !openIDs[id] })
		}
		summary.Demand += int32(entry.demand)
		if count := int32(len(entry.processIDs)); count > summary.GetLargestRouterCount() {
			summary.LargestRouter, summary.LargestRouterCount = entry.router.name, count
		}
	}
	return summary
}
