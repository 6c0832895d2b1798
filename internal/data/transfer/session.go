package transfer

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/replorigin"
)

// sessionSettingsSQL makes the streams the unit of parallelism, so that the throttle controls all of it. Without backend_flush_after,
// the kernel writes the session's dirty pages in one burst, behind which every commit waits. Reads dirty pages too, with hint bits.
const sessionSettingsSQL = `SET max_parallel_workers_per_gather = 0; SET work_mem = '32MB'; SET backend_flush_after = '256kB';` + CompressWALSQL

// CompressWALSQL makes a session compress its page images, if the server does not and the role may. Reads log images too, with hint bits.
const CompressWALSQL = `SELECT set_config(name, 'lz4', false) FROM pg_settings
	WHERE name = 'wal_compression' AND setting = 'off' AND 'lz4' = ANY (enumvals) AND has_parameter_privilege('wal_compression', 'SET');`

// SetUpReadSession prepares a connection for the statements that this package generates.
func SetUpReadSession(ctx context.Context, conn *pgx.Conn) error {
	// A transfer's source session is idle for as long as the target writes, which has no bound. It holds no lock, snapshot or origin then.
	_, err := conn.Exec(ctx, sessionSettingsSQL+"SET idle_session_timeout = 0")
	return err
}

// SetUpWriteSession is like SetUpReadSession, but keeps the idle timeout. It exempts the connection from the fence, and marks its writes with
// a replication origin, by which other consumers of the log can skip them. An origin
// serves one session at a time; if the server has none left, the error is pg.ErrSessionLimit.
func SetUpWriteSession(ctx context.Context, conn *pgx.Conn) error {
	if _, err := conn.Exec(ctx, sessionSettingsSQL); err != nil {
		return err
	}
	if err := fence.EnableMoverSession(ctx, conn); err != nil {
		return err
	}
	_, err := replorigin.SetUpOrigin(ctx, conn)
	return err
}
