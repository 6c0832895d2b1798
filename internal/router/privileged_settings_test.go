package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestSettingOfSecurityDefinerFunctionPinsTheSession(t *testing.T) {
	f := newFixture(t)
	f.executeSQL(f.admins[0], `CREATE FUNCTION public.log_slow_queries() RETURNS text SECURITY DEFINER LANGUAGE sql
		AS $$SELECT set_config('log_min_duration_statement', '5s', false)$$`)
	conn, resetConn := f.connectClient("app@1"), f.connectClient("app@1")
	// The SET makes the router read the settings in the same request.
	const assignSQL = "SELECT log_slow_queries(); SET work_mem = '5MB'"
	f.executeSQL(conn, assignSQL)
	f.executeSQL(resetConn, assignSQL, "RESET ALL")
	require.Equal(t, "5s", f.queryText(conn, "SHOW log_min_duration_statement"))
	f.moveTenant()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, "BEGIN; "+counterSQL))
	f.requireCell(1, resetConn)
}

func TestDeferrableDefaultDelaysNoQueryOfTheRouter(t *testing.T) {
	f := newFixture(t)
	writer := pgtest.Connect(t, f.cells[0].AppDSN)
	f.executeSQL(writer, "BEGIN ISOLATION LEVEL SERIALIZABLE", incrementSQL)
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "SET default_transaction_read_only = on", "SET default_transaction_deferrable = on", "SET default_transaction_isolation = serializable",
		"SET work_mem = '5MB'", "RESET lock_timeout")
	f.executeSQL(writer, "COMMIT")
	require.Equal(t, "serializable 5MB", f.queryText(conn, "SELECT concat_ws(' ', current_setting('transaction_isolation'), current_setting('work_mem'))"))
}
