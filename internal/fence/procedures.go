package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

// runningProceduresSQL has the running statements, oldest first, of the backends whose last procedure a router has guarded for tenant $1.
const runningProceduresSQL = `
	SELECT concat(pid, ' ', extract(epoch FROM query_start)), format('procedure of pid %s (role %s, application "%s"), running for %s',
		pid, usename, application_name, date_trunc('second', clock_timestamp() - query_start))
	FROM pg_stat_activity
	WHERE state = 'active' AND pid IN (SELECT pid FROM cellshift.advisory_lock WHERE key = 1129533516::bigint << 32 | hashtext($1)::oid::bigint)
	ORDER BY query_start`

type runningProcedure struct{ Identifier, Description string }

// WaitForProcedures returns when the tenant's routed CALL and DO statements that now run have ended. A procedure is guarded once, and can
// commit, so no transaction covers it. report is as for WaitForWriters.
func WaitForProcedures(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, report func(description string)) error {
	var awaited map[string]bool
	return pollUntil(ctx, func() (bool, error) {
		rows, _ := conn.Query(ctx, runningProceduresSQL, tenant) // CollectRows reports the error.
		procedures, err := pgx.CollectRows(rows, pgx.RowToStructByPos[runningProcedure])
		if err != nil {
			return false, fmt.Errorf("list running procedures: %w", err)
		}
		if awaited == nil {
			awaited = map[string]bool{}
			for _, procedure := range procedures {
				awaited[procedure.Identifier] = true
			}
		}
		for _, procedure := range procedures {
			if awaited[procedure.Identifier] {
				if report != nil {
					report(AddRemedy(procedure.Description))
				}
				return false, nil
			}
		}
		return true, nil
	})
}
