package throttle

import "time"

// The correction of resourceSignal takes seconds. When a checkpoint begins, page images multiply a copy's WAL
// at once, and every commit waits for their flush. So each probe also reads the WAL position, and a peak pauses the writes.
const (
	// walPeakFactor is the highest rate of bulk WAL, as a multiple of its allowance.
	walPeakFactor = 1.25
	// walBurstTime is the time at that rate by which the WAL may be ahead without a pause.
	walBurstTime = 40 * time.Millisecond
	// maxWALPause lets the bulk work continue while the other tenants' own WAL exceeds the rate.
	maxWALPause = 500 * time.Millisecond
)

// walPeakLimiter is a leaky bucket of the server's WAL.
type walPeakLimiter struct {
	// bytesPerSecond is 0 while there is no limit.
	bytesPerSecond float64
	position       float64
	sampleTime     time.Time
	// debt is the time that the rate needs for the WAL up to position.
	debt time.Duration
}

// addSample returns the time for which the bulk work must not write.
func (limiter *walPeakLimiter) addSample(position float64, now time.Time) (pause time.Duration) {
	if limiter.bytesPerSecond > 0 && !limiter.sampleTime.IsZero() {
		added := time.Duration((position - limiter.position) / limiter.bytesPerSecond * float64(time.Second))
		limiter.debt = min(max(0, limiter.debt+added-now.Sub(limiter.sampleTime)), walBurstTime+maxWALPause)
	}
	limiter.position, limiter.sampleTime = position, now
	return max(0, limiter.debt-walBurstTime)
}
