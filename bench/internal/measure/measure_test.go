package measure

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/history"
)

// lateReaders has reads that are behind their schedule in one period.
type lateReaders struct {
	origin time.Time
	late   Period
}

func (readers lateReaders) GetScheduleDelays() (writes, reads time.Duration) {
	if readers.late.Contains(time.Since(readers.origin)) {
		return 0, 1700 * time.Millisecond
	}
	return 0, 0
}

func TestControlWithLateReadsIsOverloaded(t *testing.T) {
	t.Parallel()
	for late, expected := range map[Period]bool{
		{}:                                     false,
		{time.Second, 1200 * time.Millisecond}: false,
		{time.Second, 3 * time.Second}:         true,
		{29900 * time.Millisecond, time.Hour}:  true,
	} {
		synctest.Test(t, func(t *testing.T) {
			groups := []scheduledClients{lateReaders{}, lateReaders{time.Now(), late}}
			require.Equal(t, expected, watchSchedule(t.Context(), groups, 30*time.Second).isOverloaded, late)
		})
	}
}

func TestControlWithQueuedWritesIsOverloaded(t *testing.T) {
	t.Parallel()
	for latency, expected := range map[time.Duration]bool{300 * time.Millisecond: false, 10 * time.Second: true} {
		stalls := NewStalls(splitControl(Period{0, time.Minute}, nil))
		stalls.AddOperation(history.Operation{Kind: history.KindUpdate, End: latency})
		require.Equal(t, expected, Control{}.isOverloaded(stalls))
	}
}

func TestWaitForBacklogExceedsItsMinimum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		duration, isCleared := waitForBacklog(t.Context(), []scheduledClients{lateReaders{time.Now(), Period{0, 7 * time.Second}}}, time.Second, time.Minute)
		require.True(t, isCleared)
		require.Equal(t, 7*time.Second-pollInterval, duration)
		duration, isCleared = waitForBacklog(t.Context(), []scheduledClients{lateReaders{time.Now(), Period{0, time.Hour}}}, time.Second, time.Minute)
		require.False(t, isCleared)
		require.Equal(t, time.Minute, duration)
	})
}

func TestStallsCountEveryOverlappingRequest(t *testing.T) {
	t.Parallel()
	stalls := NewStalls([]Period{{10, 20}, {30, 40}, {50, 60}})
	for _, operation := range []history.Operation{
		{Kind: history.KindUpdate, Intended: 5, End: 35, Outcome: history.OutcomeRefused},
		{Kind: history.KindUpdate, Intended: 0, End: 99, Class: history.ClassLongWrite},
		{Kind: history.KindRead, Intended: 41, End: 49},
		{Kind: history.KindRead, Intended: 59, End: 62},
	} {
		stalls.AddOperation(operation)
	}
	require.Equal(t, []time.Duration{30, 30, 0}, stalls.Writes)
	require.Equal(t, []time.Duration{0, 0, 3}, stalls.Reads)
}

func TestUsageHasTheWorstSecond(t *testing.T) {
	t.Parallel()
	var samples []usageSample
	for index, stat := range []string{"cpu  0 0 0 0 0 0 0 0 0 0", "cpu  80 0 20 300 0 0 0 0 0 0", "cpu  330 0 70 300 0 0 0 100 0 0", "cpu  730 0 70 300 0 0 0 100 0 0"} {
		sample := usageSample{time: time.Duration(index) * time.Second, connectionCount: 10 * index}
		require.NoError(t, sample.parseStat(stat))
		samples = append(samples, sample)
	}
	figures := Figures{}
	addUsage(figures, "", samples, Period{0, 3 * time.Second})
	require.Equal(t, Figures{"cpu_cores": 2, "cpu_cores_max": 3, "steal_percent": 12.5, "steal_percent_max": 25, "machine_idle_percent": 37.5, "connections_max": 20}, figures)
}

func TestAttemptsCountFirstCommits(t *testing.T) {
	t.Parallel()
	figures := Figures{}
	figures.AddAttempts([]*cellshiftv1.Move{
		{Phase: cellshiftv1.Phase_PHASE_MOVED, Attempts: []*cellshiftv1.CutoverAttempt{{Committed: true}}},
		{Phase: cellshiftv1.Phase_PHASE_PURGING, Attempts: []*cellshiftv1.CutoverAttempt{{}, {Committed: true}}},
		{Phase: cellshiftv1.Phase_PHASE_FAILED, Attempts: []*cellshiftv1.CutoverAttempt{{Committed: true, RolledBack: true}}},
	})
	require.Subset(t, figures, Figures{"cutovers": 2, "first_attempts_committed": 1, "aborted_attempts": 2})
}
