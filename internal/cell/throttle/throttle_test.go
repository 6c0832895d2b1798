package throttle

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/latency"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// newFixedLimiter returns a limiter without a control loop, so that only the test changes its budget.
func newFixedLimiter() *CellLimiter {
	cell := NewCellLimiter("cell-1", nil, 24)
	cell.isRunning = true
	cell.setBudget(4, Status{})
	return cell
}

// startStreams starts streams until the throttle refuses one, and returns their number.
func startStreams(throttle *Throttle, kind streamKind) (streamCount int) {
	for isStarted, _ := throttle.tryStartStream(kind); isStarted; isStarted, _ = throttle.tryStartStream(kind) {
		streamCount++
	}
	return streamCount
}

func TestCopyCostsTheSourceLessThanARead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, target := newFixedLimiter(), newFixedLimiter()
		source.setBudget(0.5, Status{})
		target.setBudget(8, Status{})
		throttle := New(nil, source, target)
		require.Equal(t, 5, startStreams(throttle, streamKind{isCopy: true}))
		require.Equal(t, 1, startStreams(throttle, streamKind{}))

		start := time.Now()
		require.NoError(t, throttle.Pace(t.Context(), 10*budgetBytesPerSecond))
		require.InDelta(t, 10*copySourceCost/0.5, time.Since(start).Seconds(), 2*maxUnusedTime.Seconds())
		var sourceWindow, targetWindow window
		source.takeUsage(&sourceWindow, 10*time.Second)
		target.takeUsage(&targetWindow, 10*time.Second)
		require.InDelta(t, copySourceCost, sourceWindow.chargedBudget, 0.001)
		require.InDelta(t, 1, targetWindow.chargedBudget, 0.001)
		require.True(t, sourceWindow.isSource)
		require.False(t, targetWindow.isSource)
		require.False(t, targetWindow.lacksCopy)
	})
}

func TestSourceReadIsNotChargedToTheTarget(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, target := newFixedLimiter(), newFixedLimiter()
		require.NoError(t, New(nil, source, target).RunSourceRead(t.Context(), func() error { return pg.Sleep(t.Context(), time.Second) }))
		require.Equal(t, time.Second-roundTripTime, source.chargedTime)
		require.Zero(t, target.chargedTime)
	})
}

func TestEachCellHasItsOwnReadStreams(t *testing.T) {
	t.Parallel()
	source, target := newFixedLimiter(), newFixedLimiter()
	throttle := New(nil, source, target)
	require.Equal(t, 4, startStreams(throttle, streamKind{onlyCell: source}))
	require.Equal(t, 4, startStreams(throttle, streamKind{onlyCell: target}))
	require.Equal(t, 1, startStreams(throttle, streamKind{}), "a read of both cells is not starved")
}

func TestDeletionsUseExactlyTheBudget(t *testing.T) {
	t.Parallel()
	const deletionCount, deletionTime = 100, time.Second
	for name, test := range map[string]struct {
		budget          float64
		byteCount       int
		expectedSeconds float64
	}{
		"the time is charged":   {0.25, budgetBytesPerSecond / 2, 4},
		"the bytes are charged": {0.5, 3 * budgetBytesPerSecond, 6},
		"the budget has room":   {defaultBudget, budgetBytesPerSecond, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			cell, firstStart := newFixedLimiter(), time.Now()
			cell.setBudget(test.budget, Status{})
			throttle := New(nil, cell)
			for range deletionCount {
				start := time.Now()
				time.Sleep(deletionTime)
				require.NoError(t, throttle.PaceWrite(t.Context(), start, test.byteCount))
			}
			require.InEpsilon(t, test.expectedSeconds, time.Since(firstStart).Seconds()/deletionCount, 0.03, name)
		})
	}
}

func TestOnlyACopyIsLimitedByTheServersEvictions(t *testing.T) {
	t.Parallel()
	cell, state := newFixedLimiter(), newController(24)
	getAllowedRate := func() float64 {
		observed := &window{}
		cell.takeUsage(observed, time.Second)
		return state.getAllowedRate(resourcePageWrites, observed)
	}
	New(nil, cell).ReportActivity()
	state.hasWritten = true
	require.Greater(t, getAllowedRate(), 1e18, "a purge")
	New(nil, newFixedLimiter(), cell).ReportActivity()
	require.InDelta(t, initialBudget*budgetWriteBytesPerSecond, getAllowedRate(), 1, "a copy")
	state.hasWritten = false
	require.Greater(t, getAllowedRate(), 1e18, "an audit")
}

func TestDeadlineSetsTheRate(t *testing.T) {
	t.Parallel()
	const totalBytes = 3000 << 20
	for timeout, expectedSeconds := range map[time.Duration]float64{
		100 * time.Second: 100 * copyTimeFraction,
		time.Hour:         totalBytes / MinBytesPerSecond,
		time.Second:       totalBytes / (4.0 * budgetBytesPerSecond),
	} {
		synctest.Test(t, func(t *testing.T) {
			cell, start := newFixedLimiter(), time.Now()
			throttle := New(&cellshiftv1.Limits{Deadline: timestamppb.New(start.Add(timeout))}, cell)
			for remainingBytes := totalBytes; remainingBytes > 0; remainingBytes -= 10 << 20 {
				throttle.SetRemainingBytes(int64(remainingBytes))
				require.NoError(t, throttle.Pace(t.Context(), 10<<20))
			}
			require.InEpsilon(t, expectedSeconds, time.Since(start).Seconds(), 0.02)
			require.NotEqual(t, cellshiftv1.Bottleneck_BOTTLENECK_MAX_RATE, throttle.GetStatus().Bottleneck)
			var observed window
			cell.takeUsage(&observed, time.Second)
			require.Equal(t, timeout == time.Second, observed.requiredBudget > defaultBudget)
		})
	}
}

func TestJobsShareTheBudgetAndEachGetsAStream(t *testing.T) {
	t.Parallel()
	cell := newFixedLimiter()
	var streamCounts []int
	for range 6 {
		streamCounts = append(streamCounts, startStreams(New(nil, cell), streamKind{}))
	}
	require.Equal(t, []int{4, 2, 2, 1, 1, 1}, streamCounts)
}

func TestOperatorLimitsApplyToARunningJob(t *testing.T) {
	t.Parallel()
	throttle := New(&cellshiftv1.Limits{MaxStreams: 2}, newFixedLimiter())
	require.Equal(t, 2, startStreams(throttle, streamKind{}))
	require.Equal(t, cellshiftv1.Bottleneck_BOTTLENECK_MAX_STREAMS, throttle.GetStatus().Bottleneck)
	throttle.SetLimits(&cellshiftv1.Limits{Unthrottled: true})
	require.Equal(t, DefaultStreams-2, startStreams(throttle, streamKind{}))

	throttle.SetLimits(&cellshiftv1.Limits{MaxBytesPerSecond: 1000})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.ErrorContains(t, throttle.Pace(ctx, 2*burstBytes), "context deadline")
}

func TestLoopMeasuresACellWhoseClientsBypassTheRouters(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	cell := NewCellLimiter("cell-1", openPool(t, database.AdminDSN), 24)
	loop := newControlLoop(cell)
	// A window can time out on a loaded machine.
	require.Eventually(t, func() bool { return loop.runWindow() == nil && cell.getStreamLimit() == 24 }, time.Minute, time.Millisecond)

	client := pgtest.Connect(t, database.AppDSN)
	require.Eventually(t, func() bool {
		_, err := client.Exec(t.Context(), `SELECT pg_logical_emit_message(true, 'test', repeat('x', 100000))`)
		return err == nil && loop.runWindow() == nil && loop.controller.classes[classProbe].median.baseline > 0 && cell.getStreamLimit() <= defaultBudget
	}, time.Minute, time.Millisecond)
	require.Positive(t, loop.controller.resources[resourceWAL].rate)
}

func TestRouterSessionsCountOnlyWhereRequestsAreNotReported(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, target := newFixedLimiter(), newFixedLimiter()
		sourceLoop, targetLoop := newControlLoop(source), newControlLoop(target)
		sourceLoop.load.hasRouterSessions, targetLoop.load.hasRouterSessions = true, true
		target.Latencies.AddSeries(nil, time.Now())
		require.True(t, targetLoop.hasClients(), "before the first reports")
		time.Sleep(2 * latency.ReportTimeout)
		require.True(t, targetLoop.hasClients(), "without the controllers")
		require.NoError(t, New(nil, source, target).Pace(t.Context(), 1))
		source.Latencies.AddSeries(nil, time.Now())
		target.Latencies.AddSeries(nil, time.Now())
		require.False(t, targetLoop.hasClients())
		require.True(t, sourceLoop.hasClients(), "the moving tenant's requests are not reported")
		targetLoop.routedTime = time.Now()
		require.True(t, targetLoop.hasClients())
	})
}

func TestOneLongStallRaisesTheQuantile(t *testing.T) {
	t.Parallel()
	const stall = 150 * time.Millisecond
	var latencies latency.Histogram
	for range (controlWindow - stall) / (probeInterval + time.Millisecond) {
		latencies.Record(time.Millisecond)
	}
	reportWithOmitted(stall, latencies.Record)
	require.Greater(t, latencies.GetQuantile(0.9), 90*time.Millisecond)
}

func TestBlockedStreamDelaysAnotherJobOnlyUntilTheAdmissionTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cell := newFixedLimiter()
		cell.setBudget(0.5, Status{})
		endBlocked, err := New(nil, cell).startStream(t.Context(), streamKind{})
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
		cell.setBudget(minimumBudget, Status{})
		start := time.Now()
		require.NoError(t, New(nil, cell).PaceRead(t.Context(), start.Add(-roundTripTime-time.Second)))
		require.Equal(t, 4*time.Second-maxReadDebt-maxUnusedTime, time.Since(start))

		start = time.Now()
		require.NoError(t, New(nil, cell).PaceRead(t.Context(), start.Add(-roundTripTime)))
		require.Zero(t, time.Since(start), "a short read")
		require.NoError(t, New(nil, cell).Pace(t.Context(), 1))
		require.InDelta(t, maxReadDebt.Seconds(), time.Since(start).Seconds(), 0.001, "a write pays the read's debt")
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
	cell.addCharge(time.Hour, 0, true)
	throttle := New(nil, cell)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	streams, ctx := throttle.NewGroup(ctx)
	require.NoError(t, streams.Acquire(ctx))
	require.Equal(t, 1, throttle.GetStatus().StreamCount)
	streams.Go(func() error { return nil })
	require.NoError(t, streams.Wait())
}

func TestOnlyTheFlushLagOfADelayedStandbyCounts(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1})
	dsn := server.GetAdminDSN("postgres")
	pgtest.Exec(t, server.ListStandbys()[0].GetAdminDSN("postgres"), "SELECT pg_wal_replay_pause()")
	conn := pgtest.Connect(t, dsn)
	require.Eventually(t, func() bool {
		_, writeError := conn.Exec(t.Context(), `SELECT pg_logical_emit_message(true, 'test', '')`)
		lagging, laggingError := readLoad(t.Context(), conn, delayedStandbyLag)
		delayed, delayedError := readLoad(t.Context(), conn, maxStandbyLag)
		return errors.Join(writeError, laggingError, delayedError) == nil && lagging.standbyLag > 2*maxStandbyLag && delayed.standbyLag < maxStandbyLag
	}, 2*time.Minute, 50*time.Millisecond)
}

func openPool(t *testing.T, dsn domain.DSN) *pg.Pool {
	identity, err := pg.GetIdentity(t.Context(), pgtest.Connect(t, dsn))
	require.NoError(t, err)
	pool, err := pg.NewPool(dsn, identity, 2, nil)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}
