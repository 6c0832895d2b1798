package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
)

// newLoginTriggerFixture returns a fixture whose cells run statements at each login of the application.
func newLoginTriggerFixture(t *testing.T, statements string, options ...func(*router.Config)) *fixture {
	f := newFixture(t)
	if f.queryText(f.admins[0], "SELECT current_setting('server_version_num')::int < 170000") == "t" {
		t.Skip("login triggers need PostgreSQL 17")
	}
	for _, admin := range f.admins {
		f.executeSQL(admin, `CREATE FUNCTION public.initialize_session() RETURNS event_trigger LANGUAGE plpgsql AS $$
			BEGIN IF session_user = 'app' THEN `+statements+`; END IF; END $$`,
			"CREATE EVENT TRIGGER initialize_session ON login EXECUTE FUNCTION public.initialize_session()")
	}
	f.startRouter(options...)
	return f
}

func TestSettingsOfLoginTriggerFollowTheClient(t *testing.T) {
	const settingsSQL = "SELECT concat_ws(' ', current_setting('TimeZone'), current_setting('work_mem'), current_setting('shop.region'))"
	f := newLoginTriggerFixture(t, "SET TimeZone = 'Asia/Tokyo'; SET work_mem = '7MB'; PERFORM set_config('shop.region', 'east', false)", withPoolSize(1, 1))
	conn, other := f.connectClient("app@1", "work_mem", "5MB"), f.connectClient("app@2")
	require.Equal(t, "Asia/Tokyo", conn.PgConn().ParameterStatus("TimeZone"))
	require.Equal(t, "Asia/Tokyo 7MB east", f.queryText(conn, settingsSQL))
	f.executeSQL(other, "SET TimeZone = 'Europe/Oslo'")
	require.Equal(t, "Asia/Tokyo 7MB east", f.queryText(conn, settingsSQL))
	require.Equal(t, "Europe/Oslo 7MB east", f.queryText(other, settingsSQL))

	// As on a direct connection, a reset gives the startup value.
	f.executeSQL(conn, "RESET work_mem")
	f.moveTenant()
	f.requireCell(1, conn)
	require.Equal(t, "Asia/Tokyo 5MB east", f.queryText(conn, settingsSQL))
}

func TestTemporaryTableOfLoginTriggerPinsTheSession(t *testing.T) {
	const insertSQL = "WITH inserted AS (INSERT INTO scratch VALUES (1)) SELECT count(*) FROM scratch"
	f := newLoginTriggerFixture(t, "CREATE TEMPORARY TABLE scratch (id int)")
	conn := f.connectClient("app@1")
	require.Equal(t, "0", f.queryText(conn, insertSQL))
	require.Equal(t, "0", f.queryText(f.connectClient("app@1"), insertSQL))
	require.Equal(t, "1", f.queryText(conn, insertSQL))
	f.moveTenant()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, "BEGIN; "+insertSQL))
	require.Equal(t, "0", f.queryText(f.connectClient("app@1"), insertSQL))
}

func TestPrivilegedSettingOfLoginTriggerPreventsNoLogin(t *testing.T) {
	f := newLoginTriggerFixture(t, "SET log_statement = 'ddl'; SET work_mem = '7MB'")
	f.executeSQL(f.admins[0], "ALTER FUNCTION public.initialize_session() SECURITY DEFINER")
	require.Equal(t, "ddl", pgtest.QueryValue[string](t, f.cells[0].AppDSN, "SHOW log_statement"))
	require.Equal(t, "7MB", f.queryText(f.connectClient("app@1"), "SHOW work_mem"))
}
