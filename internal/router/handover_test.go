package router_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
)

func (f *fixture) createStatefulFunctions() {
	for _, cell := range f.cells {
		pgtest.Exec(f.t, cell.AppDSN, statefulFunctionsSQL)
	}
}

func TestClientKeepsItsBackendWhileThePoolHasCapacity(t *testing.T) {
	f := newFixture(t)
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	f.executeSQL(conn, "CREATE SEQUENCE ids", "SELECT nextval('ids')")
	f.executeSQL(other, "SELECT nextval('ids')")
	require.Equal(t, "1 1", f.queryText(conn, "SELECT currval('ids') || ' ' || lastval()"))
}

func TestFailedStatementDoesNotUndoTheReset(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	f.executeSQL(conn, "SET work_mem = '9MB'")
	f.requireCode(pgerrcode.DivisionByZero, f.trySQL(other, "SELECT 1 / 0"))
	require.Equal(t, "4MB", f.queryText(other, "SHOW work_mem"))
}

func TestFailedResetRunsNoStatement(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	role := f.cells[0].Name + "_writer"
	f.executeSQL(f.admins[0], "CREATE ROLE "+role+"; GRANT "+role+" TO app")
	conn, other := f.connectClient("app@1", "role", role), f.connectClient("app@2")
	f.executeSQL(other, "SELECT 1")
	f.executeSQL(f.admins[0], "REVOKE "+role+" FROM app")
	f.requireCode(pgerrcode.InsufficientPrivilege, f.trySQL(conn, incrementSQL))
	require.Equal(t, "0", f.queryText(other, counterSQL))
}

// The function is in C, so neither the statement nor the catalog shows its effect.
func TestUnpredictedStateReachesNoOtherClient(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	f.executeSQL(f.admins[0], `CREATE FUNCTION assign(text, text, bool) RETURNS text LANGUAGE internal AS 'set_config_by_name';
		CREATE FUNCTION take_lock(bigint) RETURNS void LANGUAGE internal AS 'pg_advisory_lock_int8'`)
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	f.executeSQL(conn, "SELECT assign('shop.customer', '1', false), assign('work_mem', '9MB', false)")
	require.Equal(t, "4MB", f.queryText(other, "SELECT concat(current_setting('shop.customer', true), current_setting('work_mem'))"))
	f.executeSQL(conn, "SELECT take_lock(1)")
	locked := f.startSQL(other, "SELECT pg_advisory_xact_lock(1)")
	f.requireWaiting(locked)
	require.Equal(t, "t", f.queryText(conn, "SELECT pg_advisory_unlock(1)"))
	require.NoError(t, <-locked)
}

func TestCursorOfUnpredictedCodeReachesNoOtherClient(t *testing.T) {
	f := newFixture(t)
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	f.restartWithQuotas(newFixedQuota(1))
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	f.executeSQL(conn, counterSQL)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE FUNCTION open_items() RETURNS void LANGUAGE sql AS 'DECLARE items CURSOR WITH HOLD FOR TABLE item'")
	f.executeSQL(conn, "SELECT open_items()")
	f.requireCode(pgerrcode.InvalidCursorName, f.trySQL(other, "FETCH items"))
}

func TestSetStatementsFollowTheirClientWithoutAListOfAllSettings(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	f.executeSQL(f.admins[0], "REVOKE SELECT ON pg_settings FROM PUBLIC")
	const showSQL = "SELECT concat_ws('|', current_setting('search_path'), current_setting('work_mem'), current_setting('TimeZone'), nullif(current_setting('shop.name', true), ''))"
	defaults := f.queryText(other, showSQL)
	f.executeSQL(conn, `SET search_path TO "Ünit", public`, "SET SESSION work_mem = 9216; SET TIME ZONE 'asia/tokyo'", "SET shop.name = 'it''s'")
	require.Equal(t, defaults, f.queryText(other, showSQL))
	require.Equal(t, `"Ünit", public|9MB|Asia/Tokyo|it's`, f.queryText(conn, showSQL))
}

func TestClientsShareAnOlderStatementUntilAMigration(t *testing.T) {
	f := newFixture(t)
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	f.restartWithQuotas(newFixedQuota(2))
	const (
		orderSQL     = "SELECT 'busy'::mood > 'calm'"
		parseTimeSQL = "SELECT prepare_time FROM pg_prepared_statements WHERE statement LIKE 'SELECT ''busy%'"
	)
	queryPrepared := func(conn *pgx.Conn, sql string) (result bool) {
		require.NoError(t, conn.QueryRow(f.ctx, sql).Scan(&result))
		return result
	}
	first, blocker := f.connectClient("app@1"), f.connectClient("app@2")
	f.executeSQL(first, "BEGIN", counterSQL)
	require.True(t, queryPrepared(first, orderSQL))
	parseTime := f.queryText(first, parseTimeSQL)
	// A new client prepares the statement on the second backend, and runs it on the first.
	runOnFirstBackend := func() bool {
		conn := f.connectClient("app@1")
		expected := queryPrepared(conn, orderSQL)
		f.executeSQL(blocker, "BEGIN", counterSQL)
		f.executeSQL(first, "COMMIT")
		// This hand-over reads the version.
		f.executeSQL(conn, counterSQL)
		require.Equal(t, expected, queryPrepared(conn, orderSQL))
		f.executeSQL(first, "BEGIN", counterSQL)
		f.executeSQL(blocker, "COMMIT")
		return expected
	}
	require.True(t, runOnFirstBackend())
	require.Equal(t, parseTime, f.queryText(first, parseTimeSQL))
	f.executeSQL(f.admins[0], "ALTER TYPE mood RENAME VALUE 'calm' TO 'old'; ALTER TYPE mood RENAME VALUE 'busy' TO 'calm'; ALTER TYPE mood RENAME VALUE 'old' TO 'busy'")
	require.False(t, runOnFirstBackend())
}

func TestSettingsWithComputedNamesFollowTheirClient(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1), func(config *router.Config) { config.CustomSettings = []string{"shop.key_7"} })
	pgtest.Exec(t, f.cells[0].AppDSN, `
		CREATE FUNCTION set_context(key text, value text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('shop.' || key, value, false) $$;
		CREATE FUNCTION get_context(key text) RETURNS text LANGUAGE sql AS $$ SELECT current_setting('shop.' || key, true) $$`)
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	const showSQL = "SELECT concat(get_context('constant'), get_context('parameter'), get_context('key_7'))"
	f.executeSQL(conn, "SELECT set_context('constant', 'a')")
	_, err := conn.Exec(f.ctx, "SELECT set_context($1, 'b'), set_context('key_' || 7, 'c')", "parameter")
	require.NoError(t, err)
	require.Empty(t, f.queryText(other, showSQL))
	require.Equal(t, "abc", f.queryText(conn, showSQL))
}

func TestShortStatementTimeoutDoesNotPreventHandOvers(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	f.createStatefulFunctions()
	conn, other := f.connectClient("app@1", "statement_timeout", "1ms"), f.connectClient("app@2")
	for range 5 {
		f.requireCode(pgerrcode.QueryCanceled, f.trySQL(conn, "SELECT pg_sleep(100)"))
		require.Equal(t, "0", f.queryText(other, "SHOW statement_timeout"))
	}
}

func TestPreviousClientDoesNotWaitForTheNextStatement(t *testing.T) {
	f := newFixture(t, withPoolSize(2, 2))
	f.createStatefulFunctions()
	first, second, blocked := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@2")
	f.executeSQL(first, "SELECT 1")
	f.executeSQL(second, "SELECT 1")
	f.executeSQL(f.admins[0], "SELECT pg_advisory_lock(1)")
	result := f.startSQL(blocked, "SELECT pg_advisory_xact_lock(1)")
	f.waitForActivity(0, "wait_event = 'advisory'")
	f.executeSQL(first, "SELECT 1")
	f.executeSQL(second, "SELECT 1")
	f.executeSQL(f.admins[0], "SELECT pg_advisory_unlock(1)")
	require.NoError(t, <-result)
}

func TestStateOfFunctionsAtCutoverAndDisconnect(t *testing.T) {
	f := newFixture(t)
	f.createStatefulFunctions()
	carried, locking, leaving := f.connectClient("app@1"), f.connectClient("app@1"), f.connectClient("app@1")
	f.executeSQL(carried, "SELECT log_in('7')")
	f.executeSQL(locking, "SELECT take_lock(1)")
	f.executeSQL(leaving, "SELECT take_lock(2)")
	require.NoError(t, leaving.Close(f.ctx))
	f.executeSQL(f.admins[0], "SELECT pg_advisory_lock(0, 2)")
	f.moveTenant()
	require.Equal(t, "7", f.queryText(carried, "SELECT current_setting('shop.customer')"))
	require.Error(t, f.trySQL(locking, counterSQL))
	require.True(t, locking.IsClosed())
}

func TestLostBackendWithPossibleStateEndsTheSession(t *testing.T) {
	f := newFixture(t)
	f.createStatefulFunctions()
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "SELECT take_lock(1)")
	f.executeSQL(f.admins[0], terminateBackendsSQL)
	f.requireCode(pgerrcode.ConnectionFailure, f.trySQL(conn, incrementSQL))
}

func TestResetRestoresStartupValueAtOnce(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1", "search_path", "tenant_1", "shop.customer", "7")
	const showSQL = "SELECT current_setting('search_path') || current_setting('shop.customer')"
	for _, resetSQL := range []string{"RESET ALL", "RESET search_path; SET shop.customer TO DEFAULT"} {
		f.executeSQL(conn, "SET search_path = other", "SET shop.customer = ''", "BEGIN", resetSQL)
		require.Equal(t, "tenant_17", f.queryText(conn, showSQL))
		f.executeSQL(conn, "COMMIT")
	}
	f.executeSQL(conn, "DISCARD ALL")
	require.Equal(t, "tenant_17", f.queryText(conn, showSQL))
}

func TestNewClientGetsCurrentDefaults(t *testing.T) {
	f := newFixture(t)
	f.executeSQL(f.connectClient("app@1"), "SELECT 1")
	f.executeSQL(f.admins[0], "ALTER ROLE app IN DATABASE "+f.cells[0].Name+" SET TimeZone = 'Asia/Tokyo'")
	require.Eventually(t, func() bool {
		conn := f.connectClient("app@1")
		return conn.PgConn().ParameterStatus("TimeZone") == "Asia/Tokyo" && f.queryText(conn, "SHOW TimeZone") == "Asia/Tokyo"
	}, testTimeout, 100*time.Millisecond)
}
