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
			interventions, previousEnd = append(interventions, next), now.Add(maxHoldDuration)
			schedule.recordIntervention(now, previousEnd)
		}
	}
	return interventions
}

func TestInterventionsDependOnTheWritersDuration(t *testing.T) {
	t.Parallel()
	onlyHolds := []intervention{interventionHold, interventionHold, interventionHold, interventionHold}
	require.Equal(t, []intervention{interventionHold, interventionHold, interventionLongFreeze, interventionHold}, listInterventions(t, 2*time.Second, cutover.Limits{}))
	require.Equal(t, onlyHolds, listInterventions(t, 2*time.Second, cutover.Limits{MaxPause: time.Second}))
	require.Equal(t, onlyHolds, listInterventions(t, 4*time.Second, cutover.Limits{}))
	require.Empty(t, listInterventions(t, 6*time.Second, cutover.Limits{}))
}
