package pg

import (
	"context"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/domain"
)

const (
	moverParameter = "cellshift.mover_key"
	moverLockClass = "1129533526"

	// markMoverSQL shows moverParameter to other sessions, as a lock that nothing requests in a conflicting mode. It does nothing without that parameter.
	markMoverSQL = `SELECT pg_catalog.pg_advisory_lock_shared(` + moverLockClass + `, pg_catalog.hashtext(pg_catalog.current_setting('` + moverParameter + `', true)))`
)

// AddMoverKey returns a DSN whose sessions EndStalledMoverSessions attributes to the mover with moverKey.
func AddMoverKey(dsn domain.DSN, moverKey string) domain.DSN {
	return addParameter(dsn, moverParameter, moverKey)
}

// EndStalledMoverSessions terminates the movers' sessions that wait for their client in a transaction, and whose state
// is older than minimumAge, except those of liveMoverKeys. It returns their number.
func EndStalledMoverSessions(ctx context.Context, querier Querier, liveMoverKeys []string, minimumAge time.Duration) (sessionCount int64, err error) {
	tag, err := querier.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM pg_stat_activity
		WHERE CASE WHEN datname = current_database() AND usename = session_user AND xact_start IS NOT NULL AND wait_event_type = 'Client'
			AND state_change < clock_timestamp() - $2::interval THEN pid IN (
				SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND classid = `+moverLockClass+`
					AND objid NOT IN (SELECT hashtext(unnest($1::text[]))::oid)) END`, liveMoverKeys, minimumAge)
	if err != nil {
		return 0, fmt.Errorf("end the sessions of silent movers: %w", err)
	}
	return tag.RowsAffected(), nil
}
