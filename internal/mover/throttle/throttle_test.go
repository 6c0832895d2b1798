package throttle

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/latency"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

// newFixedLimiter returns a limiter without a control loop, so that only the test changes its budget.
func newFixedLimiter() *CellLimiter {
	cell := NewCellLimiter("cell-1", nil, 24)
	cell.isRunning = true
	cell.setDecision(decision{budget: 4})
	return cell
}

// startStreams starts streams until the throttle refuses one, and returns their number.
func startStreams(throttle *Throttle, isCopy bool) (streamCount int) {
	for isStarted, _ := throttle.tryStartStream(isCopy); isStarted; isStarted, _ = throttle.tryStartStream(isCopy) {
		streamCount++
	}
	return streamCount
}

func TestCopyCostsTheSourceLessThanARead(t *testing.T) {
	t.Parallel()
	for isCopy, expectedCount := range map[bool]int{true: 4, false: 1} {
		source, target := newFixedLimiter(), newFixedLimiter()
		source.setDecision(decision{budget: 1})
		target.setDecision(decision{budget: 8})
		require.Equal(t, expectedCount, startStreams(New(nil, source, target), isCopy))
		usedBudget, wasLimiting := source.takeUsage(controlWindow)
		require.InDelta(t, 1, usedBudget, 0)
		require.True(t, wasLimiting)
		usedBudget, _ = target.takeUsage(controlWindow)
		require.InDelta(t, expectedCount, usedBudget, 0)
	}
}

func TestJobsShareTheBudgetAndEachGetsAStream(t *testing.T) {
	t.Parallel()
	cell := newFixedLimiter()
	var streamCounts []int
	for range 6 {
		streamCounts = append(streamCounts, startStreams(New(nil, cell), false))
	}
	require.Equal(t, []int{4, 2, 2, 1, 1, 1}, streamCounts)
}

func TestOperatorLimitsApplyToARunningJob(t *testing.T) {
	t.Parallel()
	throttle := New(&cellshiftv1.Limits{MaxStreams: 2}, newFixedLimiter())
	require.Equal(t, 2, startStreams(throttle, false))
	require.Equal(t, cellshiftv1.Bottleneck_BOTTLENECK_MAX_STREAMS, throttle.GetStatus().Bottleneck)
	throttle.SetLimits(&cellshiftv1.Limits{Unthrottled: true})
	require.Equal(t, DefaultStreams-2, startStreams(throttle, false))

	throttle.SetLimits(&cellshiftv1.Limits{MaxBytesPerSecond: 1000})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.ErrorContains(t, throttle.Pace(ctx, 2*burstBytes), "context deadline")
}

func TestProbeMeasuresACellWhoseClientsBypassTheRouters(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	pool := openPool(t, database.AdminDSN)
	hasClients := func(expected bool) func() bool {
		return func() bool {
			current, err := readLoad(t.Context(), pool, delayedStandbyLag)
			return err == nil && current.hasClients == expected
		}
	}
	require.Eventually(t, hasClients(false), time.Minute, 10*time.Millisecond)
	client := pgtest.Connect(t, database.AppDSN)
	require.Eventually(t, func() bool { return client.Ping(t.Context()) == nil && hasClients(true)() }, time.Minute, 10*time.Millisecond)

	cell := NewCellLimiter("cell-1", pool, 24)
	loop := &controlLoop{cell: cell, controller: newBudgetController(24, initialBudget)}
	cell.addStreamCost(1)
	for !loop.controller.signals[signalProbe].hasBaseline() {
		require.Less(t, loop.controller.workTime, 2*time.Minute)
		require.NoError(t, client.Ping(t.Context()))
		_ = loop.runWindow() // A window can time out on a loaded machine.
	}
	require.Positive(t, loop.controller.signals[signalProbe].getUnloadedLatency(0))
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
		cell.setDecision(decision{budget: 1})
		endBlocked, err := New(nil, cell).startStream(t.Context(), false)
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

		start = time.Now()
		require.NoError(t, New(nil, cell).PaceRead(t.Context(), start.Add(-minChargedTime)))
		require.Zero(t, time.Since(start), "a short read")
		cell.setDecision(decision{budget: calibrationBudget})
		require.NoError(t, New(nil, cell).PaceRead(t.Context(), start.Add(-minChargedTime)))
		require.InDelta(t, minChargedTime.Seconds()/calibrationBudget, time.Since(start).Seconds(), 0.05, "a short read during a calibration")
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
	require.Equal(t, 1, throttle.GetStatus().StreamCount)
	streams.Go(func() error { return nil })
	require.NoError(t, streams.Wait())
}

func TestOnlyTheFlushLagOfADelayedStandbyCounts(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1})
	dsn := server.GetAdminDSN("postgres")
	pool := openPool(t, dsn)
	pgtest.Exec(t, server.ListStandbys()[0].GetAdminDSN("postgres"), "SELECT pg_wal_replay_pause()")
	conn := pgtest.Connect(t, dsn)
	require.Eventually(t, func() bool {
		_, writeError := conn.Exec(t.Context(), `SELECT pg_logical_emit_message(true, 'test', '')`)
		lagging, laggingError := readLoad(t.Context(), pool, delayedStandbyLag)
		delayed, delayedError := readLoad(t.Context(), pool, maxStandbyLag)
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
