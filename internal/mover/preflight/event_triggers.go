package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
)

const eventTriggersSQL = `SELECT cellshift.has_event_triggers(), waives_event_triggers FROM cellshift.installation`

// checkEventTriggers refuses a cell on which a migration could let the old copy accept writes: only an event trigger runs between
// a statement that creates a table, or replaces its owner column, and the next write. A target has the old copy after a revert.
func (r *run) checkEventTriggers(ctx context.Context) (problems []*problem, err error) {
	if r.IsRevert {
		return nil, nil
	}
	// The source's waiver includes the target, which can be a database that the move has just created.
	var isWaived bool
	checkCell := func(conn *pgx.Conn, name domain.CellName) error {
		var hasEventTriggers, hasWaiver bool
		if err := conn.QueryRow(ctx, eventTriggersSQL).Scan(&hasEventTriggers, &hasWaiver); err != nil {
			return fmt.Errorf("check the event triggers of cell %s: %w", name, err)
		}
		if isWaived = isWaived || hasWaiver; !hasEventTriggers && !isWaived {
			problems = append(problems, newBlocker("privileges",
				fmt.Sprintf("cell %s lacks the fence's event triggers, so after a migration it could accept and lose the writes of a tenant that has left", name),
				"repeat `cellshift cell add` with a superuser's DSN, or run as a superuser: `SELECT cellshift.create_event_triggers()`; "+
					"or if the service allows none, and every write passes a router or check_owner, run as Cellshift's role: `UPDATE cellshift.installation SET waives_event_triggers = true`"))
		}
		return nil
	}
	err = r.sessions.useSession(ctx, func(current session) error {
		if err := checkCell(current.source, r.SourceName); err != nil {
			return err
		}
		return checkCell(current.target, r.TargetName)
	})
	return problems, err
}

// canCreateEventTriggersSQL is true if the cell has a superuser's DSN, or if its role owns the event triggers.
const canCreateEventTriggersSQL = `SELECT to_regnamespace('cellshift_admin') IS NOT NULL
	OR EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cellshift_sql_drop' AND pg_has_role(evtowner, 'MEMBER'))`

// checkIsolatedEventTriggers refuses an isolation whose new database checkEventTriggers would refuse.
func (r *run) checkIsolatedEventTriggers(ctx context.Context) ([]*problem, error) {
	if !r.needsIsolation {
		return nil, nil
	}
	var isWaived, canCreate bool
	err := r.sessions.useSession(ctx, func(current session) error {
		if err := current.source.QueryRow(ctx, eventTriggersSQL).Scan(nil, &isWaived); err != nil {
			return err
		}
		return current.target.QueryRow(ctx, canCreateEventTriggersSQL).Scan(&canCreate)
	})
	if err != nil || isWaived || canCreate {
		return nil, err
	}
	return []*problem{newBlocker("privileges", fmt.Sprintf("the role of cell %s cannot create the fence's event triggers in a new database", r.TargetName),
		fmt.Sprintf("repeat `cellshift cell add` with a superuser's DSN; or run on cell %s: `UPDATE cellshift.installation SET waives_event_triggers = true`, "+
			"and after the move, as a superuser in the new database: `SELECT cellshift.create_event_triggers()`", r.SourceName))}, nil
}
