package fleet

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/pg"
)

// After a restart, the application's pools can take every connection before the monitor does. The cell then refuses their
// writes until a confirmation that cannot log in. The superuser has reserved connections, but must not confirm the cell
// itself, because a table's owner can replace the fence's functions. So it ends a few of the application's sessions.

const (
	evictionInterval = time.Second
	// monitorSessionCount is the number of sessions that a monitor always has.
	monitorSessionCount = 2
)

// evictSessionsSQL frees $1 ordinary connections. It takes sessions outside a transaction first, and none that holds an advisory lock between transactions.
const evictSessionsSQL = `
	SELECT count(pg_terminate_backend(pid)) FROM (
		SELECT pid FROM pg_stat_activity JOIN pg_roles ON pg_roles.oid = usesysid
		WHERE backend_type = 'client backend' AND datname = current_database() AND NOT rolsuper AND NOT starts_with(rolname, $2)
			AND (state = 'idle' AND pid NOT IN (SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND pid IS NOT NULL) OR wait_event = 'PgSleep')
		ORDER BY state = 'idle' DESC, backend_start DESC
		LIMIT greatest(0, $1::int + (SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend')
			- current_setting('max_connections')::int + current_setting('superuser_reserved_connections')::int)
	) AS evicted`

// evictionSchedule limits the evictions of a monitor's loops.
type evictionSchedule struct {
	mutex sync.Mutex
	// refusalTime is that of the first refusal since the last login or eviction.
	refusalTime time.Time
}

// isDue records the outcome of a login, and reports whether the cell has been full for evictionInterval.
func (schedule *evictionSchedule) isDue(loginError error) bool {
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	isFull := pg.HasCode(loginError, pgerrcode.TooManyConnections)
	if isFull && schedule.refusalTime.IsZero() {
		schedule.refusalTime = time.Now()
	}
	isDue := isFull && time.Since(schedule.refusalTime) > evictionInterval
	if isDue || !isFull {
		schedule.refusalTime = time.Time{}
	}
	return isDue
}

// freeConnections makes room for the monitor on a full cell that awaits its confirmation, and reports whether it has ended a session.
func (m *monitor) freeConnections(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, reconcileTimeout)
	defer cancel()
	record, evictedCount := m.fleet.store.Cells.Get(m.name), 0
	if record.GetRoleDsn() == "" || !m.fleet.store.IsAvailable() {
		return false
	}
	if err := useSuperuser(ctx, m.name, record, func(admin session) error {
		if hasRestarted, err := hasRestartedSinceConfirmation(ctx, admin); err != nil || !hasRestarted {
			return err
		}
		return admin.QueryRow(ctx, evictSessionsSQL, monitorSessionCount, cellrole.NamePrefix).Scan(&evictedCount)
	}); err != nil {
		slog.Debug("cannot free a connection", "cell", m.name, "error", err)
	}
	if evictedCount > 0 {
		slog.Warn("ended sessions of a restarted cell that had no connection for its confirmation", "cell", m.name, "session_count", evictedCount)
	}
	return evictedCount > 0
}

// hasRestartedSinceConfirmation runs no code of the schema cellshift: COPY refuses a view, and plans no query.
func hasRestartedSinceConfirmation(ctx context.Context, admin session) (hasRestarted bool, err error) {
	var row strings.Builder
	if _, err := admin.PgConn().CopyTo(ctx, &row, "COPY cellshift.confirmed_server (start_time, timeline) TO STDOUT"); err != nil {
		return false, fmt.Errorf("read cellshift.confirmed_server: %w", err)
	}
	startTime, timeline, isConfirmed := strings.Cut(strings.TrimSpace(row.String()), "\t")
	if !isConfirmed {
		return false, nil
	}
	err = admin.QueryRow(ctx, `SELECT $1::text::timestamptz <> pg_postmaster_start_time()
		OR $2::text::int <> ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int`, startTime, timeline).Scan(&hasRestarted)
	return hasRestarted, err
}
