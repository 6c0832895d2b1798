package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func TestTenantIsIdleAfterAnIntervalWithoutChanges(t *testing.T) {
	t.Parallel()
	var rate changeRate
	start := time.Now()
	rate.recordRound(0, start)
	require.True(t, rate.isIdle(start))
	require.InDelta(t, 50, rate.recordRound(100, start.Add(2*time.Second)), 0.01)
	rate.recordRound(0, start.Add(minIdleDuration))
	require.False(t, rate.isIdle(start.Add(minIdleDuration+time.Second)))
	require.True(t, rate.isIdle(start.Add(minIdleDuration+3*time.Second)))
}

func TestRoundsAreFrequentOnlyWhileACutoverIsDue(t *testing.T) {
	t.Parallel()
	const copying, ready = cellshiftv1.Phase_PHASE_COPYING, cellshiftv1.Phase_PHASE_READY
	for _, test := range []struct {
		phase            cellshiftv1.Phase
		changesPerSecond float64
		isCutoverAllowed bool
		expected         time.Duration
	}{
		{copying, 5000, true, maxBackgroundInterval},
		{ready, 5000, false, maxBackgroundInterval},
		{ready, busyChangesPerSecond / 2, false, maxBackgroundInterval / 2},
		{ready, 1, false, maxRoundInterval},
		{ready, 5000, true, minRoundInterval},
		{ready, 0, true, maxRoundInterval},
	} {
		latest := &roundOutcome{chunkPhase: test.phase, changesPerSecond: test.changesPerSecond}
		require.Equal(t, test.expected, getRoundInterval(latest, test.isCutoverAllowed, 1), "%+v", test)
	}
}
