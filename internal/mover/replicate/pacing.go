package replicate

import (
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// A round costs both cells a statement for each changed table, and a hot row is read once per round. So rounds are
// frequent only while a cutover is due. The verifier and a request for a cutover start one at once.
const (
	// The interval while a cutover is due. It grows with the number of the mover's jobs.
	minRoundInterval, maxRoundInterval = 40 * time.Millisecond, 250 * time.Millisecond
	// maxBackgroundInterval is below the age at which the log reader spools a change.
	maxBackgroundInterval = 2 * time.Second
	// busyChangesPerSecond is the rate from which a tenant's rounds are maxBackgroundInterval apart.
	busyChangesPerSecond = 200
	minIdleDuration      = 10 * time.Second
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

// getRoundInterval returns the time from the start of latest to the start of the next round.
func getRoundInterval(latest *roundOutcome, isCutoverAllowed bool, jobCount int) time.Duration {
	switch {
	case !isCutoverAllowed || latest.chunkPhase != cellshiftv1.Phase_PHASE_READY:
		share := min(1, latest.changesPerSecond/busyChangesPerSecond)
		return max(maxRoundInterval, time.Duration(share*float64(maxBackgroundInterval)))
	case latest.changesPerSecond == 0:
		return maxRoundInterval
	}
	return min(maxRoundInterval, minRoundInterval*time.Duration(max(1, jobCount)))
}
