package router_test

import (
	"crypto/tls"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router"
)

func TestThreeWaysToNameTheTenant(t *testing.T) {
	f := newFixture(t)
	f.requireCell(0, f.connectClient("app@1"))
	f.requireCell(1, f.connectClient("app@3"))
	f.requireCell(1, f.connectClient("app", "options", "-c cellshift.tenant=3"))
	f.requireCell(1, f.connectClient("app", "options", "--cellshift.tenant=3"))
	f.requireCell(1, f.connectClient("app", "cellshift.tenant", "3"))

	conn := f.connectClient("app@2")
	f.executeSQL(conn, "SET cellshift.tenant = '3'")
	f.requireCell(1, conn)
	require.Equal(t, "3", f.queryText(conn, "SHOW cellshift.tenant"))
	_, err := conn.PgConn().ExecParams(f.ctx, "set session cellshift.tenant to 1", nil, nil, nil, nil).Close()
	require.NoError(t, err)
	require.Equal(t, "1", f.queryText(conn, "SELECT current_setting('cellshift.tenant')"))
	require.Equal(t, "3", f.queryText(conn, "SET cellshift.tenant = '3'; SELECT org_id FROM item"))
	f.executeSQL(conn, "RESET cellshift.tenant")
	require.Equal(t, "2", f.queryText(conn, "SHOW cellshift.tenant"))
	f.executeSQL(conn, "SET cellshift.tenant = '3'", "DISCARD ALL")
	require.Equal(t, "2", f.queryText(conn, "SHOW cellshift.tenant"))
}

func TestTenantFollowsTransactionRules(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "BEGIN ISOLATION LEVEL SERIALIZABLE", "SET LOCAL work_mem = '7MB'", "SET LOCAL cellshift.tenant = '3'")
	f.requireCell(1, conn)
	require.Equal(t, "serializable 7MB", f.queryText(conn, "SELECT current_setting('transaction_isolation') || ' ' || current_setting('work_mem')"))
	f.executeSQL(conn, "COMMIT")
	f.requireCell(0, conn)

	f.executeSQL(conn, "BEGIN", "SET cellshift.tenant = '3'", "SELECT 1", "ROLLBACK")
	f.requireCell(0, conn)
	f.executeSQL(conn, "BEGIN", "SET cellshift.tenant = '3'", "COMMIT")
	f.requireCell(1, conn)

	f.executeSQL(conn, "BEGIN", "UPDATE item SET n = 5")
	f.requireCode(pgerrcode.ActiveSQLTransaction, f.trySQL(conn, "SET cellshift.tenant = '1'"))
	f.requireCode(pgerrcode.InFailedSQLTransaction, f.trySQL(conn, "SELECT 1"))
	f.executeSQL(conn, "COMMIT")
	require.Equal(t, "0", f.queryText(f.admins[1], "SELECT n FROM item"))
}

func TestFailedChangeOfTenantLeavesNoTenant(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app")
	for sql, code := range map[string]string{
		"SET cellshift.tenant = '404'":                              pgerrcode.InvalidCatalogName,
		"SET cellshift.tenant = 1, 2":                               pgerrcode.SyntaxError,
		"SELECT 1; SET cellshift.tenant = '3'":                      pgerrcode.ActiveSQLTransaction,
		"SELECT set_config('cellshift.tenant', id, false) FROM org": pgerrcode.FeatureNotSupported,
	} {
		f.executeSQL(conn, "SET cellshift.tenant = '1'")
		f.requireCode(code, f.trySQL(conn, sql))
		f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(conn, counterSQL))
	}
}

func TestSetConfigNamesTheTenant(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app")
	require.Equal(t, "3", f.queryText(conn, "SELECT set_config('cellshift.tenant', '3', false)"))
	f.requireCell(1, conn)
	for _, arguments := range [][]any{{"cellshift.tenant", "1", true}, {pgx.QueryExecModeExec, "cellshift.tenant", "1", true}} {
		f.executeSQL(conn, "BEGIN")
		_, err := conn.Exec(f.ctx, "SELECT set_config('shop.user', 'a', true), pg_catalog.set_config($1, $2, $3)", arguments...)
		require.NoError(t, err)
		f.requireCell(0, conn)
		f.executeSQL(conn, incrementSQL, "COMMIT")
		f.requireCell(1, conn)
	}
	require.Equal(t, "2", f.queryText(conn, "SELECT set_config('cellshift.tenant', '1', true); "+counterSQL))
}

func TestLeadingCommentNamesTheTenant(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app")
	for index, comment := range []string{"/* cellshift.tenant=1 */ ", "/* action='show',cellshift.tenant='3' */ "} {
		require.Equal(t, f.cells[index].Name, f.queryText(conn, comment+"SELECT current_database() FROM item"))
		var name string
		require.NoError(t, conn.QueryRow(f.ctx, comment+"SELECT current_database() FROM item WHERE id = $1", 1).Scan(&name))
		require.Equal(t, f.cells[index].Name, name)
		f.executeSQL(conn, comment+"BEGIN", "SELECT FROM item", comment+"SELECT FROM item")
		f.requireCell(index, conn)
		f.requireCode(pgerrcode.ActiveSQLTransaction, f.trySQL(conn, "/* cellshift.tenant=2 */ SELECT 1"))
		f.executeSQL(conn, "ROLLBACK")
		f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(conn, counterSQL))
	}
}

func TestConnectionToCell(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.DefaultCell = "cell-2" })
	for index, database := range []string{"app@cell:cell-1", "app"} {
		conn := f.connectClient(database)
		f.requireCell(index, conn)
		f.executeSQL(conn, "SELECT pg_advisory_lock(1)", "CREATE TABLE account (id int PRIMARY KEY)", "CREATE INDEX CONCURRENTLY ON item (n)",
			"INSERT INTO account VALUES (1)", "SELECT pg_advisory_unlock(1)", "SET cellshift.tenant = '1'")
		f.requireCell(0, conn)
		f.executeSQL(conn, "RESET cellshift.tenant")
		f.requireCell(index, conn)
	}
	// The fence still refuses a write to a tenant of another cell.
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(f.connectClient("app"), "INSERT INTO item VALUES ('1', 2)"))
	_, err := f.tryConnect("app@cell:cell-9")
	require.ErrorContains(t, err, `cell "cell-9" is not registered`)
}

func TestUnusualTenantKeys(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, unusualKey, f.queryText(f.connectClient("app@"+unusualKey), "SHOW cellshift.tenant"))
	conn := f.connectClient("app")
	f.executeSQL(conn, "SET cellshift.tenant = "+pg.QuoteLiteral(unusualKey), "SET client_encoding = 'LATIN1'")
	for _, prefix := range []string{"", "SELECT 1; "} {
		require.Equal(t, "1", f.queryText(conn, prefix+"SELECT count(*) FROM item WHERE org_id = current_setting('cellshift.tenant')"))
	}

	_, err := f.tryConnect("app@003")
	f.requireCode(pgerrcode.InvalidCatalogName, err)
	f.authority.addUnlistedRoute("003", &cellshiftv1.Route{Tenant: "3", Cell: "cell-2", Epoch: 1})
	require.Equal(t, "3", f.queryText(f.connectClient("app@003"), "SHOW cellshift.tenant"))
	_, err = f.tryConnect("app@1", "options", "-c cellshift.tenant=2")
	f.requireCode(pgerrcode.InvalidParameterValue, err)
}

func TestConnectionWithoutTenantReadsOnlyCatalogs(t *testing.T) {
	f := newFixture(t)
	f.executeSQL(f.admins[0], "CREATE FUNCTION count_items() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN count(*) FROM item; END'")
	conn := f.connectClient("app")
	f.executeSQL(conn, "SET application_name = 'setup'", "SELECT 1", ";", "SHOW search_path", "BEGIN", "SELECT version() -- comment", "COMMIT")
	require.Equal(t, "mood", f.queryText(conn, "SELECT typname FROM pg_type WHERE typtype = 'e'"))

	for _, sql := range []string{"SELECT * FROM item", "TABLE item", "SELECT org_id::bool FROM pg_am, public.item", "SELECT count_items()", incrementSQL, "WITH u AS (" + incrementSQL + ") SELECT 1", "LISTEN a"} {
		results, err := conn.PgConn().Exec(f.ctx, sql).ReadAll()
		f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, err)
		for _, result := range results {
			require.Empty(t, result.Rows, sql)
		}
		result := conn.PgConn().ExecParams(f.ctx, sql, nil, nil, nil, nil).Read()
		f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, result.Err)
		require.Empty(t, result.Rows, sql)
	}
	f.executeSQL(conn, "SET cellshift.tenant = 1")
	require.Equal(t, "0", f.queryText(conn, counterSQL))
}

func TestAuthentication(t *testing.T) {
	f := newFixture(t)
	_, err := f.tryConnect("app@1", "password", "wrong")
	f.requireCode(pgerrcode.InvalidPassword, err)
	_, err = f.tryConnect("app@1", "user", "nobody")
	f.requireCode(pgerrcode.InvalidPassword, err)
	_, err = f.tryConnect("app@1", "options", "-c work_mem=banana")
	f.requireCode(pgerrcode.InvalidParameterValue, err)
	f.requireCell(0, f.connectClient("app@1", "max_protocol_version", "3.2"))

	f.startRouter(func(config *router.Config) { config.Users = f.newUsers("unknown to the cell") })
	_, err = f.tryConnect("app@1", "password", "unknown to the cell")
	require.ErrorContains(t, err, `cell "cell-1" refused the router's login`)
}

// createCertificate returns a certificate for 127.0.0.1, and the path of its PEM file.
func createCertificate(t *testing.T) (tls.Certificate, string) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	path := filepath.Join(t.TempDir(), "server.crt")
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return server.TLS.Certificates[0], path
}

func TestClientTLS(t *testing.T) {
	certificate, path := createCertificate(t)
	f := newFixture(t, func(config *router.Config) {
		config.ClientTLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	})
	_, err := f.tryConnect("app@1")
	f.requireCode(pgerrcode.InvalidAuthorizationSpecification, err)
	conn := f.connectClient("app@1", "sslmode", "verify-full", "sslrootcert", path)
	// A failed COPY and a pinned session both interrupt reads of the TLS connection.
	_, err = conn.PgConn().CopyFrom(f.ctx, strings.NewReader(strings.Repeat("invalid\n", 100000)), "COPY item FROM STDIN")
	f.requireCode(pgerrcode.BadCopyFileFormat, err)
	f.executeSQL(conn, "LISTEN a")
	f.requireCell(0, conn)
}

func TestLimits(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.MaxClientCount, config.MaxMessageSize = 2, 1000 })
	conns := []*pgx.Conn{f.connectClient("app@1"), f.connectClient("app@1")}
	_, err := f.tryConnect("app@1")
	f.requireCode(pgerrcode.TooManyConnections, err)
	f.requireCode(pgerrcode.ProtocolViolation, f.trySQL(conns[0], "SELECT '"+strings.Repeat("x", 1000)+"'"))
	f.requireCell(0, conns[1])
}

func TestShutdownLetsTransactionsFinish(t *testing.T) {
	f := newFixture(t)
	idle, open := f.connectClient("app@1"), f.connectClient("app@1")
	f.executeSQL(open, "BEGIN", "INSERT INTO item VALUES ('1', 2)")
	f.executeSQL(f.admins[0], "SELECT pg_advisory_lock(1)")
	result := f.startSQL(f.connectClient("app@1"), "SELECT pg_advisory_xact_lock(1); "+incrementSQL)
	f.waitForActivity(0, "wait_event = 'advisory'")
	go f.stopRouter()
	f.requireCode(pgerrcode.AdminShutdown, idle.PgConn().WaitForNotification(f.ctx))
	f.executeSQL(f.admins[0], "SELECT pg_advisory_unlock(1)")
	require.NoError(t, <-result)
	f.executeSQL(open, incrementSQL, "COMMIT")
	f.requireCode(pgerrcode.AdminShutdown, open.PgConn().WaitForNotification(f.ctx))
	require.Equal(t, "2", f.queryText(f.admins[0], counterSQL))
}

func TestCancelSecretHasTheSizeOfTheProtocolVersion(t *testing.T) {
	f := newFixture(t)
	for version, expectedSize := range map[string]int{"3.0": 4, "3.2": 32} {
		conn := f.connectClient("app@1", "min_protocol_version", version, "max_protocol_version", version)
		require.Len(t, conn.PgConn().SecretKey(), expectedSize)
		result := f.startSQL(conn, "SELECT pg_sleep(1000)")
		f.waitForActivity(0, "wait_event = 'PgSleep'")
		require.NoError(t, conn.PgConn().CancelRequest(f.ctx))
		f.requireCode(pgerrcode.QueryCanceled, <-result)
	}
}
