package fence

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/pg"
)

// vacuumedRelationsSQL lists those of the tables in $1, and of their partitions, that an autovacuum worker has locked. Such a worker has no role.
const vacuumedRelationsSQL = `
	SELECT string_agg(DISTINCT 'ONLY ' || (pg_identify_object('pg_class'::regclass, relation, 0)).identity, ', '),
		(SELECT 2 * setting::int + 1000 FROM pg_settings WHERE name = 'deadlock_timeout')
	FROM pg_locks JOIN pg_stat_activity USING (pid)
	WHERE usesysid IS NULL AND datname = current_database() AND database = datid AND mode = 'ShareUpdateExclusiveLock' AND granted
		AND (relation = ANY ($1::oid[]) OR relation IN (SELECT relid FROM unnest($1::oid[]) AS root, pg_partition_tree(root)))`

// formatAutovacuumLock returns the statements that take relations from the autovacuum workers, or "".
//
// The server cancels a worker only for a lock request that has waited for deadlock_timeout, which exceeds ddlLockTimeout.
// SHARE UPDATE EXCLUSIVE conflicts with the worker but not with reads and writes, so these do not queue behind that wait.
func formatAutovacuumLock(ctx context.Context, querier pg.Querier, relations []uint32) (string, error) {
	if len(relations) == 0 {
		return "", nil
	}
	var names *string
	var timeoutMilliseconds int
	if err := querier.QueryRow(ctx, vacuumedRelationsSQL, relations).Scan(&names, &timeoutMilliseconds); err != nil {
		return "", fmt.Errorf("look for autovacuum workers: %w", err)
	}
	if names == nil {
		return "", nil
	}
	return fmt.Sprintf("SET LOCAL lock_timeout = %d; LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE; SET LOCAL lock_timeout TO DEFAULT;", timeoutMilliseconds, *names), nil
}
