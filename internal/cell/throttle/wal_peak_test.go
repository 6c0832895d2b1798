package throttle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWALPeakPausesTheWorkForItsExcess(t *testing.T) {
	t.Parallel()
	const bytesPerMillisecond = 100_000
	limiter, now, position := walPeakLimiter{bytesPerSecond: 1000 * bytesPerMillisecond}, time.Now(), 1e12
	getPauseMS := func(walMS float64) float64 {
		now, position = now.Add(probeInterval), position+walMS*bytesPerMillisecond
		return limiter.addSample(position, now).Seconds() * 1000
	}
	for range 100 {
		require.Zero(t, getPauseMS(19))
	}
	require.Zero(t, getPauseMS(50))
	require.InDelta(t, 70, getPauseMS(100), 0.1)
	require.InDelta(t, 50, getPauseMS(0), 0.1)
	require.InDelta(t, maxWALPause.Milliseconds(), getPauseMS(1e6), 0.1)
}
