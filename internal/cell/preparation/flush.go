package preparation

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/throttle"
)

// ErrNoFlush means that the server cannot have the function that flushes its file system.
var ErrNoFlush = errors.New("the mover cannot flush the cell's file system")

const flushFunctionName = "cellshift_admin." + throttle.FlushFunction

// createFlushSQL defines a function whose command has no input but the OIDs of tablespaces. `sync -f` calls syncfs. An fsync
// of single files would write less, but would consume a write error that the checkpointer's own fsync has to report.
const createFlushSQL = `CREATE OR REPLACE FUNCTION ` + flushFunctionName + `() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE format('COPY (SELECT WHERE false) TO PROGRAM %L', concat('exec sync -f base', (
        SELECT string_agg(' pg_tblspc/' || oid::text, '') FROM pg_tablespace WHERE oid >= 16384
            AND (SELECT oid FROM pg_database WHERE datname = current_database()) IN (SELECT pg_tablespace_databases(oid)))));
END $$`

// revokeFlushSQL also covers the grantees of ALTER DEFAULT PRIVILEGES.
const revokeFlushSQL = `DO $$ BEGIN EXECUTE 'REVOKE ALL ON FUNCTION ` + flushFunctionName + ` FROM ' || (
    SELECT concat('PUBLIC', string_agg(', ' || grantee::regrole::text, '')) FROM pg_catalog.pg_proc, pg_catalog.aclexplode(proacl)
    WHERE oid = '` + flushFunctionName + `'::regproc AND grantee NOT IN (0, proowner)); END $$`

// flushStateSQL returns the cell's role, or NULL unless a superuser owns the schema cellshift_admin.
const flushStateSQL = `SELECT current_setting('is_superuser')::boolean,
	EXISTS (SELECT FROM pg_proc WHERE proname = $1 AND pronamespace = to_regnamespace('cellshift_admin')),
	(SELECT nspowner::regrole::text FROM pg_namespace WHERE nspname = 'cellshift'
		AND EXISTS (SELECT FROM pg_namespace JOIN pg_roles ON pg_roles.oid = nspowner WHERE nspname = 'cellshift_admin' AND rolsuper))`

// ListFlushStatements returns the statements that create the flush function, or that drop it if restores is true. It returns none if that is done already.
func ListFlushStatements(ctx context.Context, conn *pgx.Conn, restores bool) ([]string, error) {
	var isSuperuser, hasFunction bool
	var cellRole *string
	if err := conn.QueryRow(ctx, flushStateSQL, throttle.FlushFunction).Scan(&isSuperuser, &hasFunction, &cellRole); err != nil {
		return nil, fmt.Errorf("look up %s: %w", flushFunctionName, err)
	}
	switch {
	case hasFunction != restores:
		return nil, nil
	case !isSuperuser:
		return nil, fmt.Errorf("%w: only a superuser can create or drop %s", ErrNoFlush, flushFunctionName)
	case restores:
		return []string{"DROP FUNCTION " + flushFunctionName}, nil
	case cellRole == nil:
		return nil, fmt.Errorf("%w: `cell add` did not have a superuser's DSN, so there is no schema cellshift_admin", ErrNoFlush)
	}
	return []string{
		createFlushSQL, revokeFlushSQL, "GRANT EXECUTE ON FUNCTION " + flushFunctionName + " TO " + *cellRole,
		"SELECT " + flushFunctionName + "()",
	}, nil
}

// ExecuteFlushStatements runs the result of ListFlushStatements in one transaction, so a server without `sync -f` does not keep the function.
func ExecuteFlushStatements(ctx context.Context, conn *pgx.Conn, statements []string) error {
	if len(statements) == 0 {
		return nil
	}
	if err := fence.ExecuteDDL(ctx, conn, strings.Join(statements, ";")); err != nil {
		return fmt.Errorf("%w: %w", ErrNoFlush, err)
	}
	return nil
}
