package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/transfer"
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

func TestRoundsStayAtTheBackgroundIntervalUntilTheGatesHavePassed(t *testing.T) {
	t.Parallel()
	now := time.Unix(100, 0)
	state := roundState{latest: &roundOutcome{chunkPhase: cellshiftv1.Phase_PHASE_READY, changesPerSecond: 2000, startedAt: now, duration: 30 * time.Millisecond}}
	job := jobState{isCutoverAllowed: true}
	getInterval := func() time.Duration { return getNextRoundTime(state, job, 1, now).Sub(now) }
	require.Equal(t, maxBackgroundInterval, getInterval())
	state.isTargetPrepared, state.preparedUntil = true, now.Add(time.Minute)
	require.Equal(t, roundIntervalFactor*state.latest.duration, getInterval())
	job.schedule.notBefore = now.Add(time.Second)
	require.Equal(t, time.Second, getInterval())
	job.schedule.notBefore = now.Add(time.Minute)
	require.Equal(t, maxBackgroundInterval, getInterval())
	job.schedule.notBefore, state.preparedUntil = time.Time{}, now
	require.Equal(t, maxBackgroundInterval, getInterval())
}

func TestRoundsConvergeOnlyIfConsecutiveOnesAreEquallyLong(t *testing.T) {
	t.Parallel()
	var schedule cutoverSchedule
	now := time.Unix(100, 0)
	runRound := func(delay, duration time.Duration) (hasConverged bool) {
		start := now.Add(delay)
		now = start.Add(duration)
		return schedule.recordRound(start, duration)
	}
	for _, milliseconds := range []int{200, 200} {
		require.False(t, runRound(maxBackgroundInterval, time.Duration(milliseconds)*time.Millisecond))
	}
	for _, milliseconds := range []int{100, 60, 150, 70} {
		require.False(t, runRound(time.Millisecond, time.Duration(milliseconds)*time.Millisecond))
	}
	require.True(t, runRound(time.Millisecond, 60*time.Millisecond))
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

func TestOnlyABusyTenantsRoundAfterAnIntervalIsInTheBackground(t *testing.T) {
	t.Parallel()
	require.Equal(t, transfer.PriorityBackground, choosePriority(1500*time.Millisecond, 3000, 0))
	require.Equal(t, transfer.PriorityNormal, choosePriority(1500*time.Millisecond, 100, 0), "the tenant is not busy")
	require.Equal(t, transfer.PriorityNormal, choosePriority(maxRoundInterval, 3000, 0), "the round catches up, or precedes an attempt")
	require.Equal(t, transfer.PriorityNormal, choosePriority(1500*time.Millisecond, 100_000, 0), "the round follows a bulk write")
	require.Equal(t, transfer.PriorityNormal, choosePriority(1500*time.Millisecond, 9000, 9*time.Second), "the keys are of a slow table")
	require.Equal(t, transfer.PriorityNormal, choosePriority(time.Since(time.Time{}), 3000, 0), "the round is the first of its run")
}
