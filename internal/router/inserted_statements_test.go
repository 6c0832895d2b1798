package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// runInBothProtocols gives test a function that runs one statement.
func runInBothProtocols(t *testing.T, test func(f *fixture, runSQL func(*pgx.Conn, string) error)) {
	t.Run("simple", func(t *testing.T) {
		f := newFixture(t)
		test(f, f.trySQL)
	})
	t.Run("extended", func(t *testing.T) {
		f := newFixture(t)
		test(f, func(conn *pgx.Conn, sql string) error {
			return conn.PgConn().ExecParams(f.ctx, sql, nil, nil, nil, nil).Read().Err
		})
	})
}

func TestAutocommitNotificationFollowsACutover(t *testing.T) {
	runInBothProtocols(t, func(f *fixture, runSQL func(*pgx.Conn, string) error) {
		sender, blocker, listener := f.connectClient("app@1"), pgtest.Connect(f.t, f.cells[0].AdminDSN), pgtest.Connect(f.t, f.cells[1].AdminDSN)
		f.executeSQL(blocker, "SELECT pg_advisory_lock(1)")
		f.executeSQL(listener, "LISTEN jobs")
		sent := runInBackground(func() error { return runSQL(sender, "SELECT pg_advisory_xact_lock(1), pg_notify('jobs', 'first')") })
		f.waitForActivity(0, "wait_event = 'advisory'")
		f.moveTenant()
		f.executeSQL(blocker, "SELECT pg_advisory_unlock(1)")
		require.NoError(f.t, <-sent)
		notification, err := listener.WaitForNotification(f.ctx)
		require.NoError(f.t, err)
		require.Equal(f.t, "first", notification.Payload)
	})
}

func TestComputedSettingNameCannotChangeTheTenant(t *testing.T) {
	runInBothProtocols(t, func(f *fixture, runSQL func(*pgx.Conn, string) error) {
		pgtest.Exec(f.t, f.cells[0].AppDSN, "CREATE FUNCTION assign(text, text) RETURNS text LANGUAGE sql AS 'SELECT set_config($1, $2, true)'")
		for _, template := range []string{"SELECT set_config(lower('%s'), '3', true)", "SELECT assign('%s', '3')"} {
			for _, database := range []string{"app@1", "app@cell:cell-1"} {
				conn := f.connectClient(database)
				f.requireCode(pgerrcode.FeatureNotSupported, runSQL(conn, fmt.Sprintf(template, "cellshift.tenant")))
				f.executeSQL(conn, "BEGIN")
				require.NoError(f.t, runSQL(conn, fmt.Sprintf(template, "shop.user")))
				f.requireCode(pgerrcode.FeatureNotSupported, runSQL(conn, fmt.Sprintf(template, "cellshift.tenant")))
				f.requireCode(pgerrcode.InFailedSQLTransaction, runSQL(conn, "SELECT 1"))
				f.executeSQL(conn, "ROLLBACK")
			}
		}
	})
}

// The first statement of each connection has a full check, and one that can notify has a commit guard.
func TestQueryWithAnExecutedGuardHasTheResponsesOfADirectConnection(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE TABLE label (name text UNIQUE INITIALLY DEFERRED)")
	for _, sql := range []string{
		"SELECT current_query(), 1.5, pg_notify('jobs', '')",
		"SELECT current_query() AS a_name_that_the_parser_truncates_because_it_has_more_than_63_bytes",
		"UPDATE item SET n = 0 WHERE org_id = '1'",
		"INSERT INTO label VALUES ('a'), ('a') RETURNING name, pg_notify('jobs', '')",
		"NOTIFY jobs; INSERT INTO label VALUES ('a'), ('a')",
		"SELECT missing, pg_notify('jobs', '') FROM item",
		"COPY (SELECT 1, pg_notify('jobs', '')) TO STDOUT",
	} {
		f.startRouter()
		requests := []messages{{&pgproto3.Query{String: sql}}, {&pgproto3.Query{String: sql}}}
		require.Equal(t, recordResponses(t, pgtest.Connect(t, f.cells[0].AppDSN), requests), recordResponses(t, f.connectClient("app@1"), requests), sql)
	}
}

func TestResetRestoresStartupValuesWithoutASnapshot(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1", "search_path", `"My, ""Schema""",PUBLIC`, "shop.name", `a'\b`, "DateStyle", "SQL, DMY")
	f.executeSQL(conn, "BEGIN", "RESET ALL", "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
	require.Equal(t, `"My, ""Schema""", public|a'\b|SQL, DMY`,
		f.queryText(conn, "SELECT concat_ws('|', current_setting('search_path'), current_setting('shop.name'), current_setting('DateStyle'))"))
}

func TestIsolationLevelCanFollowListenAndNotify(t *testing.T) {
	const isolationSQL = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"
	runInBothProtocols(t, func(f *fixture, runSQL func(*pgx.Conn, string) error) {
		for _, requests := range [][]string{{"BEGIN", "LISTEN jobs", "NOTIFY jobs", isolationSQL}, {"BEGIN", "NOTIFY jobs", isolationSQL}} {
			conn := f.connectClient("app@1")
			for _, sql := range requests {
				require.NoError(f.t, runSQL(conn, sql), sql)
			}
			f.executeSQL(conn, "COMMIT", strings.Join(requests, "; "))
			require.Equal(f.t, "repeatable read", f.queryText(conn, "SELECT current_setting('transaction_isolation')"))
			f.executeSQL(conn, "COMMIT", "UNLISTEN *")
		}
		conn := f.connectClient("app@1")
		f.executeSQL(conn, "BEGIN")
		require.NoError(f.t, runSQL(conn, "LISTEN jobs"))
		f.moveTenantUnannounced()
		f.requireCode(pgerrcode.SerializationFailure, runSQL(conn, "COMMIT"))
	})
}

func TestReplayProbeIgnoresTheLockOfALockingRead(t *testing.T) {
	f := newFixture(t)
	f.beginKnownMove()
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "BEGIN", "SELECT FROM item WHERE org_id = '1' AND id = 0 FOR UPDATE")
	require.Equal(t, "1", f.queryText(f.admins[0], `SELECT count(*) FROM pg_locks JOIN pg_database ON oid = database
		WHERE locktype = 'advisory' AND classid = 1129533516 AND datname = current_database()`))
	f.runCutover()
	f.executeSQL(conn, incrementSQL, "COMMIT")
	require.Equal(t, "1", f.queryText(f.admins[1], counterSQL))
}

func TestReplayOfALockTakesNoSnapshot(t *testing.T) {
	f := newFixture(t)
	f.beginKnownMove()
	conn := f.connectClient("app@1", editsSetting, "on")
	f.executeSQL(conn, "BEGIN", "LOCK org IN ACCESS SHARE MODE")
	f.runCutover()
	f.executeSQL(conn, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; "+incrementSQL, "COMMIT")
	require.Equal(t, "1", f.queryText(f.admins[1], counterSQL))
}

func TestQueryReturnsTheRowsOfARule(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE TABLE log (n int); CREATE RULE echo AS ON INSERT TO log DO ALSO SELECT new.n")
	require.Equal(t, "7", f.queryText(f.connectClient("app@1"), "INSERT INTO log VALUES (7)"))
}
