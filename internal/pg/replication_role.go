package pg

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// replicationRoleSuffix has a character that no name of a cell's role has.
	replicationRoleSuffix = "$replication"
	maxRoleNameLength     = 63

	// serverInstanceSQL identifies a database of one running server.
	serverInstanceSQL = `(SELECT concat(oid, '/', extract(epoch FROM pg_postmaster_start_time())) FROM pg_database WHERE datname = current_database())`
)

// GetReplicationRoleName returns the name of the role that has REPLICATION instead of role.
func GetReplicationRoleName(role string) string {
	if len(role+replicationRoleSuffix) > maxRoleNameLength {
		role = fmt.Sprintf("%.42s$%.4x", role, sha256.Sum256([]byte(role)))
	}
	return role + replicationRoleSuffix
}

// SlotAccess is the way in which a session's role uses the replication slots of its server.
type SlotAccess struct {
	// replicationRole is empty if the session's role uses them itself.
	replicationRole string
	serverInstance  string
}

// ReadSlotAccess returns the access of the role of querier's session.
func ReadSlotAccess(ctx context.Context, querier Querier) (access SlotAccess, err error) {
	var role string
	var replicationRoles []string
	if err := querier.QueryRow(ctx, `SELECT current_user::text, ARRAY(SELECT rolname::text FROM pg_roles WHERE rolreplication AND starts_with(rolname, 'cellshift_')), `+serverInstanceSQL).
		Scan(&role, &replicationRoles, &access.serverInstance); err != nil {
		return SlotAccess{}, fmt.Errorf("find the replication role: %w", err)
	}
	if name := GetReplicationRoleName(role); slices.Contains(replicationRoles, name) && !slices.Contains(replicationRoles, role) {
		access.replicationRole = name
	}
	return access, nil
}

// UsesReplicationRole reports whether another role, with the same password, has REPLICATION instead of the session's.
func (access SlotAccess) UsesReplicationRole() bool { return access.replicationRole != "" }

// OpenSession connects to the same server with a role that has REPLICATION, and changes config to do so.
// The caller must use only pg_catalog, since the application's code can replace any object of the schema cellshift.
func (access SlotAccess) OpenSession(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	if access.UsesReplicationRole() {
		config.User = access.replicationRole
		config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
			if err := setUpSession(ctx, conn); err != nil {
				return err
			}
			results, err := conn.Exec(ctx, "SELECT "+serverInstanceSQL).ReadAll()
			if err != nil {
				return err
			}
			if actual := string(results[0].Rows[0][0]); actual != access.serverInstance {
				return fmt.Errorf("the database and start time of the primary are %s, expected %s", actual, access.serverInstance)
			}
			return nil
		}
	}
	return pgconn.ConnectConfig(ctx, config)
}

// ExecuteWithReplication runs sql, which must use only pg_catalog, on the server of conn with a role that has REPLICATION.
func ExecuteWithReplication(ctx context.Context, conn *pgx.Conn, sql string) error {
	access, err := ReadSlotAccess(ctx, conn)
	if err != nil {
		return err
	}
	session := conn.PgConn()
	if access.UsesReplicationRole() {
		if session, err = access.OpenSession(ctx, &conn.Config().Config); err != nil {
			return err
		}
		defer func() { _ = session.Close(ctx) }() // The socket is closed in any case.
	}
	return session.Exec(ctx, sql).Close()
}

// DropSlots runs template on conn in one message. Its operand drop_slot is a function that drops one of Cellshift's slots.
func DropSlots(ctx context.Context, conn *pgx.Conn, template string) error {
	access, err := ReadSlotAccess(ctx, conn)
	if err != nil {
		return err
	}
	function := "pg_drop_replication_slot"
	if access.UsesReplicationRole() {
		function = "cellshift_admin.drop_slot"
	}
	return conn.PgConn().Exec(ctx, FormatSQL(template, Operands{"drop_slot": function})).Close()
}
