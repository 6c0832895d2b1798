package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/mover/cutover"
)

func newPreparedState(latest roundOutcome, now time.Time) roundState {
	latest.areWritersChecked = true
	return roundState{latest: &latest, isTargetPrepared: true, preparedUntil: now.Add(time.Minute)}
}

func TestNoRoundStartsThatCanOutlastAHold(t *testing.T) {
	t.Parallel()
	const roundDuration = time.Second
	start := time.Unix(1, 0)
	job := jobState{isCutoverAllowed: true, schedule: cutoverSchedule{limits: cutover.Limits{RoundTrip: 40 * time.Millisecond}, waitingSince: start.Add(-time.Minute)}}
	job.schedule.recordRound(start, roundDuration)
	job.schedule.writers.recordWriter(time.Second, start)
	job.schedule.recordDelay(start, maxDelayDuration)
	state := newPreparedState(roundOutcome{duration: roundDuration, longWriter: newWaitReason("a writer")}, start)
	for elapsed, expected := range map[time.Duration]action{
		roundDuration:                       actionWait,
		maxDelayDuration - roundDuration:    actionPollWriters,
		maxDelayDuration + time.Millisecond: actionWait,
	} {
		require.Equal(t, expected, chooseCutoverStep(state, job, start.Add(elapsed)).action, elapsed)
	}
}

func TestDrainTimeoutCoversTheSlowestRecentRound(t *testing.T) {
	t.Parallel()
	start := time.Unix(1, 0)
	schedule := cutoverSchedule{waitingSince: start.Add(-slowDrainDelay)}
	schedule.recordRound(start, time.Second)
	schedule.recordRound(start, time.Millisecond)
	require.Greater(t, schedule.limits.GetDrainTimeout(), 1500*time.Millisecond)
	for range 20 {
		schedule.recordRound(start, time.Millisecond)
	}
	require.Equal(t, cutover.Limits{}.GetDrainTimeout(), schedule.limits.GetDrainTimeout())
}

func TestEarlierPausesLimitTheNextAttempt(t *testing.T) {
	t.Parallel()
	now, job := time.Unix(1, 0), jobState{isCutoverAllowed: true}
	chooseAfter := func(totalPause, roundDuration time.Duration) step {
		job.schedule.setPauseBudget(pauseBudget{tenant: "1", totalPause: totalPause})
		return chooseCutoverStep(newPreparedState(roundOutcome{duration: roundDuration, hasConverged: true}, now), job, now)
	}
	require.Equal(t, actionAttemptCutover, chooseAfter(4*time.Second, 200*time.Millisecond).action)
	require.Equal(t, time.Second, job.schedule.limits.GetMaxLockTimeout()+job.schedule.limits.GetDrainTimeout())
	for _, next := range []step{chooseAfter(4800*time.Millisecond, 200*time.Millisecond), chooseAfter(5*time.Second, time.Millisecond)} {
		require.Equal(t, actionWait, next.action)
		require.Contains(t, next.reason.description, "`cellshift move limits 1 --max-total-pause 10s`")
	}
}
