package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

// runningProceduresSQL has the backends, oldest statement first, on which a router has guarded a procedure of tenant $1, and has not seen its end.
// Such a backend is idle if the router has not sent the statement yet.
const runningProceduresSQL = `
	SELECT pid, format('procedure of pid %s (role %s, application "%s"), %s for %s', pid, usename, application_name,
		CASE state WHEN 'idle' THEN 'waiting for its router' ELSE 'running' END, date_trunc('second', clock_timestamp() - query_start))
	FROM pg_stat_activity RIGHT JOIN cellshift.advisory_lock USING (pid)
	WHERE key = 1129533516::bigint << 32 | hashtext($1)::oid::bigint
	ORDER BY query_start`

type runningProcedure struct {
	PID         int32
	Description string
}

// WaitForProcedures returns when the tenant's routed CALL and DO statements that have passed their guard have ended. A procedure is guarded once, and can
// commit, so no transaction covers it. report is as for WaitForWriters.
func WaitForProcedures(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, report func(description string)) error {
	var awaited map[int32]bool
	return pollUntil(ctx, func() (bool, error) {
		rows, _ := conn.Query(ctx, runningProceduresSQL, tenant) // CollectRows reports the error.
		procedures, err := pgx.CollectRows(rows, pgx.RowToStructByPos[runningProcedure])
		if err != nil {
			return false, fmt.Errorf("list running procedures: %w", err)
		}
		if awaited == nil {
			awaited = map[int32]bool{}
			for _, procedure := range procedures {
				awaited[procedure.PID] = true
			}
		}
		for _, procedure := range procedures {
			if awaited[procedure.PID] {
				if report != nil {
					report(AddRemedy(procedure.Description))
				}
				return false, nil
			}
		}
		return true, nil
	})
}
