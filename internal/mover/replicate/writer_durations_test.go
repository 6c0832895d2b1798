package replicate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLockTimeoutCoversTheMeasuredWriters(t *testing.T) {
	t.Parallel()
	const trialCount, writerCount, meanDuration = 500, 8, 15 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 0))
	// The age and the remaining time of an exponentially distributed writer have that same distribution.
	drawLongest := func() (longest time.Duration) {
		for range writerCount {
			longest = max(longest, time.Duration(random.ExpFloat64()*float64(meanDuration)))
		}
		return longest
	}
	var fixedCount, measuredCount int
	for range trialCount {
		schedule, now := cutoverSchedule{}, time.Unix(1, 0)
		for range maxWriterSampleCount {
			now = now.Add(20 * time.Millisecond)
			schedule.shortWriters.addSample(drawLongest(), now)
		}
		wait := drawLongest()
		if wait <= initialLockTimeout {
			fixedCount++
		}
		if wait <= schedule.getLockTimeout(now) {
			measuredCount++
		}
	}
	require.Less(t, fixedCount, trialCount/2)
	require.Greater(t, measuredCount, trialCount*98/100)
}

func TestOpenAndLongWritersDoNotRaiseTheLockTimeout(t *testing.T) {
	t.Parallel()
	const writerDuration = time.Second
	schedule, start := cutoverSchedule{}, time.Unix(1, 0)
	for elapsed := time.Duration(0); elapsed < 10*writerDuration; elapsed += 10 * time.Millisecond {
		schedule.shortWriters.addSample(elapsed%writerDuration, start.Add(elapsed))
		require.Equal(t, initialLockTimeout, schedule.getLockTimeout(start.Add(elapsed)))
		require.Zero(t, schedule.getFreezeDelay(initialLockTimeout))
	}
}
