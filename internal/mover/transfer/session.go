package transfer

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// originPrefixSQL starts the names of this database's replication origins, which are server-wide.
const originPrefixSQL = `(SELECT 'cellshift_' || oid || '_' FROM pg_database WHERE datname = current_database())`

// SetUpReadSession prepares a connection for the statements that this package generates.
func SetUpReadSession(ctx context.Context, conn *pgx.Conn) error {
	// Comparisons of keys need the operators of extension types. The streams are the
	// unit of parallelism, so that the throttle controls all of it.
	_, err := conn.Exec(ctx, `SET max_parallel_workers_per_gather = 0; SET work_mem = '32MB';
		SELECT set_config('search_path', 'pg_catalog, public, ' || string_agg(DISTINCT extnamespace::regnamespace::text, ', ') || ', pg_temp', false) FROM pg_extension`)
	return err
}

// SetUpWriteSession also exempts the connection from the fence, and marks its writes with
// a replication origin, by which other consumers of the log can skip them. An origin
// serves one session at a time; if the server has none left, the error is pg.ErrSessionLimit.
func SetUpWriteSession(ctx context.Context, conn *pgx.Conn) error {
	if err := SetUpReadSession(ctx, conn); err != nil {
		return err
	}
	if err := fence.EnableMoverSession(ctx, conn); err != nil {
		return err
	}
	for index := 0; ; index++ {
		// The session-level lock reserves the name until the connection ends.
		var origin string
		err := conn.QueryRow(ctx, `SELECT name, i FROM (SELECT `+originPrefixSQL+` || i, i FROM generate_series($1::int, 1000) i OFFSET 0) origins(name, i)
			WHERE pg_try_advisory_lock(hashtextextended(name, 0)) LIMIT 1`, index).Scan(&origin, &index)
		if err != nil {
			return fmt.Errorf("reserve replication origin: %w", err)
		}
		name := pg.QuoteLiteral(origin)
		_, err = conn.Exec(ctx, fmt.Sprintf(`SELECT pg_replication_origin_create(%s) WHERE pg_replication_origin_oid(%[1]s) IS NULL`, name))
		if err == nil {
			_, err = conn.Exec(ctx, fmt.Sprintf(`SELECT pg_replication_origin_session_setup(%s)`, name))
		}
		switch {
		case err == nil:
			return nil
		case pg.HasCode(err, pgerrcode.ConfigurationLimitExceeded):
			return fmt.Errorf("%w: %w", pg.ErrSessionLimit, err)
		case !pg.HasCode(err, pgerrcode.ObjectInUse, pgerrcode.UniqueViolation):
			// In use: an exiting backend releases its locks before its origin.
			return fmt.Errorf("set up replication origin %s: %w", origin, err)
		}
	}
}

// GetOriginCapacity returns how many write sessions the server allows, leaving one origin for other uses.
func GetOriginCapacity(ctx context.Context, querier pg.Querier) (capacity int32, err error) {
	err = querier.QueryRow(ctx, `SELECT greatest(1, coalesce(current_setting('max_active_replication_origins', true), current_setting('max_replication_slots'))::int
		- 1 - (SELECT count(*) FROM pg_replication_origin WHERE NOT starts_with(roname, 'cellshift_')))`).Scan(&capacity)
	return capacity, err
}

// DropIdleOrigins drops this database's origins that no session uses, since each one
// occupies one of the server's few origin slots.
func DropIdleOrigins(ctx context.Context, querier pg.Querier) error {
	_, err := querier.Exec(ctx, `SELECT pg_replication_origin_drop(roname) FROM (SELECT roname FROM pg_replication_origin WHERE starts_with(roname, `+originPrefixSQL+`) OFFSET 0) origins
		WHERE pg_try_advisory_xact_lock(hashtextextended(roname, 0))`)
	return err
}
