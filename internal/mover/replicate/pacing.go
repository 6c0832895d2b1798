package replicate

import (
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

// A round costs both cells a statement for each changed table, and a hot row is read once per round. So rounds are
// frequent only while an attempt is due: its gates have passed. The verifier and a request for a cutover start one at once.
const (
	// The interval while an attempt is due. It grows with the number of the mover's jobs.
	minRoundInterval, maxRoundInterval = 40 * time.Millisecond, 250 * time.Millisecond
	// roundIntervalFactor is the ratio of that interval to a round's duration, while the attempt waits for the tenant's transactions.
	roundIntervalFactor = 3
	// maxBackgroundInterval is below the age at which the log reader spools a change.
	maxBackgroundInterval = 2 * time.Second
	// busyChangesPerSecond is the rate from which a tenant's rounds are maxBackgroundInterval apart.
	busyChangesPerSecond = 200
	minIdleDuration      = 10 * time.Second
	// A round of more than maxBackgroundKeyCount keys would take longer than maxBackgroundInterval with transfer.PriorityBackground.
	maxBackgroundKeyCount = 20_000
	// maxBackgroundWork is the same limit for the keys of slow tables, as their time on one of that priority's two connections.
	maxBackgroundWork = 2 * maxBackgroundInterval
)

// changeRate measures the tenant's changes between rounds.
type changeRate struct{ previousRoundAt, latestChangeAt time.Time }

// isIdle reports whether no round of the last minIdleDuration has had a change.
func (rate *changeRate) isIdle(now time.Time) bool {
	return now.Sub(rate.latestChangeAt) > minIdleDuration
}

// recordRound returns changes per second. A few changes between two rounds that follow each other at once are not a high rate.
func (rate *changeRate) recordRound(changeCount int, now time.Time) float64 {
	elapsed := max(now.Sub(rate.previousRoundAt), maxRoundInterval)
	rate.previousRoundAt = now
	if changeCount > 0 {
		rate.latestChangeAt = now
	}
	return float64(changeCount) / elapsed.Seconds()
}

// choosePriority applies to a round that is not final. A busy tenant's round after an interval has so many keys that, on all connections, it would
// saturate the owner for a tenth of a second. A round that follows its predecessor at once is catching up, or precedes an attempt.
func choosePriority(sincePreviousRound time.Duration, keyCount int, sequentialDuration time.Duration) transfer.Priority {
	isBusy := float64(keyCount) >= busyChangesPerSecond*sincePreviousRound.Seconds()
	if isBusy && sincePreviousRound > 2*maxRoundInterval && keyCount <= maxBackgroundKeyCount && sequentialDuration <= maxBackgroundWork {
		return transfer.PriorityBackground
	}
	return transfer.PriorityNormal
}

// getRoundInterval returns the time from the start of latest to the start of the next round.
func getRoundInterval(latest *roundOutcome, isAttemptDue bool, jobCount int) time.Duration {
	switch {
	case !isAttemptDue || latest.chunkPhase != cellshiftv1.Phase_PHASE_READY:
		fraction := min(1, latest.changesPerSecond/busyChangesPerSecond)
		return max(maxRoundInterval, time.Duration(fraction*float64(maxBackgroundInterval)))
	case latest.changesPerSecond == 0:
		return maxRoundInterval
	}
	return min(maxRoundInterval, max(minRoundInterval*time.Duration(max(1, jobCount)), roundIntervalFactor*latest.duration))
}

// getNextRoundTime returns the end of a wait that follows state.latest.
func getNextRoundTime(state roundState, job jobState, jobCount int, now time.Time) time.Time {
	isAttemptDue := job.isCutoverAllowed && state.isTargetPrepared && now.Before(state.preparedUntil) && !now.Before(job.schedule.notBefore)
	next := state.latest.startedAt.Add(getRoundInterval(state.latest, isAttemptDue, jobCount))
	if retryAt := job.schedule.notBefore; retryAt.After(now) && retryAt.Before(next) {
		return retryAt
	}
	return next
}
