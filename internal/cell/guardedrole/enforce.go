package guardedrole

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// uninstallSQL keeps a restricted role that another database of the server uses. A session can have created objects in it.
const uninstallSQL = `DO $$ DECLARE login regrole; restricted regrole; BEGIN
	FOR login IN SELECT setrole FROM pg_db_role_setting JOIN pg_database ON pg_database.oid = setdatabase, unnest(setconfig) AS setting
		WHERE datname = current_database() AND starts_with(setting, 'role=@prefix@')
	LOOP
		EXECUTE format('ALTER ROLE %s IN DATABASE %I RESET role', login, current_database());
	END LOOP;
	FOR restricted, login IN SELECT DISTINCT ON (roleid) roleid, member FROM pg_auth_members JOIN pg_roles ON pg_roles.oid = roleid
		WHERE starts_with(rolname, '@prefix@') AND pg_has_role(roleid, 'USAGE') ORDER BY roleid, admin_option
	LOOP
		EXECUTE format('REASSIGN OWNED BY %1$s TO %2$s; DROP OWNED BY %1$s', restricted, login);
		CONTINUE WHEN EXISTS (SELECT FROM pg_db_role_setting WHERE 'role=' || pg_get_userbyid(restricted) = ANY (setconfig));
		BEGIN
			EXECUTE format('DROP ROLE %s', restricted);
		EXCEPTION WHEN dependent_objects_still_exist OR insufficient_privilege THEN
			NULL;
		END;
	END LOOP; END $$`

// IsInstalled reports cheaply whether the server has any restricted role.
func IsInstalled(ctx context.Context, querier pg.Querier) (isInstalled bool, err error) {
	err = querier.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_roles WHERE pg_catalog.starts_with(rolname, $1))", fence.RestrictedRolePrefix).Scan(&isInstalled)
	return isInstalled, err
}

// Enforce guards exactly the roles of scope, and writes nothing if they are. conn is a session of the fence's owner. Only if the cell needs
// a statement does Enforce call useAdministrator, which must run its argument in the most privileged session that it has.
func (scope Scope) Enforce(ctx context.Context, conn *pgx.Conn, useAdministrator func(func(*pgx.Conn) error) error) error {
	// A role whose default has been reset can have new unguarded sessions.
	if err := scope.recordRoles(ctx, conn); err != nil {
		return err
	}
	if statements, err := scope.ListStatements(ctx, conn); err != nil || len(statements) == 0 {
		return err
	}
	if err := useAdministrator(func(admin *pgx.Conn) error { return scope.executeStatements(ctx, admin) }); err != nil {
		return err
	}
	return scope.recordRoles(ctx, conn)
}

// executeStatements lists the statements itself, because a table's owner can run code in a session of the cell's role.
func (scope Scope) executeStatements(ctx context.Context, admin *pgx.Conn) error {
	statements, err := scope.ListStatements(ctx, admin)
	if err != nil {
		return err
	}
	err = executeDDL(ctx, admin, strings.Join(statements, ";"))
	if pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
		return fmt.Errorf("role %s cannot apply guarded_roles (%w); %s", admin.Config().User, err, FormatRemedy(statements))
	} else if err != nil {
		return fmt.Errorf("apply guarded_roles: %w", err)
	}
	return nil
}

// FormatRemedy returns the instruction to run statements, a result of ListStatements.
func FormatRemedy(statements []string) string {
	return "run as an administrator: `" + strings.Join(statements, "; ") + "`"
}

// ListRecordedRoles returns those of roles whose enforcement has begun on the cell.
func ListRecordedRoles(ctx context.Context, querier pg.Querier, roles []domain.RoleName) ([]domain.RoleName, error) {
	rows, _ := querier.Query(ctx, "SELECT role_name::text FROM cellshift.guarded_role") // CollectRows reports the error.
	recorded, err := pgx.CollectRows(rows, pgx.RowTo[domain.RoleName])
	if err != nil {
		return nil, fmt.Errorf("read cellshift.guarded_role: %w", err)
	}
	return slices.DeleteFunc(recorded, func(role domain.RoleName) bool { return !slices.Contains(roles, role) }), nil
}

// Uninstall gives every role its own default again, and drops the restricted roles as far as admin may.
func Uninstall(ctx context.Context, admin *pgx.Conn) error {
	if isInstalled, err := IsInstalled(ctx, admin); err != nil || !isInstalled {
		return err
	}
	if err := executeDDL(ctx, admin, pg.FormatSQL(uninstallSQL, pg.Operands{"prefix": fence.RestrictedRolePrefix})); err != nil {
		return fmt.Errorf("run `ALTER ROLE ... IN DATABASE ... RESET role` for each guarded role as an administrator: %w", err)
	}
	return nil
}

// executeDDL runs sql in one transaction, which the event triggers ignore.
func executeDDL(ctx context.Context, conn *pgx.Conn, sql string) error {
	return fence.ExecuteDDL(ctx, conn, "SET LOCAL cellshift.is_installing = on; SET LOCAL synchronous_commit = local;"+sql)
}
