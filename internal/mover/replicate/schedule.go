package replicate

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/util/backoff"
)

const (
	// A cutover first waits for a round as short as initialDrainBudget plus initialDrainRoundTrips,
	// and for writers that finish within initialLockTimeout or their measured duration. Both limits relax if they prevent it.
	initialDrainBudget     = 15 * time.Millisecond
	initialDrainRoundTrips = 8
	initialLockTimeout     = 30 * time.Millisecond
	maxLockTimeout         = 480 * time.Millisecond
	// These multiply the median duration of the tenant's oldest writer. A freeze that times out has stalled the writes in vain.
	lockTimeoutFactor, longWriterAgeFactor = 6, 3
	// maxFreezeDelay is below the time for which routers hold an autocommit write.
	maxFreezeDelay = 20 * time.Millisecond
	// heldLockTimeout applies during a repeated hold. Routers do not hold shorter transactions, so the freeze must wait for those.
	heldLockTimeout = 100 * time.Millisecond
	// slowDrainDelay is how long a move waits for a round that allows the usual drain. Then the drain may use max-pause.
	slowDrainDelay = 5 * time.Second
	// Each round lowers peakRoundDuration by one part in peakDecayDivisor.
	peakDecayDivisor = 8
	// After each aborted attempt the delay doubles, so the tenant is not frozen again and again.
	initialAttemptDelay = 250 * time.Millisecond
	maxAttemptDelay     = time.Minute
)

// cutoverSchedule decides when the next attempt may start.
type cutoverSchedule struct {
	// The round trip of limits is measured whenever the target is prepared.
	limits cutover.Limits
	pauses pauseBudget
	// waitingSince is when the move began to wait for a short round.
	waitingSince time.Time
	// previousRoundEnd and previousRoundDuration describe the latest round.
	previousRoundEnd      time.Time
	previousRoundDuration time.Duration
	// peakRoundDuration is the greatest duration of the recent rounds. Over a slow link it depends on the kinds of change in a round.
	peakRoundDuration time.Duration
	writers           writerHistory
	shortWriters      writerDurations
	failureCount      int
	notBefore         time.Time
	lastFailure       error
	// exceededDrainTimeout is the timeout of the last drain that has exceeded it, or zero.
	exceededDrainTimeout time.Duration
	// cancelWritersAfter is the operator's limit on the delay by long writers, or zero.
	cancelWritersAfter time.Duration
	hasBackPressure    bool
}

func (schedule *cutoverSchedule) setPauseBudget(budget pauseBudget) {
	schedule.pauses, schedule.limits.MaxPause = budget, budget.getMaxPause()
}

// getDrainBudget doubles every half second of waiting.
func (schedule cutoverSchedule) getDrainBudget(now time.Time) time.Duration {
	budget := initialDrainBudget + initialDrainRoundTrips*schedule.limits.RoundTrip
	if !schedule.waitingSince.IsZero() {
		budget <<= min(8, now.Sub(schedule.waitingSince)/(500*time.Millisecond))
	}
	return min(schedule.limits.GetMaxRoundDuration(), budget)
}

// recordRound reports whether the round has applied only the changes of its predecessor's duration, and has taken about as long.
func (schedule *cutoverSchedule) recordRound(start time.Time, duration time.Duration) (hasConverged bool) {
	previous := schedule.previousRoundDuration
	hasConverged = start.Sub(schedule.previousRoundEnd) < previous/2 && (duration-previous).Abs() <= previous/4
	schedule.previousRoundEnd, schedule.previousRoundDuration = start.Add(duration), duration
	schedule.peakRoundDuration = max(duration, schedule.peakRoundDuration-schedule.peakRoundDuration/peakDecayDivisor)
	// A round without changes commits nothing on the target, so only a drain shows that its disk is slow.
	expectedDrain := schedule.exceededDrainTimeout
	if !schedule.waitingSince.IsZero() && start.Sub(schedule.waitingSince) >= slowDrainDelay {
		expectedDrain = max(expectedDrain, schedule.peakRoundDuration)
	}
	schedule.limits.MinDrainTimeout = cutover.SlowDrainFactor * expectedDrain
	return hasConverged
}

// getLockTimeout returns how long a freeze waits for the writers in flight.
func (schedule cutoverSchedule) getLockTimeout(now time.Time) time.Duration {
	if schedule.discountsWriteDelay() { // The writers' ages then say little about the rest of their work.
		return schedule.relaxWriterLimit(maxLockTimeout, now)
	}
	return schedule.relaxWriterLimit(lockTimeoutFactor*schedule.shortWriters.getMedian(), now)
}

// getFreezeDelay returns the time that a short transaction needs to get from its first read to its first write.
func (schedule cutoverSchedule) getFreezeDelay(lockTimeout time.Duration) time.Duration {
	return min(schedule.shortWriters.getMedian()/2, maxFreezeDelay, schedule.limits.GetMaxLockTimeout()-lockTimeout)
}

// getLongWriterAge returns the age from which a writer delays an attempt.
func (schedule cutoverSchedule) getLongWriterAge(now time.Time) time.Duration {
	return schedule.relaxWriterLimit(longWriterAgeFactor*schedule.shortWriters.getMedian(), now)
}

// relaxWriterLimit raises limit to initialLockTimeout, which doubles with every second aborted attempt, and every two seconds after long writers first appeared.
// The latter does not apply if those outlast maxLockTimeout, since a freeze would then stall the other writers in vain.
func (schedule cutoverSchedule) relaxWriterLimit(limit time.Duration, now time.Time) time.Duration {
	doublings := schedule.failureCount / 2
	if history := schedule.writers; !history.blockedSince.IsZero() && history.greatestAge < maxLockTimeout {
		doublings += int(now.Sub(history.blockedSince) / (2 * time.Second))
	}
	timeout := max(limit, initialLockTimeout<<min(8, doublings))
	if history := schedule.writers; history.holdCount > 1 && now.Before(history.interventionEnd) {
		timeout = max(timeout, heldLockTimeout)
	}
	return min(maxLockTimeout, schedule.limits.GetMaxLockTimeout(), timeout)
}

// recordWriters starts the relaxation of the limit that is the next to delay an attempt. oldestAge is zero without a long writer.
// A writer below maxLockTimeout delays nothing until the target is prepared.
func (schedule *cutoverSchedule) recordWriters(oldestAge time.Duration, isTargetPrepared bool, now time.Time) {
	if oldestAge >= maxLockTimeout || oldestAge > 0 && isTargetPrepared {
		schedule.writers.recordWriter(oldestAge, now)
	} else if isTargetPrepared {
		schedule.waitingSince = cmp.Or(schedule.waitingSince, now)
	}
}

func (schedule *cutoverSchedule) recordFailure(cause error, now time.Time) {
	schedule.notBefore = now.Add(backoff.GetDelay(initialAttemptDelay, maxAttemptDelay, schedule.failureCount))
	schedule.failureCount++
	if errors.Is(cause, context.DeadlineExceeded) {
		schedule.exceededDrainTimeout = schedule.limits.GetDrainTimeout()
	}
	schedule.waitingSince, schedule.lastFailure = time.Time{}, cause
}
