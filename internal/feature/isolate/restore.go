package isolate

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// expressionEntryPattern matches the archive entries whose statements can evaluate an expression, and the sequences between them.
// 2604 is the OID of pg_attrdef.
var expressionEntryPattern = regexp.MustCompile(
	`^\d+; (2604 \d+ DEFAULT|\d+ \d+ (TABLE|FOREIGN TABLE|INDEX|(CHECK |FK )?CONSTRAINT|DOMAIN|STATISTICS|(MATERIALIZED )?VIEW|POLICY|TRIGGER|RULE|FUNCTION|PROCEDURE|SEQUENCE)) `)

// temporaryGrantsSQL returns a GRANT and its REVOKE for each privilege that role $1, or an owner in $2, lacks until the archive's own grants are restored.
const temporaryGrantsSQL = `
SELECT format('GRANT %s TO %I', privilege, role_name), format('REVOKE %s FROM %I', privilege, role_name) FROM (
    SELECT format('%s ON SCHEMA %I', name, nspname), role_name FROM pg_namespace, unnest($2::text[]) role_name, unnest('{USAGE, CREATE}'::text[]) name
    WHERE NOT starts_with(nspname, 'pg_') AND nspname <> 'information_schema' AND NOT has_schema_privilege(role_name, oid, name)
    UNION ALL
    SELECT 'REFERENCES ON ' || oid::regclass::text, $1::text FROM pg_class
    WHERE oid >= 16384 AND relkind IN ('r', 'p') AND NOT has_table_privilege($1::text, oid, 'REFERENCES')
) AS lacking(privilege, role_name)`

// restoreEntries passes the archive's entries to restore, in their order. A statement can call the application's code in the
// session's role, so those for the objects of the cell role's owners get to.RoleDSN.
func restoreEntries(ctx context.Context, entries string, to Access, restore func(entries []string, dsn domain.DSN) error) error {
	lines := slices.DeleteFunc(strings.Split(entries, "\n"), func(line string) bool { return line == "" || line[0] == ';' })
	if to.RoleDSN == to.AdminDSN {
		return restore(lines, to.AdminDSN)
	}
	config, err := pg.ParseConfig(to.RoleDSN)
	if err != nil {
		return err
	}
	admin, err := pg.Connect(ctx, to.AdminDSN)
	if err != nil {
		return err
	}
	defer pg.Close(admin)
	var owners []string
	err = admin.QueryRow(ctx, `SELECT array_agg(rolname) FROM pg_roles WHERE pg_has_role($1, oid, 'USAGE') AND NOT starts_with(rolname, 'pg_')`, config.User).Scan(&owners)
	if err != nil {
		return fmt.Errorf("list the memberships of role %s: %w", config.User, err)
	}
	needsRole := func(line string) bool {
		return expressionEntryPattern.MatchString(line) && slices.ContainsFunc(owners, func(owner string) bool { return strings.HasSuffix(line, " "+owner) })
	}
	for len(lines) > 0 && err == nil {
		usesRole := needsRole(lines[0])
		count := slices.IndexFunc(lines, func(line string) bool { return needsRole(line) != usesRole })
		if count < 0 {
			count = len(lines)
		}
		if usesRole {
			err = runWithTemporaryGrants(ctx, admin, config.User, owners, func() error { return restore(lines[:count], to.RoleDSN) })
		} else {
			err = restore(lines[:count], to.AdminDSN)
		}
		lines = lines[count:]
	}
	return err
}

// runWithTemporaryGrants does not revoke them if work fails, since the database is then dropped.
func runWithTemporaryGrants(ctx context.Context, admin *pgx.Conn, role string, owners []string, work func() error) error {
	var grants, revocations strings.Builder
	var grant, revocation string
	rows, _ := admin.Query(ctx, temporaryGrantsSQL, role, owners) // ForEachRow reports the error.
	_, err := pgx.ForEachRow(rows, []any{&grant, &revocation}, func() error {
		grants.WriteString(grant + ";")
		revocations.WriteString(revocation + ";")
		return nil
	})
	if err == nil {
		err = admin.PgConn().Exec(ctx, "SET LOCAL synchronous_commit = off;"+grants.String()).Close()
	}
	if err != nil {
		return fmt.Errorf("grant role %s the privileges for the restore: %w", role, err)
	}
	if err := work(); err != nil {
		return err
	}
	return admin.PgConn().Exec(ctx, "SET LOCAL synchronous_commit = off;"+revocations.String()).Close()
}
