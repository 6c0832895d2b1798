package router_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
)

const settingsSQL = `SELECT concat_ws('|', current_setting('work_mem'), current_setting('TimeZone'), current_setting('search_path'),
	current_setting('application_name'), current_user, nullif(current_setting('shop.customer', true), ''), nullif(current_setting('shop.region', true), ''))`

func TestSettingsFollowTheirClientOnly(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	role := f.cells[0].Name + "_reader"
	f.executeSQL(f.admins[0], fmt.Sprintf("CREATE ROLE %[1]s; GRANT %[1]s TO app", role))
	plain := f.connectClient("app@2")
	defaults := f.queryText(plain, settingsSQL)

	conn := f.connectClient("app@1", "options", `-c work_mem=9MB -c search_path=a,\ public`, "TimeZone", "Asia/Tokyo")
	require.Equal(t, "Asia/Tokyo", conn.PgConn().ParameterStatus("TimeZone"))
	f.executeSQL(conn, "SET application_name = 'shop'", "SET ROLE "+role, "SET shop.customer = 'Zoë'", "SET TIME ZONE 'Europe/Oslo'",
		"BEGIN", "SET work_mem = '1MB'", "ROLLBACK")
	_, err := conn.Exec(f.ctx, "SELECT set_config($1, $2, false)", "shop.region", "north")
	require.NoError(t, err)
	expected := "9MB|Europe/Oslo|a, public|shop|" + role + "|Zoë|north"
	require.Equal(t, defaults, f.queryText(plain, settingsSQL))
	require.Equal(t, expected, f.queryText(conn, settingsSQL))
	require.Equal(t, "Europe/Oslo", conn.PgConn().ParameterStatus("TimeZone"))

	f.moveTenant()
	require.Equal(t, expected, f.queryText(conn, settingsSQL))
	f.executeSQL(conn, "RESET ROLE", "RESET ALL")
	require.Equal(t, "Asia/Tokyo", conn.PgConn().ParameterStatus("TimeZone"))
	require.Equal(t, "9MB|Asia/Tokyo|a, public|cellshift-router|app", f.queryText(conn, settingsSQL))
}

func TestStatementTimeoutBelongsToItsClient(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn := f.connectClient("app@1", "statement_timeout", "1h")
	f.executeSQL(conn, "SET statement_timeout = 0")
	require.Equal(t, "0", f.queryText(conn, "SHOW statement_timeout"))
	f.executeSQL(conn, "SET statement_timeout = '300ms'")
	f.executeSQL(f.connectClient("app@1"), "SELECT pg_sleep(0.4)")
	f.requireCode(pgerrcode.QueryCanceled, f.trySQL(conn, "SELECT pg_sleep(100)"))
}

func TestStatementKeepsTheMeaningOfItsClientsSettings(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	const sql = "SELECT extract(epoch FROM '1970-01-01 00:00'::timestamptz)::int"
	conns := map[int]*pgx.Conn{0: f.connectClient("app@1", "TimeZone", "UTC"), -9 * 3600: f.connectClient("app@1", "TimeZone", "Asia/Tokyo")}
	for range 2 {
		for expected, conn := range conns {
			var actual int
			require.NoError(t, conn.QueryRow(f.ctx, sql).Scan(&actual))
			require.Equal(t, expected, actual)
		}
	}
}

func TestSessionStatePinsTheBackend(t *testing.T) {
	cases := map[string]struct{ create, use, release string }{
		"listen":          {"LISTEN a", "SELECT count(*) FROM pg_listening_channels()", "UNLISTEN *"},
		"temporary table": {"CREATE TEMP TABLE scratch AS SELECT 1", "SELECT count(*) FROM pg_class WHERE relname = 'scratch' AND pg_table_is_visible(oid)", "DROP TABLE scratch"},
		"advisory lock":   {"SELECT pg_advisory_lock(7)", "SELECT count(*) FROM pg_locks WHERE objid = 7 AND pid = pg_backend_pid()", "SELECT pg_advisory_unlock(7)"},
		"cursor":          {"DECLARE kept CURSOR WITH HOLD FOR SELECT 1", "SELECT count(*) FROM pg_cursors WHERE name = 'kept'", "CLOSE kept"},
		"prepare":         {"PREPARE kept AS SELECT 1", "SELECT count(*) FROM pg_prepared_statements WHERE name = 'kept'", "DEALLOCATE kept"},
	}
	for name, state := range cases {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			pinned, released, other := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@1")
			f.executeSQL(released, state.create, state.release)
			f.executeSQL(pinned, state.create)
			require.Equal(t, "0", f.queryText(other, state.use))
			require.Equal(t, "1", f.queryText(pinned, state.use))

			f.moveTenant()
			f.requireCode(pgerrcode.SerializationFailure, pinned.PgConn().WaitForNotification(f.ctx))
			f.requireCell(1, released)
		})
	}
}

func TestPinnedSessionOfStaleRouterEnds(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "LISTEN a")
	f.moveTenantUnannounced()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, counterSQL))
	require.True(t, conn.IsClosed())
}

func TestNotificationsReachIdleListener(t *testing.T) {
	f := newFixture(t)
	listener := f.connectClient("app@1")
	f.executeSQL(listener, "LISTEN a")
	for _, sender := range []*pgx.Conn{f.connectClient("app@1"), listener} {
		f.executeSQL(sender, "NOTIFY a, 'payload'")
		notification, err := listener.WaitForNotification(f.ctx)
		require.NoError(t, err)
		require.Equal(t, "payload", notification.Payload)
	}
}

func TestDisconnectLeavesNoState(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	for _, sql := range []string{"SELECT pg_advisory_lock(7)", "BEGIN; " + incrementSQL, "SET work_mem = '9MB'; COMMIT; BEGIN; SELECT 1"} {
		conn := f.connectClient("app@1")
		f.executeSQL(conn, sql)
		require.NoError(t, conn.PgConn().Conn().Close())
		require.Equal(t, "4MB 0", f.queryText(f.connectClient("app@1"), "SELECT pg_advisory_xact_lock(7); SELECT current_setting('work_mem') || ' ' || ("+counterSQL+")"))
	}
}

func TestSequenceStateOfOtherClientsIsNotReturned(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "CREATE SEQUENCE ids", "SELECT nextval('ids')")
	f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(f.connectClient("app@2"), "SELECT lastval()"))
	f.executeSQL(conn, "BEGIN", "SELECT nextval('ids')")
	require.Equal(t, "2", f.queryText(conn, "SELECT currval('ids')"))
}

func TestOneTenantCannotTakeTheWholePool(t *testing.T) {
	f := newFixture(t, withPoolSize(3, 2))
	first, second, third := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@1")
	f.executeSQL(first, "BEGIN", "SELECT 1")
	f.executeSQL(second, "BEGIN", "SELECT 1")
	queued := f.startSQL(third, "SELECT 1")
	f.requireWaiting(queued)
	f.requireCell(0, f.connectClient("app@2"))
	f.executeSQL(first, "COMMIT")
	require.NoError(t, <-queued)
}

func TestQueueTimeout(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1), func(config *router.Config) { config.QueueTimeout = 2 * time.Second })
	holder, conn := f.connectClient("app@1"), f.connectClient("app@1")
	f.executeSQL(holder, "BEGIN", "SELECT 1")
	f.requireCode(pgerrcode.TooManyConnections, f.trySQL(conn, incrementSQL))
	f.executeSQL(holder, "COMMIT")
	require.Equal(t, "0", f.queryText(conn, counterSQL))
}

func TestCancelReachesOnlyItsOwnStatement(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn, other := f.connectClient("app@1"), f.connectClient("app@1")
	f.requireCode(pgerrcode.QueryCanceled, f.cancelUntilDone(conn, f.startSQL(conn, "SELECT pg_sleep(100)")))

	blocker := pgtest.Connect(t, f.cells[0].AdminDSN)
	f.executeSQL(blocker, "SELECT pg_advisory_lock(1)")
	result := f.startSQL(other, "SELECT pg_advisory_xact_lock(1)")
	f.waitForActivity(0, "wait_event = 'advisory'")
	require.NoError(t, conn.PgConn().CancelRequest(f.ctx))
	f.executeSQL(blocker, "SELECT pg_advisory_unlock(1)")
	require.NoError(t, <-result)
}
