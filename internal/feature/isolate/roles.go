package isolate

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/cellrole"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// placeholderComment marks a role that exists only so that the restore can repeat the grants to the template's cell role.
const placeholderComment = "Cellshift placeholder during cell add --from"

// missingRolesSQL returns the statements that create the roles of a database on a server that has the roles $1. The roles are those on which
// the database depends and those in $2, with their members, and the roles that all these are members of. @roles@ has the passwords, if it is pg_authid.
const missingRolesSQL = `
WITH RECURSIVE
cell_database AS (SELECT oid, datdba FROM pg_database WHERE datname = current_database()),
ordinary AS (SELECT oid FROM pg_roles WHERE NOT starts_with(rolname, 'pg_') AND NOT starts_with(rolname, '@cell_prefix@')),
membership AS (SELECT DISTINCT ON (roleid, member) roleid, member, admin_option, to_jsonb(m) AS options FROM pg_auth_members m
    WHERE member IN (TABLE ordinary) ORDER BY roleid, member, to_jsonb(m) ->> 'inherit_option' DESC, to_jsonb(m) ->> 'set_option' DESC),
used(oid) AS (
    SELECT refobjid FROM pg_shdepend, cell_database d WHERE refclassid = 'pg_authid'::regclass AND (dbid = d.oid OR classid = 'pg_database'::regclass AND objid = d.oid)
    UNION SELECT datdba FROM cell_database
    UNION SELECT setrole FROM pg_db_role_setting JOIN cell_database ON oid = setdatabase
    UNION SELECT oid FROM pg_roles WHERE rolname = ANY ($2::name[])
    UNION SELECT member FROM membership JOIN used ON oid = roleid WHERE roleid IN (TABLE ordinary)),
needed(oid) AS (TABLE used UNION SELECT roleid FROM membership JOIN needed ON oid = member),
missing AS (SELECT *, oid IN (TABLE ordinary) AS is_ordinary FROM @roles@ WHERE oid IN (TABLE needed) AND rolname <> ALL ($1::name[]) AND NOT starts_with(rolname, 'pg_'))
SELECT statement, role_name, lacks_password FROM (
    SELECT 1, concat(format('CREATE ROLE %I CONNECTION LIMIT %s', rolname, rolconnlimit), CASE WHEN rolcanlogin THEN ' LOGIN' END, CASE WHEN NOT rolinherit THEN ' NOINHERIT' END,
            CASE WHEN rolsuper THEN ' SUPERUSER' END, CASE WHEN rolcreatedb THEN ' CREATEDB' END, CASE WHEN rolcreaterole THEN ' CREATEROLE' END,
            CASE WHEN rolreplication THEN ' REPLICATION' END, CASE WHEN rolbypassrls THEN ' BYPASSRLS' END,
            ' PASSWORD ' || quote_literal(nullif(rolpassword, '********')), ' VALID UNTIL ' || quote_literal(rolvaliduntil::text)),
        rolname::text, rolcanlogin AND rolpassword IS NOT DISTINCT FROM '********'
    FROM missing WHERE is_ordinary
    UNION ALL
    SELECT 1, format('CREATE ROLE %1$I; COMMENT ON ROLE %1$I IS %2$L', rolname, '` + placeholderComment + `'), '', false FROM missing WHERE NOT is_ordinary
    UNION ALL
    SELECT 2, format('GRANT %s TO %s', roleid::regrole, member::regrole) || coalesce(
        ' WITH ADMIN ' || admin_option::text || ', INHERIT ' || (options ->> 'inherit_option') || ', SET ' || (options ->> 'set_option'), CASE WHEN admin_option THEN ' WITH ADMIN OPTION' ELSE '' END), '', false
    FROM membership WHERE member IN (TABLE needed) AND (member IN (SELECT oid FROM missing) OR roleid IN (SELECT oid FROM missing) AND pg_get_userbyid(member) <> session_user)
    UNION ALL
    SELECT 3, format(` + settingFormatSQL + `, option_name, option_value, format('ROLE %I', rolname)), '', false
    FROM pg_db_role_setting JOIN missing ON oid = setrole, pg_options_to_table(setconfig) WHERE setdatabase = 0 AND is_ordinary
) AS change(step, statement, role_name, lacks_password) ORDER BY step, role_name`

// CreatedRole is a role that ProvisionDatabase has created.
type CreatedRole struct {
	Name string
	// LacksPassword is true for a login role whose password only a superuser of the template can read.
	LacksPassword bool
}

// createMissingRoles changes no role that the server has. It is one transaction.
func createMissingRoles(ctx context.Context, template, server *pgx.Conn, declared []string) (created []CreatedRole, err error) {
	existing, err := queryTexts(ctx, server, "SELECT rolname::text FROM pg_roles")
	if err != nil {
		return nil, err
	}
	operands := pg.Operands{"roles": "pg_roles", "cell_prefix": cellrole.NamePrefix}
	if cellrole.IsSuperuser(template) {
		operands["roles"] = "pg_authid"
	}
	var statement string
	var role CreatedRole
	rows, _ := template.Query(ctx, pg.FormatSQL(missingRolesSQL, operands), existing, declared) // ForEachRow reports the error.
	defer rows.Close()
	err = pgx.BeginFunc(ctx, server, func(pgx.Tx) error {
		_, err := pgx.ForEachRow(rows, []any{&statement, &role.Name, &role.LacksPassword}, func() error {
			if role.Name != "" {
				created = append(created, role)
			}
			_, err := server.Exec(ctx, statement)
			return err
		})
		return err
	})
	return created, err
}

// grantOwners makes role a member of the owners of the template's relations, as far as the template's session is one.
func grantOwners(ctx context.Context, templateDSN domain.DSN, server *pgx.Conn, role string) error {
	template, err := pg.Connect(ctx, templateDSN)
	if err != nil {
		return err
	}
	defer pg.Close(template)
	owners, err := queryTexts(ctx, template, `SELECT rolname::text FROM pg_roles WHERE NOT rolsuper AND NOT starts_with(rolname, 'pg_') AND NOT starts_with(rolname, $1)
		AND oid IN (SELECT relowner FROM pg_class WHERE oid >= 16384 UNION SELECT datdba FROM pg_database WHERE datname = current_database())
		AND pg_has_role(oid, 'USAGE') AND NOT current_setting('is_superuser')::boolean`, cellrole.NamePrefix)
	if err != nil {
		return err
	}
	// The server's role of that name can be privileged, unlike the template's.
	return executeGenerated(ctx, server, server, `SELECT format('GRANT %I TO %I', rolname, $2::text) FROM pg_roles
		WHERE rolname = ANY ($1::name[]) AND NOT rolsuper AND NOT pg_has_role($2::name, oid, 'USAGE')`, owners, role)
}

// dropPlaceholders needs an administrator's session in the only database that has grants to them.
func dropPlaceholders(ctx context.Context, admin *pgx.Conn) error {
	return executeGenerated(ctx, admin, admin, `SELECT format('GRANT %1$I TO CURRENT_USER; DROP OWNED BY %1$I; DROP ROLE %1$I', rolname) FROM pg_roles
		WHERE shobj_description(oid, 'pg_authid') = $1 AND NOT rolcanlogin`, placeholderComment)
}
