package cellrole

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const createReplicationRoleSQL = `
	DO $$ BEGIN IF to_regrole('@role@') IS NULL THEN CREATE ROLE @role@; END IF; END $$;
	ALTER ROLE @role@ LOGIN INHERIT REPLICATION NOBYPASSRLS NOSUPERUSER NOCREATEROLE NOCREATEDB PASSWORD @verifier@ VALID UNTIL 'infinity';
	GRANT CONNECT ON DATABASE @database@ TO @role@;
	DO $$ BEGIN IF current_setting('server_version_num')::int >= 160000 THEN GRANT pg_use_reserved_connections TO @role@; END IF; END $$`

// installReplicationRole gives REPLICATION to a second role, which runs none of the application's code. The cell's role,
// whose DSN is roleDSN, has it only if a server refuses the second one.
func installReplicationRole(ctx context.Context, admin *pgx.Conn, roleDSN domain.DSN) error {
	login, err := pg.ParseConfig(roleDSN)
	if err != nil {
		return err
	}
	replicationRole := pg.GetReplicationRoleName(login.User)
	if err := createLoginRole(ctx, admin, createReplicationRoleSQL, replicationRole, login.Password, login.Database); err != nil {
		return err
	}
	switch err := checkLogin(ctx, pg.ReplaceLogin(roleDSN, replicationRole, login.Password, login.Database)); {
	case errors.Is(err, ErrLoginRefused):
		slog.WarnContext(ctx, "the cell's role keeps REPLICATION, which a table's owner can obtain; admit the replication role in pg_hba.conf and repeat `cell add`",
			"replication_role", replicationRole, "error", err)
		return executeDDL(ctx, admin, fmt.Sprintf("ALTER ROLE %s REPLICATION; %s", login.User, formatDropRole(replicationRole)))
	case err != nil:
		return err
	}
	return executeDDL(ctx, admin, fmt.Sprintf("ALTER ROLE %s NOREPLICATION; SELECT cellshift_admin.grant_catalog_access()", login.User))
}

// NeedsReplicationRole reports whether Install should run because conn's role has no replication role that can log in.
// With acceptsOwnPrivilege, a role that has REPLICATION itself needs none.
func NeedsReplicationRole(ctx context.Context, conn *pgx.Conn, acceptsOwnPrivilege bool) (bool, error) {
	var hasOwnPrivilege bool
	if err := conn.QueryRow(ctx, "SELECT rolreplication FROM pg_roles WHERE rolname = current_user").Scan(&hasOwnPrivilege); err != nil {
		return false, fmt.Errorf("read the role's REPLICATION privilege: %w", err)
	}
	if hasOwnPrivilege {
		return !acceptsOwnPrivilege, nil
	}
	access, err := pg.ReadSlotAccess(ctx, conn)
	if err != nil || !access.UsesReplicationRole() {
		return err == nil, err
	}
	if err = pg.ExecuteWithReplication(ctx, conn, "SELECT"); IsLoginError(err) || pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
		return true, nil
	}
	return false, err
}
