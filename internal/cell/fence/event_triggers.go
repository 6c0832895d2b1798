package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// EventTriggerRemedy gives a cell the current event triggers.
const EventTriggerRemedy = "repeat `cellshift cell add` with a superuser's DSN, or run as a superuser: `SELECT cellshift.create_event_triggers()`" +
	", and remove any `event_triggers = off` from the settings of the server, the database and the roles"

// HasEventTriggers reports whether a migration updates the fence in its own transaction. No tenant may leave or enter another cell: only
// an event trigger runs between a statement that creates a table, or replaces its owner column, and the next write to the old copy.
func HasEventTriggers(ctx context.Context, querier pg.Querier) (exists bool, err error) {
	if err := querier.QueryRow(ctx, "SELECT cellshift.has_event_triggers()").Scan(&exists); err != nil {
		return false, fmt.Errorf("check the event triggers: %w", err)
	}
	return exists, nil
}

// probeEventTriggersSQL is one message, so a paused client cannot leave its transaction open. record_ddl assigns the setting.
const probeEventTriggersSQL = `BEGIN READ WRITE; SELECT ` + skipEventTriggersSQL + `; COMMENT ON SCHEMA cellshift IS 'probe';
	SELECT current_setting('cellshift.catalog_change_level', true) <> '' OR NOT cellshift.sees_all_ddl(); ROLLBACK`

// ProbeEventTriggers is HasEventTriggers, and also requires that a command, which it rolls back, fires them. Those of an earlier release ignore that command, and pass.
func ProbeEventTriggers(ctx context.Context, conn *pgx.Conn) (hasFired bool, err error) {
	if exists, err := HasEventTriggers(ctx, conn); err != nil || !exists {
		return false, err
	}
	results, err := conn.PgConn().Exec(ctx, probeEventTriggersSQL).ReadAll()
	if err != nil {
		return false, fmt.Errorf("probe the event triggers: %w", err)
	}
	return string(results[len(results)-2].Rows[0][0]) == "t", nil
}
