package throttle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestStatementIsPacedByThePagesThatItLoads(t *testing.T) {
	t.Parallel()
	const pageCount, bufferCount = 3000, 128
	dsn := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"shared_buffers": "1MB"}}).NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE TABLE items (id int, body text) PARTITION BY RANGE (id);
		CREATE TABLE first_items PARTITION OF items FOR VALUES FROM (0) TO (1500) WITH (fillfactor = 10);
		CREATE TABLE other_items PARTITION OF items DEFAULT WITH (fillfactor = 10);
		INSERT INTO items SELECT id, repeat('x', 500) FROM generate_series(1, 3000) id`)
	tableOID := pgtest.QueryValue[uint32](t, dsn, "SELECT 'items'::regclass::oid")
	require.Equal(t, "true", New(&cellshiftv1.Limits{Unthrottled: true}, newFixedLimiter()).GetPacingSQL(tableOID, "t"))

	pacingSQL := New(nil, newFixedLimiter()).GetPacingSQL(tableOID, "t")
	for _, statement := range []string{
		"SELECT count(*) FILTER (WHERE " + pacingSQL + ") FROM items t",
		"WITH deleted AS (DELETE FROM items t RETURNING " + pacingSQL + ") SELECT count(*) FROM deleted",
	} {
		start := time.Now()
		require.Equal(t, pageCount, pgtest.QueryValue[int](t, dsn, statement))
		require.Greater(t, time.Since(start), (pageCount-bufferCount)*time.Second/minPagesPerSecond*3/4)
	}
}

func TestStatementRateRisesUntilTheDiskIsSaturated(t *testing.T) {
	t.Parallel()
	// getLoadRates returns, for each window, the pages per second of two streams on a disk that writes diskRate.
	getLoadRates := func(diskRate float64) (rates []float64) {
		limiter, queuedPageCount := pageRateLimiter{ceiling: maxPagesPerSecond}, 0.0
		for range 300 * windowsPerSecond {
			rate, observed := defaultBudget*max(minPagesPerSecond, limiter.getPagesPerSecond()), &window{duration: controlWindow}
			queuedPageCount = max(0, queuedPageCount+(rate-diskRate)*controlWindow.Seconds())
			stall := time.Duration(queuedPageCount / diskRate * float64(time.Second))
			require.Less(t, stall, 250*time.Millisecond, "diskRate %.0f", diskRate)
			observed.resourceRates[resourcePageReads] = rate * pageBytes
			observed.requests[classProbe].Record(time.Millisecond + stall)
			limiter.addWindow(observed, levelSignal{baseline: 0.001, isMeasured: true})
			rates = append(rates, rate)
		}
		return rates
	}
	require.InDelta(t, defaultBudget*maxPagesPerSecond, getLoadRates(100_000)[10*windowsPerSecond], 0)
	for _, diskRate := range []float64{3000, 16_000} {
		require.InDelta(t, 0.75*diskRate, getMedian(getLoadRates(diskRate)), 0.25*diskRate)
	}

	fast, slow := newFixedLimiter(), newFixedLimiter()
	fast.pagesPerSecond.Store(maxPagesPerSecond)
	require.Equal(t, "true", New(nil, fast).GetPacingSQL(1, "t"))
	require.Contains(t, New(nil, fast, slow).GetPacingSQL(1, "t"), "/ 1000 ")
	slow.pagesPerSecond.Store(8000)
	require.Contains(t, New(nil, fast, slow).GetPacingSQL(1, "t"), "/ 8000 ")
}
