package throttle

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	probeInterval = 7 * time.Millisecond
	// An asynchronous standby that is delayedStandbyLag behind has a recovery_min_apply_delay, or is
	// paused: the budget would have been at its minimum all that time. Only its flush lag counts.
	delayedStandbyLag = 5 * time.Minute
)

// measureCommits reports, for period, the latency of minimal write transactions. Like a
// neighbour's write, they wait for a CPU, the WAL locks, the flush and any synchronous standby.
func measureCommits(ctx context.Context, pool *pg.Pool, period time.Duration, report func(time.Duration)) error {
	return pool.Use(ctx, func(conn *pgx.Conn) error {
		for end := time.Now().Add(period); time.Now().Before(end); time.Sleep(probeInterval) {
			start := time.Now()
			if _, err := conn.PgConn().Exec(ctx, `SELECT pg_logical_emit_message(true, 'cellshift_probe', '')`).ReadAll(); err != nil {
				return err
			}
			reportWithOmitted(time.Since(start), report)
		}
		return nil
	})
}

// reportWithOmitted also reports the latency of each probe that was due during a slow one.
// Otherwise a stall of 150 ms, which delays every client, would be one sample in a hundred.
func reportWithOmitted(latency time.Duration, report func(time.Duration)) {
	for ; latency > 0; latency -= probeInterval {
		report(latency)
	}
}

// load is what else a cell has to do.
type load struct {
	// hasClients is true if an application has used the server in the last seconds.
	hasClients bool
	standbyLag time.Duration
}

func readLoad(ctx context.Context, pool *pg.Pool, delayedLag time.Duration) (current load, err error) {
	err = pool.Use(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT
			EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'client backend' AND application_name <> 'cellshift'
				AND (state = 'active' OR state_change > now() - interval '2 s')),
			(SELECT coalesce(max(CASE WHEN sync_state = 'async' AND replay_lag > $1 THEN flush_lag ELSE replay_lag END), '0') FROM pg_stat_replication r
				WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = r.pid AND slot_type = 'logical'))`, delayedLag).Scan(&current.hasClients, &current.standbyLag)
	})
	return current, err
}
