// Package connquota divides each cell's connections among the routers. The coordinator keeps the accounts in memory.
//
// A router's share is the most connections that it may hold. It rises only out of connections that are reserved for
// no router, and a reservation falls only when its router has confirmed a lower share, or the cells show that it is gone.
package connquota

// spareDivisor selects the part of a budget that stays unassigned, so that a new demand waits for no other router.
const spareDivisor = 16

// claim is one router's input to allocateQuotas.
type claim struct {
	// quota is the current one.
	quota int
	// demand and minimumDemand are those of cellshiftv1.ConnectionReport.
	demand, minimumDemand int
}

// allocateQuotas returns the share that each of claims should reach. Their sum is at most budget. It assigns, in this order:
//
//  1. One connection to each router with a demand, in the order of claims.
//  2. One to each other router, if the routers number at most half of budget, so that it can serve without the controllers.
//  3. minimumDemand.
//  4. demand, with equal amounts above minimumDemand.
//  5. The remainder, to the smallest shares.
//
// Steps 4 and 5 leave a spare part. A current share is preferred to a new one, and can keep half of the
// spare part, because every change closes a backend whose caches are warm.
func allocateQuotas(budget int, claims []claim) []int {
	a := allocation{claims: claims, quotas: make([]int, len(claims))}
	for index, claim := range claims {
		if claim.demand > 0 && a.total < budget {
			a.addConnection(index)
		}
	}
	if len(claims) <= budget/2 {
		a.fillLevels(budget, budget, func(claim) (base, limit int) { return 0, 1 })
	}
	a.fillLevels(budget, budget, func(c claim) (base, limit int) { return 0, min(c.minimumDemand, c.demand) })
	spareCount := budget / spareDivisor
	keepLimit, growLimit := budget-spareCount/2, budget-spareCount
	a.fillLevels(keepLimit, growLimit, func(c claim) (base, limit int) { return max(min(c.minimumDemand, c.demand), 1), c.demand })
	if a.total < growLimit {
		a.fillLevels(keepLimit, growLimit, func(claim) (base, limit int) { return 0, budget })
	}
	return a.quotas
}

type allocation struct {
	claims []claim
	quotas []int
	total  int
}

func (a *allocation) addConnection(index int) {
	a.quotas[index]++
	a.total++
}

// fillLevels raises each share to base plus 1, 2 and so on, up to its limit. It assigns a connection
// of a current share while the total is below keepLimit, and any other while it is below growLimit.
func (a *allocation) fillLevels(keepLimit, growLimit int, getRange func(claim) (base, limit int)) {
	for level, isIncomplete := 1, true; isIncomplete && a.total < keepLimit; level++ {
		isIncomplete = false
		for _, isCurrentPass := range []bool{true, false} {
			for index, claim := range a.claims {
				base, limit := getRange(claim)
				isCurrent := a.quotas[index] < claim.quota
				if a.quotas[index] >= limit || !isCurrent && a.total >= growLimit {
					continue
				}
				isIncomplete = true
				if isCurrent == isCurrentPass && a.quotas[index] < base+level && a.total < keepLimit {
					a.addConnection(index)
				}
			}
		}
	}
}
