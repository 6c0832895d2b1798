package fence

import (
	"context"
	"fmt"
	"regexp"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// PublicCatalogObjectsSQL lists the objects in pg_catalog that PUBLIC could use after initdb and that a REVOKE can have changed, with the privilege
// in the syntax of GRANT, and whether the outer name checked_role holds it. pg_init_privs has no row for a function with the default privileges.
const PublicCatalogObjectsSQL = `
	SELECT relname::text AS name, 'SELECT ON pg_catalog.' || quote_ident(relname) AS privilege, has_table_privilege(checked_role, pg_class.oid, 'SELECT') AS is_held
	FROM pg_class JOIN pg_init_privs ON (classoid, objoid, objsubid) = ('pg_class'::regclass, pg_class.oid, 0)
	WHERE relnamespace = 'pg_catalog'::regnamespace AND initprivs @> makeaclitem(0, relowner, 'SELECT', false)
	UNION ALL
	SELECT proname::text, 'EXECUTE ON FUNCTION ' || pg_proc.oid::regprocedure::text, has_function_privilege(checked_role, pg_proc.oid, 'EXECUTE')
	FROM pg_proc LEFT JOIN pg_init_privs ON (classoid, objoid) = ('pg_proc'::regclass, pg_proc.oid)
	WHERE pronamespace = 'pg_catalog'::regnamespace AND pg_proc.oid < 16384 AND proacl IS NOT NULL AND coalesce(initprivs @> makeaclitem(0, proowner, 'EXECUTE', false), true)`

// optionalCatalogFunction is refused by some managed services, and the fence works without it.
const optionalCatalogFunction = "pg_stat_get_wal_receiver"

// ListMissingCatalogPrivileges returns the privileges that the fence's functions need, that PUBLIC has lost, and that the session's role lacks.
func ListMissingCatalogPrivileges(ctx context.Context, querier pg.Querier) (privileges []string, err error) {
	rows, _ := querier.Query(ctx, `SELECT name, privilege FROM (SELECT current_user) AS session(checked_role),
		LATERAL (`+PublicCatalogObjectsSQL+`) AS object WHERE NOT is_held ORDER BY 2`) // ForEachRow returns the error.
	var name, privilege string
	if _, err := pgx.ForEachRow(rows, []any{&name, &privilege}, func() error {
		if name != optionalCatalogFunction && regexp.MustCompile(`\b`+regexp.QuoteMeta(name)+`\b`).MatchString(getRuntimeSQL()) {
			privileges = append(privileges, privilege)
		}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("read the privileges on pg_catalog: %w", err)
	}
	return privileges, nil
}
