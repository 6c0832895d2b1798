// Package cellrole manages the role without superuser under which Cellshift works in a cell that was added with a superuser's DSN.
//
// PostgreSQL runs a table owner's code in whichever role plans a query on the table, and no statement
// drops a session's privileges for good. So the sessions log in as this role, and it owns the schema cellshift.
// The superuser's sessions use only the system catalogs and the schema cellshift_admin.
package cellrole

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/xdg-go/scram"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// NamePrefix starts the name of every cell's role.
const NamePrefix = "cellshift_cell_"

const (
	// maxDatabaseNameLength leaves room in PostgreSQL's 63 bytes for NamePrefix and a digest.
	maxDatabaseNameLength = 39
	scramIterationCount   = 4096
)

// ErrLoginRefused means that a server of the cell does not admit the role.
var ErrLoginRefused = errors.New("a server refuses its login")

// unsupportedMethodPattern matches the errors of pgx for an authentication method that it lacks. They have no type.
var unsupportedMethodPattern = regexp.MustCompile(`failed GSS auth|OAuth authentication required|AuthType\w+ is unimplemented|does not support SCRAM`)

var unsafeNamePattern = regexp.MustCompile(`[^a-z0-9_]`)

// createRoleSQL has the role's name, and then the quoted verifier and database. The last two grants need PostgreSQL 16.
const createRoleSQL = `
	DO $$ BEGIN IF to_regrole('@role@') IS NULL THEN CREATE ROLE @role@; END IF; END $$;
	ALTER ROLE @role@ LOGIN INHERIT BYPASSRLS NOSUPERUSER NOCREATEROLE NOCREATEDB PASSWORD @verifier@ VALID UNTIL 'infinity';
	GRANT CONNECT, CREATE, TEMPORARY ON DATABASE @database@ TO @role@;
	GRANT pg_read_all_stats, pg_signal_backend TO @role@;
	GRANT SET ON PARAMETER session_replication_role, deadlock_timeout, wal_compression TO @role@;
	GRANT USAGE ON LANGUAGE plpgsql, sql TO @role@;
	GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid, pg_replication_origin_session_setup,
		pg_replication_origin_session_reset, pg_replication_origin_session_is_setup, pg_stat_file(text), pg_ls_replslotdir(text), pg_ls_waldir() TO @role@;
	DO $$ BEGIN IF current_setting('server_version_num')::int >= 160000 THEN
		GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot TO @role@;
		GRANT pg_use_reserved_connections TO @role@;
	END IF; END $$`

// IsSuperuser reports whether conn has logged in as a superuser.
func IsSuperuser(conn *pgx.Conn) bool {
	return conn.PgConn().ParameterStatus("is_superuser") == "on"
}

// IsCellRole reports whether conn has logged in as a role that Install has created.
func IsCellRole(conn *pgx.Conn) bool {
	return strings.HasPrefix(conn.Config().User, NamePrefix)
}

// IsLoginError reports whether a server has refused a connection's role or password. A pooler reports a protocol violation.
func IsLoginError(err error) bool {
	return pg.HasCode(err, pgerrcode.InvalidAuthorizationSpecification, pgerrcode.InvalidPassword, pgerrcode.ProtocolViolation) || isUnsupportedMethod(err)
}

func isUnsupportedMethod(err error) bool {
	return err != nil && unsupportedMethodPattern.MatchString(err.Error())
}

// getRoleName returns a plain identifier that differs for different databases, so that their tables' owners share no role.
func getRoleName(database string) string {
	name := unsafeNamePattern.ReplaceAllString(strings.ToLower(database), "_")
	if name == database && len(name) <= maxDatabaseNameLength {
		return NamePrefix + name
	}
	return fmt.Sprintf("%s%.*s_%.4x", NamePrefix, maxDatabaseNameLength, name, sha256.Sum256([]byte(database)))
}

func readDatabaseName(ctx context.Context, admin *pgx.Conn) (database string, err error) {
	if err := admin.QueryRow(ctx, "SELECT current_database()").Scan(&database); err != nil {
		return "", fmt.Errorf("read the database's name: %w", err)
	}
	return database, nil
}

// Install creates or repairs the role of admin's database, makes it the owner of the schema cellshift if that exists, and returns
// adminDSN with the role's credentials. admin must be a superuser's session. The password is that of previousDSN, unless it is empty.
// ErrLoginRefused names the missing line of pg_hba.conf, and leaves no new role behind.
func Install(ctx context.Context, admin *pgx.Conn, adminDSN, previousDSN domain.DSN) (domain.DSN, error) {
	database, err := readDatabaseName(ctx, admin)
	if err != nil {
		return "", err
	}
	role, password := getRoleName(database), rand.Text()
	if previousDSN != "" {
		previous, err := pg.ParseConfig(previousDSN)
		if err != nil {
			return "", err
		}
		password = previous.Password
	}
	var isNew bool
	var hbaLine string
	err = admin.QueryRow(ctx, `SELECT to_regrole($1) IS NULL,
		coalesce('host all ' || $1 || ' ' || inet_client_addr()::text, 'local all ' || $1) || ' scram-sha-256'`, role).Scan(&isNew, &hbaLine)
	if err != nil {
		return "", fmt.Errorf("find role %s: %w", role, err)
	}
	err = createLoginRole(ctx, admin, createRoleSQL, role, password, database)
	if err == nil && isNew {
		err = grantMemberships(ctx, admin, role)
	}
	if err != nil {
		return "", fmt.Errorf("create role %s: %w", role, err)
	}
	dsn := pg.ReplaceLogin(adminDSN, role, password, database)
	if err := checkLogin(ctx, dsn); errors.Is(err, ErrLoginRefused) {
		err = fmt.Errorf("add the line `%s` to the top of pg_hba.conf on every server of the cell, "+
			"with an address that covers all controllers and movers, and reload it. Role %s: %w", hbaLine, role, err)
		if isNew {
			err = errors.Join(err, executeDDL(ctx, admin, formatDropRole(role)))
		}
		return "", err
	} else if err != nil {
		return "", fmt.Errorf("role %s: %w", role, err)
	}
	if err := transferOwnership(ctx, admin, role); err != nil {
		return "", fmt.Errorf("transfer schema cellshift to role %s: %w", role, err)
	}
	if err := installReplicationRole(ctx, admin, dsn); err != nil {
		return "", fmt.Errorf("create the replication role of %s: %w", role, err)
	}
	return dsn, nil
}

// createLoginRole runs template with the operands role, verifier and database.
func createLoginRole(ctx context.Context, admin *pgx.Conn, template, role, password, database string) error {
	verifier, err := formatVerifier(password)
	if err != nil {
		return err
	}
	return executeDDL(ctx, admin, pg.FormatSQL(template, pg.Operands{"role": role, "verifier": pg.QuoteLiteral(verifier), "database": pg.QuoteIdentifier(database)}))
}

// formatVerifier returns the form of password that the server stores, so that the password appears in no statement log.
func formatVerifier(password string) (string, error) {
	client, err := scram.SHA256.NewClient("", password, "")
	if err != nil {
		return "", err
	}
	stored, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: rand.Text(), Iters: scramIterationCount})
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", stored.Iters, encode([]byte(stored.Salt)), encode(stored.StoredKey), encode(stored.ServerKey)), err
}

// checkLogin includes the standbys, since any of them can become the primary. One that has not replayed the role yet refuses only its password.
func checkLogin(ctx context.Context, dsn domain.DSN) error {
	hostErrors, primaryError := pg.CheckLogins(ctx, dsn)
	for _, err := range hostErrors {
		if IsLoginError(err) && strings.Contains(err.Error(), "pg_hba.conf") || isUnsupportedMethod(err) {
			return fmt.Errorf("%w: %w", ErrLoginRefused, err)
		}
	}
	if IsLoginError(primaryError) {
		return fmt.Errorf("%w: %w", ErrLoginRefused, primaryError)
	}
	return primaryError
}

// ReconcileAccess gives the cell's role access to the tables that the event triggers have not reported.
// It does nothing in a session of another role.
func ReconcileAccess(ctx context.Context, conn *pgx.Conn) error {
	if !IsCellRole(conn) {
		return nil
	}
	if err := executeDDL(ctx, conn, "SELECT cellshift_admin.reconcile()"); err != nil {
		return fmt.Errorf("update the privileges of role %s: %w", conn.Config().User, err)
	}
	return nil
}

// Uninstall drops the schema cellshift_admin, the role and its replication role, unless the schema cellshift exists.
func Uninstall(ctx context.Context, admin *pgx.Conn) error {
	database, err := readDatabaseName(ctx, admin)
	if err != nil {
		return err
	}
	role := getRoleName(database)
	if err := revokeGrantsInOtherDatabases(ctx, admin, role); err != nil {
		return err
	}
	script := "DROP SCHEMA IF EXISTS cellshift_admin CASCADE;" + formatDropRole(role) + formatDropRole(pg.GetReplicationRoleName(role))
	block := "BEGIN IF to_regnamespace('cellshift') IS NULL THEN EXECUTE " + pg.QuoteLiteral(script) + "; END IF; END"
	if err := executeDDL(ctx, admin, "DO "+pg.QuoteLiteral(block)); err != nil {
		return fmt.Errorf("drop role %s: %w", role, err)
	}
	return nil
}

// revokeGrantsInOtherDatabases revokes the grants to role in each database in which it owns nothing, unless admin's database has the schema cellshift.
// An isolated tenant's database has copies of them. A database in which that fails keeps the role from being dropped.
func revokeGrantsInOtherDatabases(ctx context.Context, admin *pgx.Conn, role string) error {
	var databases []string
	if err := admin.QueryRow(ctx, `SELECT ARRAY(SELECT datname::text FROM pg_shdepend JOIN pg_database ON pg_database.oid = dbid
		WHERE refclassid = 'pg_authid'::regclass AND refobjid = to_regrole($1) AND datname <> current_database() AND to_regnamespace('cellshift') IS NULL
		GROUP BY datname HAVING bool_and(deptype IN ('a', 'i')))`, role).Scan(&databases); err != nil {
		return fmt.Errorf("list the databases with grants to role %s: %w", role, err)
	}
	for _, database := range databases {
		config := admin.Config()
		config.Database = database
		conn, err := pg.ConnectConfig(ctx, config)
		if err == nil {
			err = executeDDL(ctx, conn, "DROP OWNED BY "+role)
			pg.Close(conn)
		}
		if err != nil {
			slog.Warn("cannot revoke the grants to a removed cell's role", "role", role, "database", database, "error", err)
		}
	}
	return nil
}

// formatDropRole returns the statement that drops role if it exists. One on which another database depends, such as a restored dump, only loses its login.
func formatDropRole(role string) string {
	return pg.FormatSQL(`DO $$ BEGIN
		IF to_regrole('@role@') IS NULL THEN RETURN; END IF;
		DROP OWNED BY @role@;
		BEGIN
			DROP ROLE @role@;
		EXCEPTION WHEN dependent_objects_still_exist THEN
			ALTER ROLE @role@ NOLOGIN NOREPLICATION NOBYPASSRLS PASSWORD NULL;
		END; END $$;`, pg.Operands{"role": role})
}
