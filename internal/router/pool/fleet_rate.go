package pool

import (
	"math/rand/v2"
	"time"
)

// fleetRate bounds periodic work that every router does, so that its sum does not grow with their number. See journal/work-of-many-routers.md.
type fleetRate struct {
	// perSecond is the limit for all routers together, as long as each one's interval is within the two bounds.
	perSecond                int
	minInterval, maxInterval time.Duration
}

var (
	// redialRate follows a failed login. A server that is starting, or full, forks a process for each refusal.
	redialRate = fleetRate{perSecond: 400, minInterval: 50 * time.Millisecond, maxInterval: time.Second}
	// roleProbeRate applies to each server that is not the primary. Its interval delays the discovery of a promotion.
	roleProbeRate = fleetRate{perSecond: 200, minInterval: 200 * time.Millisecond, maxInterval: time.Second}
	// demandReportRate applies to the renewals that report a higher demand, and urgentRenewalRate to those that repeat an unmet one.
	demandReportRate  = fleetRate{perSecond: 2000, minInterval: 5 * time.Millisecond, maxInterval: renewalInterval}
	urgentRenewalRate = fleetRate{perSecond: 400, minInterval: 200 * time.Millisecond, maxInterval: renewalInterval}
	// loginCheckRate spreads the login checks before a cutover, which all routers start together.
	loginCheckRate = fleetRate{perSecond: 200, maxInterval: time.Second}
	// warmUpRate applies to the passes that prepare a tenant's new statements on all of a router's backends of the target.
	warmUpRate = fleetRate{perSecond: 40, minInterval: 50 * time.Millisecond, maxInterval: 10 * time.Second}
)

func (r fleetRate) getInterval(routerCount int) time.Duration {
	return min(max(time.Duration(routerCount)*time.Second/time.Duration(r.perSecond), r.minInterval), r.maxInterval)
}

// getRandomInterval has a mean of about getInterval. It separates routers that have seen the same event.
func (r fleetRate) getRandomInterval(routerCount int) time.Duration {
	return r.drawInterval(routerCount, nil)
}

// drawInterval is getRandomInterval with the numbers of random, or of the global source if that is nil.
func (r fleetRate) drawInterval(routerCount int, random *rand.Rand) time.Duration {
	interval, draw := r.getInterval(routerCount), rand.Int64N
	if random != nil {
		draw = random.Int64N
	}
	return max(interval/2+time.Duration(draw(int64(interval)+1)), r.minInterval)
}

// GetLoginDelay returns a random time for which a login check should wait. Its connection is
// outside the share, because it must be new and must not replace a prepared one.
func (m *Manager) GetLoginDelay() time.Duration {
	return rand.N(1 + loginCheckRate.getInterval(m.quotas.getRouterCount()))
}

// GetWarmUpDelay returns a random time for which a warm-up should collect new statements.
func (m *Manager) GetWarmUpDelay() time.Duration {
	return warmUpRate.getRandomInterval(m.quotas.getRouterCount())
}
