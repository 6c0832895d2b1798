package throttle

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	probeInterval = 20 * time.Millisecond
	// activitySampleCount is the number of times per window that the clients' active backends are counted.
	activitySampleCount = 4
	// An asynchronous standby that is delayedStandbyLag behind has a recovery_min_apply_delay, or is
	// paused: the budget would have been at its minimum all that time. Only its flush lag counts.
	delayedStandbyLag = 5 * time.Minute
)

const activeBackendsSQL = `SELECT count(*) FROM pg_stat_get_activity(NULL)
	WHERE backend_type = 'client backend' AND application_name <> 'cellshift' AND state = 'active' AND coalesce(wait_event_type, 'IO') IN ('IO', 'LWLock')`

// probeCell adds, for period, the active backends and the latency of minimal write transactions to observed.
// Like a neighbour's write, those wait for a CPU, the WAL locks, the flush and any synchronous standby.
// It reports the WAL position of each.
func probeCell(ctx context.Context, conn *pgx.Conn, period time.Duration, observed *window, reportPosition func(float64)) error {
	for range activitySampleCount {
		end := time.Now().Add(period / activitySampleCount)
		var activeCount float64
		if err := conn.QueryRow(ctx, activeBackendsSQL).Scan(&activeCount); err != nil {
			return err
		}
		observed.activeBackends += activeCount / activitySampleCount
		for ; time.Now().Before(end); time.Sleep(probeInterval) {
			start := time.Now()
			var position float64
			if err := conn.QueryRow(ctx, `SELECT (pg_logical_emit_message(true, 'cellshift_probe', '') - '0/0')::float8`).Scan(&position); err != nil {
				return err
			}
			reportWithOmitted(time.Since(start), observed.requests[classProbe].Record)
			reportPosition(position)
		}
	}
	return nil
}

// reportWithOmitted also reports the latency of each probe that was due during a slow one.
// Otherwise a stall of 150 ms, which delays every client, would be one sample in a hundred.
func reportWithOmitted(latency time.Duration, report func(time.Duration)) {
	for ; latency > 0; latency -= probeInterval {
		report(latency)
	}
}

// load is what a cell has to do.
type load struct {
	// Each is true if such a session was used in the last seconds. A router's may be one of its own maintenance.
	hasDirectSessions, hasRouterSessions bool
	standbyLag                           time.Duration
	// counters are the bytes since an arbitrary time, as of readTime.
	counters [resourceCount]float64
	readTime time.Time
}

const loadSQL = `SELECT coalesce(bool_or(application_name <> 'cellshift-router'), false), coalesce(bool_or(application_name = 'cellshift-router'), false),
		(SELECT coalesce(max(CASE WHEN sync_state = 'async' AND replay_lag > $1 THEN flush_lag ELSE replay_lag END), '0') FROM pg_stat_replication r
			WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = r.pid AND slot_type = 'logical')),
		(pg_current_wal_insert_lsn() - '0/0')::float8,
		(SELECT pg_stat_get_db_blocks_fetched(oid) - pg_stat_get_db_blocks_hit(oid) FROM pg_database WHERE datname = current_database()) * current_setting('block_size')::float8,
		@written_pages@ * current_setting('block_size')::float8
	FROM pg_stat_get_activity(NULL)
	WHERE backend_type = 'client backend' AND application_name <> 'cellshift' AND (state = 'active' OR state_change > now() - interval '2 s')`

const writtenPagesSQL = `(SELECT coalesce(sum(writes), 0) FROM pg_stat_io WHERE object = 'relation' AND context = 'normal' AND backend_type <> 'checkpointer')`

func readLoad(ctx context.Context, conn *pgx.Conn, delayedLag time.Duration) (current load, err error) {
	operands := pg.Operands{"written_pages": writtenPagesSQL}
	if conn.PgConn().ParameterStatus("server_version") < "16" { // Its counters include a copy's sequential writes.
		operands["written_pages"] = "0"
	}
	err = conn.QueryRow(ctx, pg.FormatSQL(loadSQL, operands), delayedLag).Scan(&current.hasDirectSessions, &current.hasRouterSessions, &current.standbyLag,
		&current.counters[resourceWAL], &current.counters[resourcePageReads], &current.counters[resourcePageWrites])
	current.readTime = time.Now()
	return current, err
}
