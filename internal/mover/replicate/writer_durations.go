package replicate

import (
	"slices"
	"time"
)

const minWriterSampleCount, maxWriterSampleCount = 3, 16

// writerDurations estimates how long a freeze waits. Under a steady load, the time until the last open
// writer ends has the same distribution as the age of the oldest one, which can be sampled.
type writerDurations struct {
	// ages is a ring buffer, to which count ages have been added.
	ages  [maxWriterSampleCount]time.Duration
	count int
	// latestAge is added when its writer is known to have ended, since that may be a long one.
	latestAge time.Duration
	sampledAt time.Time
}

// addSample takes zero if the tenant has no writer.
func (durations *writerDurations) addSample(oldestAge time.Duration, now time.Time) {
	hasEnded := oldestAge < durations.latestAge+now.Sub(durations.sampledAt)/2
	if !durations.sampledAt.IsZero() && hasEnded && durations.latestAge < maxLockTimeout {
		durations.ages[durations.count%maxWriterSampleCount] = durations.latestAge
		durations.count++
	}
	durations.latestAge, durations.sampledAt = oldestAge, now
}

// getMedian returns zero before minWriterSampleCount ages have been added.
func (durations *writerDurations) getMedian() time.Duration {
	if durations.count < minWriterSampleCount {
		return 0
	}
	sorted := slices.Sorted(slices.Values(durations.ages[:min(durations.count, maxWriterSampleCount)]))
	return sorted[(len(sorted)-1)/2]
}
