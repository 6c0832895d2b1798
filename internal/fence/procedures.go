package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// runningProceduresSQL has the statements that may be CALL or DO, oldest first. The text can be truncated within a leading comment.
const runningProceduresSQL = `
	SELECT concat(pid, ' ', extract(epoch FROM query_start)), format('procedure of pid %s (role %s, application "%s"), running for %s',
		pid, usename, application_name, date_trunc('second', clock_timestamp() - query_start))
	FROM pg_stat_activity
	WHERE datname = current_database() AND backend_type = 'client backend' AND state = 'active'
		AND NOT (application_name = 'cellshift' AND usename = SESSION_USER)
		AND query COLLATE "C" ~* '^([\s;]|--[^\n\r]*)*((call|do)\M|/\*.*\*/.*\m(call|do)\M|/\*([^*]|\*[^/])*$|$)'
	ORDER BY query_start`

type runningProcedure struct{ Identifier, Description string }

// WaitForProcedures returns when the application's CALL and DO statements that now run have ended. A procedure is guarded once, and can
// commit, so no transaction or lock covers it. report is as for WaitForWriters.
func WaitForProcedures(ctx context.Context, conn *pgx.Conn, report func(description string)) error {
	var awaited map[string]bool
	return pollUntil(ctx, func() (bool, error) {
		rows, _ := conn.Query(ctx, runningProceduresSQL) // CollectRows reports the error.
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
