package router_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
	"github.com/cellshift/cellshift/internal/router/auth"
)

func (f *fixture) prepareStatement(conn *pgx.Conn, sql string) {
	f.t.Helper()
	_, err := conn.PgConn().Prepare(f.ctx, "prepared", sql, nil)
	require.NoError(f.t, err)
}

// queryPrepared returns the first value of the statement of prepareStatement.
func (f *fixture) queryPrepared(conn *pgx.Conn) string {
	f.t.Helper()
	result := conn.PgConn().ExecPrepared(f.ctx, "prepared", nil, nil, nil).Read()
	require.NoError(f.t, result.Err)
	return string(result.Rows[0][0])
}

func TestSessionAuthorizationReachesNoOtherClient(t *testing.T) {
	users := auth.NewStore()
	f := newFixture(t, withPoolSize(1, 1), func(config *router.Config) { config.Users = users })
	role := f.cells[0].Name + "_admin"
	f.executeSQL(f.admins[0], "CREATE ROLE "+role+" LOGIN SUPERUSER PASSWORD 'secret'")
	require.NoError(t, users.Load([]byte(role+":secret")))
	conn, other := f.connectClient("app@1", "user", role, "password", "secret"), f.connectClient("app@2", "user", role, "password", "secret")
	f.executeSQL(conn, "SET SESSION AUTHORIZATION app")
	require.Equal(t, role, f.queryText(other, "SELECT session_user"))
	require.Equal(t, "app", f.queryText(conn, "SELECT session_user"))
}

// Applications declare such a function IMMUTABLE so that the planner prunes partitions.
func TestPlanWithASettingReachesNoOtherClient(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	pgtest.Exec(t, f.cells[0].AppDSN, `
		CREATE FUNCTION read_setting() RETURNS text STABLE LANGUAGE sql AS $$ SELECT current_setting('cellshift.tenant') $$;
		CREATE FUNCTION get_org() RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN read_setting(); END';
		CREATE FUNCTION find_org() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT org_id FROM item WHERE org_id = get_org()); END'`)
	conns := map[string]*pgx.Conn{"1": f.connectClient("app@1"), "2": f.connectClient("app@2")}
	for _, conn := range conns {
		f.prepareStatement(conn, "SELECT org_id FROM item WHERE org_id = get_org()")
	}
	for tenant, conn := range conns {
		require.Equal(t, tenant, f.queryPrepared(conn))
		require.Equal(t, tenant, f.queryText(conn, "SELECT find_org()"))
	}
}

func TestConstantParsedUnderOtherSettingsReachesNoOtherClient(t *testing.T) {
	for _, statements := range [][]string{{"SET TIME ZONE 9", "SELECT 1"}, {"BEGIN", "SET LOCAL TIME ZONE 9"}} {
		t.Run(statements[0], func(t *testing.T) {
			f := newFixture(t, withPoolSize(1, 1))
			conn, other := f.connectClient("app@1", "timezone", "UTC"), f.connectClient("app@3", "timezone", "UTC")
			const sql = "SELECT extract(epoch FROM '1970-01-01'::timestamptz)::int"
			f.prepareStatement(conn, sql)
			f.prepareStatement(other, sql)
			f.executeSQL(conn, "SET cellshift.tenant = '3'")
			f.executeSQL(f.admins[1], terminateBackendsSQL)
			f.executeSQL(conn, statements...)
			f.queryPrepared(conn)
			f.executeSQL(conn, "COMMIT")
			require.Equal(t, "0", f.queryPrepared(other))
		})
	}
}

func TestRelativeTimeConstantIsNotShared(t *testing.T) {
	// A shared server would parse a statement again when the DDL of other tests, or autovacuum, invalidates it.
	f, _ := newServerFixture(t, pgtest.Options{Settings: map[string]string{"autovacuum": "off"}}, withPoolSize(1, 1))
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	f.prepareStatement(conn, "SELECT 'now'::timestamptz")
	expected := f.queryPrepared(conn)
	f.prepareStatement(other, "SELECT 'now'::timestamptz")
	require.NotEqual(t, expected, f.queryPrepared(other))
	require.Equal(t, expected, f.queryPrepared(conn))
}

func TestSeedNamedByParameterReachesNoOtherClient(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	seeded := f.queryText(f.admins[0], "SELECT setseed(0.5); SELECT random()")
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	_, err := conn.Exec(f.ctx, "SELECT set_config($1, '0.5', true)", "seed")
	require.NoError(t, err)
	require.NoError(t, conn.Close(f.ctx))
	require.NotEqual(t, seeded, f.queryText(other, "SELECT random()"))
}

func TestSeedReachesNoOtherClient(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE FUNCTION shuffle() RETURNS void LANGUAGE sql AS 'SELECT setseed(0.5)'")
	pgtest.Exec(t, f.cells[0].AppDSN, `CREATE VIEW inner_view AS SELECT setseed(0.5)::text AS result; CREATE VIEW outer_view AS TABLE inner_view;
		CREATE FUNCTION read_view() RETURNS text LANGUAGE sql AS 'TABLE outer_view';
		CREATE FUNCTION assign_seed() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL seed = 0.5; END'`)
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	seeded := f.queryText(f.admins[0], "SELECT setseed(0.5); SELECT random()")
	for _, sql := range []string{"SELECT setseed(0.5)", "SET seed = 0.5", "SELECT shuffle()", "BEGIN; SET LOCAL seed = 0.5; COMMIT",
		"SELECT set_config('seed', '0.5', true)", "SELECT assign_seed()", "TABLE public.outer_view", "SELECT read_view()"} {
		f.executeSQL(conn, sql)
		require.Equal(t, seeded, f.queryText(conn, "SELECT random()"), sql)
		f.executeSQL(conn, sql, "DISCARD ALL")
		require.NotEqual(t, seeded, f.queryText(other, "SELECT random()"), sql)
	}
}

func TestSettingFollowsItsClientInEverySpelling(t *testing.T) {
	for _, testCase := range []struct{ name, sql string }{
		{"session.user_id", "SET session.user_id = '7'"},
		{"local.user_id", "SET local.user_id = '7'"},
		{"session.user_id", "SELECT set_session_user()"},
		{"shop.user_id", "SELECT set_dynamically('user_id', '7')"},
		{"shop.user_id", "SELECT log_in('7')"},
		{"shop.user_id", "SELECT run('SET shop.user_id = 7')"},
		{"from_collapse_limit", "UPDATE ONLY pg_settings SET setting = '7' WHERE name = 'from_collapse_limit'"},
	} {
		t.Run(testCase.sql, func(t *testing.T) {
			f := newFixture(t, withPoolSize(1, 1))
			if testCase.sql[:6] == "SELECT" {
				pgtest.Exec(t, f.cells[0].AppDSN, `
					CREATE FUNCTION set_session_user() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET session.user_id = 7; END';
					CREATE FUNCTION set_dynamically(key text, value text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET shop.%I = %L', key, value); END $$;
					CREATE FUNCTION log_in(id text) RETURNS void LANGUAGE sql AS $$ SELECT set_dynamically('user_id', id) $$;
					CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'`)
			}
			conn, other := f.connectClient("app@1"), f.connectClient("app@2")
			f.executeSQL(conn, testCase.sql)
			f.executeSQL(other, "SELECT 1")
			require.Equal(t, "7", f.queryText(conn, "SELECT current_setting('"+testCase.name+"', true)"))
		})
	}
}

func TestLockOfAConcatenatedQueryIsKept(t *testing.T) {
	for _, command := range []string{"'SELECT ' || expression", "format('SELECT %s', expression)"} {
		t.Run(command, func(t *testing.T) {
			f := newFixture(t, withPoolSize(2, 2))
			pgtest.Exec(t, f.cells[0].AppDSN, "CREATE FUNCTION evaluate(expression text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE "+command+"; END $$")
			conn := f.connectClient("app@1")
			f.executeSQL(conn, "SELECT evaluate('pg_advisory_lock(1)')")
			for range 3 {
				f.executeSQL(f.connectClient("app@2"), "SELECT 1")
			}
			require.Equal(t, "t", f.queryText(conn, "SELECT pg_advisory_unlock(1)"))
		})
	}
}

func TestResetInAFunctionRestoresTheStartupValue(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, `
		CREATE FUNCTION reset_named(is_enabled bool) RETURNS void LANGUAGE plpgsql AS
			'BEGIN IF is_enabled THEN RESET search_path; SET shop.customer TO DEFAULT; END IF; END';
		CREATE FUNCTION reset_all() RETURNS void LANGUAGE sql AS 'RESET ALL'`)
	conn := f.connectClient("app@1", "search_path", "tenant_1", "shop.customer", "7")
	const showSQL = "SELECT current_setting('search_path') || current_setting('shop.customer')"
	for sql, expected := range map[string]string{
		"SELECT public.reset_named(true)": "tenant_17", "SELECT public.reset_named(false)": "other8", "SELECT public.reset_all()": "tenant_17",
		"DO 'BEGIN RESET ALL; END'": "tenant_17", "SELECT set_config('search_path', NULL, false)": "tenant_18",
	} {
		const setSQL = "SET search_path = other; SET shop.customer = 8"
		f.executeSQL(conn, setSQL, sql)
		require.Equal(t, expected, f.queryText(conn, showSQL), sql)
		f.executeSQL(conn, setSQL, "BEGIN", sql)
		require.Equal(t, expected, f.queryText(conn, showSQL), sql)
		f.executeSQL(conn, setSQL)
		require.NoError(t, conn.PgConn().ExecParams(f.ctx, sql, nil, nil, nil, nil).Read().Err)
		require.Equal(t, expected, f.queryText(conn, showSQL), sql)
		f.executeSQL(conn, "COMMIT")
	}
}

func TestSettingNamesOutsideASCII(t *testing.T) {
	t.Parallel()
	encoded := pgtest.NewDatabase(t)
	other := pgtest.NewDatabase(t)
	pgtest.Exec(t, other.AdminDSN, "DROP DATABASE "+encoded.Name)
	pgtest.Exec(t, other.AdminDSN, "CREATE DATABASE "+encoded.Name+" OWNER app TEMPLATE template0 LOCALE 'C' ENCODING LATIN1")
	f := newFixtureIn(t, [2]pgtest.Database{encoded, other}, withPoolSize(2, 2))
	// Each statement assigns the setting of its key.
	for name, sql := range map[string]string{
		"shop.gr\xf6\xdfe": "SET shop.gr\xf6\xdfe = 7",
		"shop.\xdc":        "SELECT set_config('shop.\xdc', '7', false)",
	} {
		conn := f.connectClient("app@1", "client_encoding", "LATIN1")
		f.executeSQL(conn, sql, "CREATE OR REPLACE FUNCTION read_it() RETURNS text RETURN current_setting('"+name+"')")
		for range 3 {
			neighbour := f.connectClient("app@2")
			f.executeSQL(neighbour, "SET work_mem = '9MB'")
			require.Equal(t, "9MB", f.queryText(neighbour, "SHOW work_mem"))
		}
		require.Equal(t, "7", f.queryText(conn, "SELECT read_it()"))
		require.NoError(t, conn.Close(f.ctx))
	}
	conn := f.connectClient("app@3")
	_, err := conn.Exec(f.ctx, "SELECT set_config($1, '7', false)", "shop.Ü$")
	require.NoError(t, err)
	for range 3 {
		f.executeSQL(f.connectClient("app@3"), "SELECT 1")
	}
	require.Equal(t, "7", f.queryText(conn, "SELECT current_setting('shop.Ü$')"))
}
