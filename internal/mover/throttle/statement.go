package throttle

import (
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// statementPagesPerSecond bounds the pages that a cell's comparisons or deletions load into shared_buffers, for each stream of
	// one job. Each can evict a dirty page, and commits wait behind a queue of such writes. See journal/bug-audit-and-purge-stall-cell.md.
	statementPagesPerSecond = 1000
	// A statement checks its rate at one in pacedRowCount rows, and then sleeps for at most maxPacedPageCount
	// pages. So it hardly waits for a sequential scan of other tenants' rows, which uses a ring buffer.
	pacedRowCount, maxPacedPageCount = 64, 256
	// maxPacedDuration bounds how much longer a statement holds its snapshot.
	maxPacedDuration = time.Minute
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

// GetPacingSQL returns a predicate that is always true. A statement evaluates it for each row, called alias, of
// the table with tableOID, and so limits its own rate: a charge after the statement comes too late for the disk.
func (throttle *Throttle) GetPacingSQL(tableOID uint32, alias string) string {
	if !throttle.IsLimited() {
		return "true"
	}
	jobCount := int64(1)
	for _, cell := range throttle.cellLimiters {
		jobCount = max(jobCount, cell.activeJobs.Load())
	}
	pagesPerSecond := statementPagesPerSecond / float64(jobCount)
	return pg.FormatSQL(pacingSQL, pg.Operands{
		"alias": alias, "row_count": fmt.Sprint(pacedRowCount), "max_delay": fmt.Sprint(maxPacedPageCount / pagesPerSecond), "max_duration": fmt.Sprint(maxPacedDuration.Seconds()),
		"lead": pg.FormatSQL(leadSQL, pg.Operands{"rate": fmt.Sprint(pagesPerSecond), "table": fmt.Sprint(tableOID)}),
	})
}
