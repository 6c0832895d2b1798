package throttle

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// newFixedLimiter returns a limiter without a control loop, so that only the test changes its budget.
func newFixedLimiter() *CellLimiter {
	cell := NewCellLimiter("cell-1", nil, 24)
	cell.isRunning = true
	cell.baselines = []time.Duration{time.Millisecond}
	return cell
}

// startStreams starts streams until the throttle refuses one, and returns their number.
func startStreams(throttle *Throttle) (streamCount int) {
	for isStarted, _ := throttle.tryStartStream(); isStarted; isStarted, _ = throttle.tryStartStream() {
		streamCount++
	}
	return streamCount
}

func TestBudgetFollowsTheLoad(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		load           load
		latency        time.Duration
		isLimiting     bool
		windowCount    int
		expectedBudget float64
		expectedReason string
	}{
		"slow commits":          {load{hasClients: true}, 1500 * time.Microsecond, true, 2, 3, "the commit latency of cell-1, which rose from 1ms to 1.5ms"},
		"stalled commits":       {load{hasClients: true}, time.Second, true, 2, 2, "commit latency"},
		"slow, with one stream": {load{hasClients: true}, 1500 * time.Microsecond, false, 2, 0.75, "commit latency"},
		"one slow window":       {load{hasClients: true}, 2 * time.Millisecond, true, 1, initialBudget, ""},
		"lasting overload":      {load{hasClients: true}, 2 * time.Millisecond, true, 50, minimumBudget, "commit latency"},
		"lagging standby":       {load{standbyLag: time.Second}, time.Millisecond, true, 1, 3, "a standby of cell-1, which is 1s behind"},
		"spare capacity":        {load{hasClients: true}, time.Millisecond, true, 1, 4.4, ""},
		"unused budget":         {load{hasClients: true}, time.Millisecond, false, 1, initialBudget, ""},
		"slow, without clients": {load{}, time.Second, true, 2, 24, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cell := newFixedLimiter()
			for range test.windowCount {
				cell.isLimiting.Store(test.isLimiting)
				if test.isLimiting {
					cell.peakStreamCount.Store(initialBudget)
				}
				cell.adjustBudget(test.load, test.latency)
			}
			budget, reason := cell.getBudget()
			require.InDelta(t, test.expectedBudget, budget, 1e-9)
			require.InDelta(t, test.expectedBudget*budgetBytesPerSecond, float64(cell.limiter.Limit()), 1)
			require.Contains(t, reason, test.expectedReason)
			require.Equal(t, test.expectedReason == "", reason == "")
		})
	}
}

func TestJobsShareTheBudgetAndEachGetsAStream(t *testing.T) {
	t.Parallel()
	cell := newFixedLimiter()
	var streamCounts []int
	for range 6 {
		streamCounts = append(streamCounts, startStreams(New(nil, cell)))
	}
	require.Equal(t, []int{4, 2, 2, 1, 1, 1}, streamCounts)
}

func TestOperatorLimitsApplyToARunningJob(t *testing.T) {
	t.Parallel()
	throttle := New(&cellshiftv1.Limits{MaxStreams: 2}, newFixedLimiter())
	require.Equal(t, 2, startStreams(throttle))
	throttle.SetLimits(&cellshiftv1.Limits{Unthrottled: true})
	require.Equal(t, DefaultStreams-2, startStreams(throttle))

	throttle.SetLimits(&cellshiftv1.Limits{MaxBytesPerSecond: 1000})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.ErrorContains(t, throttle.Pace(ctx, 2*burstBytes), "context deadline")
}

func TestProbeSeesOtherClientsAndCalibrates(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	conn, err := pg.Connect(t.Context(), database.AdminDSN)
	require.NoError(t, err)
	defer pg.Close(conn)
	identity, err := pg.GetIdentity(t.Context(), conn)
	require.NoError(t, err)
	pool, err := pg.NewPool(database.AdminDSN, identity, 2, nil)
	require.NoError(t, err)
	defer pool.Close()
	hasClients := func(expected bool) func() bool {
		return func() bool {
			current, err := readLoad(t.Context(), pool)
			return err == nil && current.hasClients == expected
		}
	}
	require.Eventually(t, hasClients(false), time.Minute, 10*time.Millisecond)
	client := pgtest.Connect(t, database.AppDSN)
	require.Eventually(t, func() bool { return client.Ping(t.Context()) == nil && hasClients(true)() }, time.Minute, 10*time.Millisecond)

	cell := NewCellLimiter("cell-1", pool, 24)
	cell.baselines = []time.Duration{time.Hour}
	require.NoError(t, cell.calibrateBaseline(t.Context()))
	require.Positive(t, cell.getBaseline())
	require.Less(t, cell.getBaseline(), time.Hour, "the first calibration supersedes a baseline that overlapped the job's start")
}

func TestOneLongStallRaisesTheQuantile(t *testing.T) {
	t.Parallel()
	const stall = 150 * time.Millisecond
	latencies := slices.Repeat([]time.Duration{time.Millisecond}, int((controlWindow-stall)/(probeInterval+time.Millisecond)))
	reportWithOmitted(stall, func(latency time.Duration) { latencies = append(latencies, latency) })
	require.Greater(t, getQuantile(latencies), 100*time.Millisecond)
}

func TestBlockedStreamDelaysAnotherJobOnlyUntilTheAdmissionTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cell := newFixedLimiter()
		cell.budget = 1
		endBlocked, err := New(nil, cell).startStream(t.Context())
		require.NoError(t, err)
		defer endBlocked()
		start, other := time.Now(), New(nil, cell)
		for range 3 {
			require.NoError(t, other.RunRead(t.Context(), func() error { return nil }))
		}
		require.Equal(t, admissionTimeout, time.Since(start))
	})
}

func TestReadsArePacedBelowOneStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cell := newFixedLimiter()
		cell.limiter.SetLimit(minimumBudget * budgetBytesPerSecond)
		start := time.Now()
		require.NoError(t, New(nil, cell).PaceRead(t.Context(), start.Add(-minChargedTime-100*time.Millisecond)))
		require.InDelta(t, 0.4, time.Since(start).Seconds(), 0.05)
	})
}

func TestRaisedRateLimitEndsAWaitInProgress(t *testing.T) {
	t.Parallel()
	throttle := New(&cellshiftv1.Limits{MaxBytesPerSecond: 100})
	time.AfterFunc(200*time.Millisecond, func() { throttle.SetLimits(nil) })
	// At the first limit, the bytes beyond the burst take 43 minutes.
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(time.Minute, cancel).Stop()
	require.NoError(t, throttle.Pace(ctx, 2*burstBytes))
}

func TestStreamIsCountedWhileTheByteBudgetIsExhausted(t *testing.T) {
	t.Parallel()
	cell := newFixedLimiter()
	cell.limiter.SetLimit(1)
	cell.limiter.ReserveN(time.Now(), burstBytes)
	cell.limiter.ReserveN(time.Now(), burstBytes)
	throttle := New(nil, cell)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	streams, ctx := throttle.NewGroup(ctx)
	require.NoError(t, streams.Acquire(ctx))
	streamCount, _ := throttle.GetStatus()
	require.Equal(t, 1, streamCount)
	streams.Go(func() error { return nil })
	require.NoError(t, streams.Wait())
}
