package throttle

import (
	"fmt"
	"math"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// A comparison or a deletion can evict a dirty page for each page that it loads, and on a slow disk the commits
	// wait behind those writes. Its rate stays between these bounds, above which it is not paced. See journal/throttle-accounting.md.
	minPagesPerSecond, maxPagesPerSecond = 1000, 32_000
	// pageRateFactor is the rate of one statement, as a multiple of the rate at which the whole server loads pages.
	pageRateFactor = 1.5
	// The disk is saturated if the probe's median exceeds saturationTolerance times its baseline, plus saturationSlack seconds.
	saturationTolerance, saturationSlack = 2, 0.025
	// Each such window multiplies the ceiling of the rate by saturationFactor.
	saturationFactor = 0.25
	// A statement checks its rate at one in pacedRowCount rows, and then sleeps for at most maxPacedPageCount
	// pages. So it hardly waits for a sequential scan of other tenants' rows, which uses a ring buffer.
	pacedRowCount, maxPacedPageCount = 64, 256
	// maxPacedDuration bounds how much longer a statement holds its snapshot.
	maxPacedDuration = time.Minute
	pageBytes        = 8192
)

// pacingSQL does not sleep while a session waits for this one, or for a table lock, since the application may be queuing behind a migration.
const pacingSQL = `CASE WHEN hashtid(@alias@.ctid) % @row_count@ <> 0 THEN true ELSE (
	SELECT count(pg_sleep(least(delay, @max_delay@))) >= 0 FROM (SELECT (@lead@ WHERE @alias@.ctid IS NOT NULL) - (@lead@) OFFSET 0) pacing(delay)
	WHERE CASE WHEN delay > 0.02 AND clock_timestamp() < statement_timestamp() + make_interval(secs => @max_duration@)
		THEN NOT EXISTS (SELECT FROM (SELECT pg_lock_status() AS entry OFFSET 0) locks WHERE CASE WHEN delay > 0 AND NOT (entry).granted
			THEN (entry).locktype = 'relation' OR pg_backend_pid() = ANY (pg_blocking_pids((entry).pid)) END) END) END`

// leadSQL is the time for the pages that the session has loaded of a table, its partitions and their TOAST tables, minus the clock.
const leadSQL = `SELECT sum(pg_stat_get_xact_blocks_fetched(relation) - pg_stat_get_xact_blocks_hit(relation))::float8 / @rate@ - date_part('epoch', clock_timestamp())
	FROM unnest(ARRAY(SELECT unnest(ARRAY[c.oid, c.reltoastrelid]) FROM pg_class c WHERE c.oid = ANY (ARRAY(
		WITH RECURSIVE tree(member) AS (SELECT @table@::oid UNION ALL SELECT inhrelid FROM pg_inherits JOIN tree ON inhparent = member) TABLE tree)))) relations(relation)`

// pageRateLimiter lets the rate of a statement grow with the rate that the server has sustained, until its disk is saturated.
type pageRateLimiter struct {
	// The rates are in pages per second.
	loadRate, ceiling float64
}

func (limiter *pageRateLimiter) addWindow(observed *window, probeMedian levelSignal) {
	limiter.loadRate = smoothValue(limiter.loadRate, observed.resourceRates[resourcePageReads]/pageBytes, observed.duration, smoothingTime)
	if probeMedian.isMeasured && observed.requests[classProbe].GetQuantile(0.5).Seconds() > saturationTolerance*probeMedian.baseline+saturationSlack {
		limiter.ceiling = max(minPagesPerSecond, saturationFactor*min(limiter.ceiling, limiter.loadRate))
	} else {
		limiter.ceiling = min(maxPagesPerSecond, limiter.ceiling*math.Exp(changeRate*observed.duration.Seconds()))
	}
}

func (limiter *pageRateLimiter) getPagesPerSecond() float64 {
	return min(limiter.ceiling, pageRateFactor*limiter.loadRate)
}

// GetPacingSQL returns a predicate that is always true. A statement evaluates it for each row, called alias, of
// the table with tableOID, and so limits its own rate: a charge after the statement comes too late for the disk.
func (throttle *Throttle) GetPacingSQL(tableOID uint32, alias string) string {
	pagesPerSecond := float64(maxPagesPerSecond)
	for _, cell := range throttle.getAdaptiveLimiters() {
		if cellRate := max(minPagesPerSecond, cell.pagesPerSecond.Load()); cellRate < maxPagesPerSecond && cell.isLimited() {
			pagesPerSecond = min(pagesPerSecond, float64(cellRate)/float64(max(1, cell.activeJobs.Load())))
		}
	}
	if pagesPerSecond == maxPagesPerSecond {
		return "true"
	}
	return pg.FormatSQL(pacingSQL, pg.Operands{
		"alias": alias, "row_count": fmt.Sprint(pacedRowCount), "max_delay": fmt.Sprint(maxPacedPageCount / pagesPerSecond), "max_duration": fmt.Sprint(maxPacedDuration.Seconds()),
		"lead": pg.FormatSQL(leadSQL, pg.Operands{"rate": fmt.Sprint(pagesPerSecond), "table": fmt.Sprint(tableOID)}),
	})
}
