package fence

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
)

// EventTriggerRemedy gives a cell the current event triggers.
const EventTriggerRemedy = "repeat `cellshift cell add` with a superuser's DSN, or run as a superuser: `SELECT cellshift.create_event_triggers()`"

// HasEventTriggers reports whether a migration updates the fence in its own transaction. No tenant may leave or enter another cell: only
// an event trigger runs between a statement that creates a table, or replaces its owner column, and the next write to the old copy.
func HasEventTriggers(ctx context.Context, querier pg.Querier) (exists bool, err error) {
	if err := querier.QueryRow(ctx, "SELECT cellshift.has_event_triggers()").Scan(&exists); err != nil {
		return false, fmt.Errorf("check the event triggers: %w", err)
	}
	return exists, nil
}
