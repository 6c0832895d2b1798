package replicate

import (
	"cmp"
	"time"

	"github.com/cellshift/cellshift/internal/backoff"
	"github.com/cellshift/cellshift/internal/mover/cutover"
)

const (
	// A cutover first waits for a round as short as initialDrainBudget plus initialDrainRoundTrips,
	// and for writers that finish within initialLockTimeout. Both limits relax if they prevent it.
	initialDrainBudget     = 15 * time.Millisecond
	initialDrainRoundTrips = 8
	initialLockTimeout     = 30 * time.Millisecond
	maxLockTimeout         = 480 * time.Millisecond
	// heldLockTimeout applies during a repeated hold. Routers do not hold shorter transactions, so the freeze must wait for those.
	heldLockTimeout = 100 * time.Millisecond
	// After each aborted attempt the delay doubles, so the tenant is not frozen again and again.
	initialAttemptDelay = 250 * time.Millisecond
	maxAttemptDelay     = time.Minute
)

// cutoverSchedule decides when the next attempt may start.
type cutoverSchedule struct {
	// limits are measured whenever the target is prepared.
	limits cutover.Limits
	// waitingSince is when the move began to wait for a short round.
	waitingSince time.Time
	writers      writerHistory
	failureCount int
	notBefore    time.Time
	lastFailure  error
	// cancelWritersAfter is the operator's limit on the delay by long writers, or zero.
	cancelWritersAfter time.Duration
}

// getDrainBudget doubles every half second of waiting.
func (schedule cutoverSchedule) getDrainBudget(now time.Time) time.Duration {
	budget := initialDrainBudget + initialDrainRoundTrips*schedule.limits.RoundTrip
	if !schedule.waitingSince.IsZero() {
		budget <<= min(8, now.Sub(schedule.waitingSince)/(500*time.Millisecond))
	}
	return min(schedule.limits.GetMaxRoundDuration(), budget)
}

// getLockTimeout doubles with every second aborted attempt, and every two seconds after long writers first appeared.
// The latter does not apply if those outlast maxLockTimeout, since a freeze would then stall the other writers in vain.
func (schedule cutoverSchedule) getLockTimeout(now time.Time) time.Duration {
	doublings := schedule.failureCount / 2
	if history := schedule.writers; !history.blockedSince.IsZero() && history.greatestAge < maxLockTimeout {
		doublings += int(now.Sub(history.blockedSince) / (2 * time.Second))
	}
	timeout := initialLockTimeout << min(8, doublings)
	if history := schedule.writers; history.holdCount > 1 && now.Before(history.interventionEnd) {
		timeout = max(timeout, heldLockTimeout)
	}
	return min(maxLockTimeout, schedule.limits.GetMaxLockTimeout(), timeout)
}

// recordWriters starts the relaxation of the limit that is the next to delay an attempt. oldestAge is zero without a long writer.
func (schedule *cutoverSchedule) recordWriters(oldestAge time.Duration, isTargetPrepared bool, now time.Time) {
	if oldestAge > 0 {
		schedule.writers.recordWriter(oldestAge, now)
	} else if isTargetPrepared {
		schedule.waitingSince = cmp.Or(schedule.waitingSince, now)
	}
}

func (schedule *cutoverSchedule) recordFailure(cause error, now time.Time) {
	schedule.notBefore = now.Add(backoff.GetDelay(initialAttemptDelay, maxAttemptDelay, schedule.failureCount))
	schedule.failureCount++
	schedule.waitingSince, schedule.lastFailure = time.Time{}, cause
}
