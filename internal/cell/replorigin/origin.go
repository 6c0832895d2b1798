// Package replorigin gives Cellshift's write sessions the replication origins by which other consumers of a cell's log can skip their writes.
package replorigin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// originSlotsLifetime is how long jobs that start together share the standbys' number of origin slots.
const originSlotsLifetime = 5 * time.Second

// PrefixSQL starts the names of this database's replication origins, which are server-wide.
const PrefixSQL = `(SELECT 'cellshift_' || oid::text || '_' FROM pg_database WHERE datname = current_database())`

// OriginFunctions are the functions with which a write session uses a replication origin.
const OriginFunctions = "pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid, pg_replication_origin_session_setup"

// CanUseOrigins reports whether the session's role may call OriginFunctions. A move does not need them, and a managed service may not grant them.
func CanUseOrigins(ctx context.Context, querier pg.Querier) (isAllowed bool, err error) {
	err = querier.QueryRow(ctx, `SELECT bool_and(has_function_privilege(name::regproc, 'EXECUTE')) FROM string_to_table('`+OriginFunctions+`', ', ') name`).Scan(&isAllowed)
	if err != nil {
		return false, fmt.Errorf("read the privileges on replication origins: %w", err)
	}
	return isAllowed, nil
}

// SetUpOrigin gives the session a replication origin, and returns its name. That is empty if the role may not use origins.
func SetUpOrigin(ctx context.Context, conn *pgx.Conn) (string, error) {
	if canUseOrigins, err := CanUseOrigins(ctx, conn); err != nil || !canUseOrigins {
		return "", err
	}
	for index := 0; ; index++ {
		// The session-level lock reserves the name until the connection ends.
		var origin string
		err := conn.QueryRow(ctx, `SELECT name, i FROM (SELECT `+PrefixSQL+` || i::text, i FROM generate_series($1::int, 1000) i OFFSET 0) origins(name, i)
			WHERE pg_try_advisory_lock(hashtextextended(name, 0)) LIMIT 1`, index).Scan(&origin, &index)
		if err != nil {
			return "", fmt.Errorf("reserve replication origin: %w", err)
		}
		name := pg.QuoteLiteral(origin)
		err = createOrigin(ctx, conn, name)
		if errors.Is(err, pg.ErrSessionLimit) {
			// Origins that no session uses can fill a limit that has fallen, as it does when a standby stops answering.
			if err := DropIdleOrigins(ctx, conn); err != nil && !pg.HasCode(err, pgerrcode.ObjectInUse) {
				return "", fmt.Errorf("drop idle replication origins: %w", err)
			}
			err = createOrigin(ctx, conn, name)
		}
		if err == nil {
			_, err = conn.Exec(ctx, fmt.Sprintf(`SELECT pg_replication_origin_session_setup(%s)`, name))
		}
		switch {
		case err == nil:
			return origin, nil
		case pg.HasCode(err, pgerrcode.ConfigurationLimitExceeded):
			return "", fmt.Errorf("%w: %w", pg.ErrSessionLimit, err)
		case !pg.HasCode(err, pgerrcode.ObjectInUse, pgerrcode.UniqueViolation):
			// In use: an exiting backend releases its locks before its origin.
			return "", fmt.Errorf("set up replication origin %s: %w", origin, err)
		}
	}
}

// getOriginLimitSQL returns the number of origins that movers may create on a server with slotCount
// slots. It leaves one slot for other uses, unless that is the last.
func getOriginLimitSQL(slotCount int32) string {
	return fmt.Sprintf(`(SELECT CASE WHEN free_count > 1 THEN free_count - 1 ELSE greatest(free_count, 0) END
		FROM (SELECT %d - count(*) FROM pg_replication_origin WHERE NOT starts_with(roname, 'cellshift_')) slots(free_count))`, slotCount)
}

// GetOriginCapacity returns how many write sessions the server and its standbys allow.
func GetOriginCapacity(ctx context.Context, conn *pgx.Conn) (capacity int32, err error) {
	if canUseOrigins, err := CanUseOrigins(ctx, conn); err != nil || !canUseOrigins {
		return math.MaxInt16, err
	}
	slotCount, err := pg.GetOriginSlotCount(ctx, conn, originSlotsLifetime)
	if err == nil {
		err = conn.QueryRow(ctx, "SELECT "+getOriginLimitSQL(slotCount)).Scan(&capacity)
	}
	return capacity, err
}

// createOrigin creates the origin called name, an SQL constant, unless it exists. If the origins of all movers
// then exceed the limit, it drops this one before it has reached a standby's slots, and returns pg.ErrSessionLimit.
func createOrigin(ctx context.Context, conn *pgx.Conn, name string) error {
	// Each try of a job has refreshed the count. A new session must not wait for a standby that hangs.
	slotCount, err := pg.GetOriginSlotCount(ctx, conn, math.MaxInt64)
	if err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, pg.FormatSQL(`SELECT pg_replication_origin_create(@name@) WHERE pg_replication_origin_oid(@name@) IS NULL`, pg.Operands{"name": name})); err != nil {
		return err
	}
	tag, err := conn.Exec(ctx, fmt.Sprintf(`SELECT pg_replication_origin_drop(%s)
		WHERE (SELECT count(*) FROM pg_replication_origin WHERE starts_with(roname, 'cellshift_')) > %s`, name, getOriginLimitSQL(slotCount)))
	if err == nil && tag.RowsAffected() > 0 {
		return fmt.Errorf("%w: it or a standby has no free replication origin among %d (max_active_replication_origins, or max_replication_slots before PostgreSQL 18)", pg.ErrSessionLimit, slotCount)
	}
	return err
}

// DropIdleOrigins drops this database's origins that no session uses, since each one
// occupies one of the server's few origin slots.
func DropIdleOrigins(ctx context.Context, querier pg.Querier) error {
	_, err := querier.Exec(ctx, `SELECT pg_replication_origin_drop(roname) FROM (SELECT roname FROM pg_replication_origin WHERE starts_with(roname, `+PrefixSQL+`) OFFSET 0) origins
		WHERE pg_try_advisory_xact_lock(hashtextextended(roname, 0))`)
	return err
}
