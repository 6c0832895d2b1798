package fence

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
)

// openCreationSQL describes a transaction that has created a relation which no other can see yet. Such a transaction locks
// the relation's schema, which tells a temporary table from a permanent one.
const openCreationSQL = `
	SELECT cellshift.has_event_triggers(), CASE WHEN cellshift.has_event_triggers() THEN '' ELSE coalesce((
		SELECT min(description) FROM cellshift.open_transaction WHERE NOT is_cellshift AND identifier IN (
			SELECT virtualtransaction FROM pg_locks WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) GROUP BY 1
			HAVING bool_or(locktype = 'relation' AND mode = 'AccessExclusiveLock' AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation))
				AND bool_or(classid = 'pg_namespace'::regclass AND NOT EXISTS (SELECT FROM pg_namespace WHERE oid = objid AND starts_with(nspname, 'pg_'))))), '') END`

// FindOpenCreation describes an open transaction that has created a table, or returns "". It searches only on a cell
// without the event triggers, which would make a freeze wait for that transaction.
func FindOpenCreation(ctx context.Context, querier pg.Querier) (description string, hasEventTriggers bool, err error) {
	if err := querier.QueryRow(ctx, openCreationSQL).Scan(&hasEventTriggers, &description); err != nil {
		return "", false, fmt.Errorf("search for open migrations: %w", err)
	}
	return description, hasEventTriggers, nil
}
