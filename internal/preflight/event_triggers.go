package preflight

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
)

// checkEventTriggers refuses a cell that fails fence.ProbeEventTriggers. A target has the old copy after a revert, whose cutover waits for them instead.
func (r *run) checkEventTriggers(ctx context.Context) (problems []*problem, err error) {
	if r.IsRevert {
		return nil, nil
	}
	checkCell := func(conn *pgx.Conn, name domain.CellName) error {
		exists, err := fence.ProbeEventTriggers(ctx, conn)
		if err == nil && !exists {
			problems = append(problems, newBlocker("privileges",
				fmt.Sprintf("cell %s lacks the fence's event triggers, so after a migration it could accept and lose the writes of a tenant that has left", name),
				fence.EventTriggerRemedy))
		}
		return err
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
	var canCreate bool
	err := r.sessions.useSession(ctx, func(current session) error {
		return current.target.QueryRow(ctx, canCreateEventTriggersSQL).Scan(&canCreate)
	})
	if err != nil || canCreate {
		return nil, err
	}
	return []*problem{newBlocker("privileges", fmt.Sprintf("the role of cell %s cannot create the fence's event triggers in a new database", r.TargetName),
		"repeat `cellshift cell add` with a superuser's DSN")}, nil
}
