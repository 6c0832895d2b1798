package replicate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/mover/cutover"
)

// listInterventions simulates 30 s in which the oldest writer is between a half and all of duration old.
func listInterventions(t *testing.T, duration time.Duration, limits cutover.Limits) (interventions []intervention) {
	schedule, start := cutoverSchedule{limits: limits}, time.Unix(1, 0)
	var previousEnd time.Time
	for now := start; now.Sub(start) < 30*time.Second; now = now.Add(minRoundInterval) {
		schedule.recordWriters(duration-now.Sub(start)%(duration/2), true, now)
		require.Equal(t, initialLockTimeout, schedule.getLockTimeout(now))
		if next := schedule.chooseIntervention(now); next != interventionNone {
			require.GreaterOrEqual(t, now.Sub(previousEnd), time.Second, "a held request could meet the next intervention")
			interventions, previousEnd = append(interventions, next), now.Add(maxDelayDuration)
			schedule.recordIntervention(now, previousEnd)
		}
	}
	return interventions
}

func TestInterventionsDependOnTheWritersDuration(t *testing.T) {
	t.Parallel()
	onlyDelays := []intervention{interventionDelayWriters, interventionDelayWriters, interventionDelayWriters, interventionDelayWriters}
	require.Equal(t, []intervention{interventionDelayWriters, interventionDelayWriters, interventionLongFreeze, interventionDelayWriters}, listInterventions(t, 2*time.Second, cutover.Limits{}))
	require.Equal(t, onlyDelays, listInterventions(t, 2*time.Second, cutover.Limits{MaxPause: time.Second}))
	require.Equal(t, onlyDelays, listInterventions(t, 4*time.Second, cutover.Limits{}))
	require.Empty(t, listInterventions(t, 6*time.Second, cutover.Limits{}))
}

func TestCancellationFollowsTheOperatorsLimitAndAHold(t *testing.T) {
	t.Parallel()
	const holdDuration = 3500 * time.Millisecond
	findCancellation := func(cancelWritersAfter time.Duration, hasUncancellable bool) time.Duration {
		schedule, start := cutoverSchedule{cancelWritersAfter: cancelWritersAfter}, time.Unix(1, 0)
		for now := start; now.Sub(start) < time.Hour; now = now.Add(minRoundInterval) {
			schedule.recordWriters(4*time.Second, true, now)
			schedule.writers.hasUncancellable = hasUncancellable
			switch schedule.chooseIntervention(now) {
			case interventionCancellation:
				return now.Sub(start)
			case interventionDelayWriters:
				schedule.recordDelay(now, holdDuration)
			default:
			}
		}
		return 0
	}
	require.Zero(t, findCancellation(0, false))
	require.Zero(t, findCancellation(time.Second, true))
	for _, limit := range []time.Duration{time.Millisecond, 2 * time.Second, 10 * time.Minute} {
		delay := findCancellation(limit, false) - limit
		require.GreaterOrEqual(t, delay, 3*time.Second, "writers of 3 s are spared")
		require.Less(t, delay, 2*holdDuration+initialInterventionInterval, "the backoff does not apply")
	}
}
