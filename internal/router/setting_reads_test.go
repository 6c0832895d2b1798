package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/pg"
)

// settingFunctionsSQL assigns and reads custom settings under names that no statement shows.
const settingFunctionsSQL = `CREATE FUNCTION assign_constant() RETURNS text LANGUAGE sql RETURN set_config('app.constant', 'a', true);
	CREATE FUNCTION assign_command() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET LOCAL app.command = 'a'; END $$;
	CREATE FUNCTION assign_argument(name text) RETURNS text LANGUAGE sql RETURN set_config(name, 'a', true);
	CREATE FUNCTION assign_clause() RETURNS int LANGUAGE sql SET app.clause = 'a' RETURN 1;
	CREATE FUNCTION assign_if(is_assigned bool) RETURNS text LANGUAGE sql RETURN CASE WHEN is_assigned THEN set_config('app.branch', 'a', true) END;
	CREATE FUNCTION get_context(key text) RETURNS text LANGUAGE sql RETURN current_setting('app.' || key, true);
	CREATE VIEW preference AS SELECT 'app.' || 'row' AS name;
	GRANT SELECT ON preference TO app`

// newSettingFixture returns two clients that share one backend.
func newSettingFixture(t *testing.T, schemaStatements ...string) (f *fixture, writer, reader *pgx.Conn) {
	f = newFixture(t)
	f.executeSQL(f.admins[0], "SET search_path = public", settingFunctionsSQL)
	f.executeSQL(f.admins[0], schemaStatements...)
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	f.restartWithQuotas(newFixedQuota(1))
	return f, f.connectClient("app@1"), f.connectClient("app@2")
}

// Each case has its own setting, since a hand-over checks those that any statement has read.
func TestFirstReadOfSettingIgnoresOtherClientsIndirectAssignment(t *testing.T) {
	f, writer, reader := newSettingFixture(t)
	for _, test := range []struct{ name, sql, parameter string }{
		{"app.constant", "SELECT assign_constant(), $1::text", ""},
		{"app.command", "SELECT assign_command(), $1::text", ""},
		{"app.argument", "SELECT assign_argument($1)", "app.argument"},
		{"app.parameter", "SELECT set_config($1, 'a', true)", "app.parameter"},
		{"app.row", "SELECT assign_argument(name), $1::text FROM preference", ""},
		{"app.clause", "SELECT assign_clause(), $1::text", ""},
		{"app.branch", "SELECT assign_if(true), $1::text", ""},
	} {
		_, err := writer.Exec(f.ctx, test.sql, test.parameter)
		require.NoError(t, err)
		readSQL := "SELECT current_setting('" + test.name + "', true) IS NULL"
		f.executeSQL(reader, "BEGIN", "SELECT assign_if(false)")
		require.ErrorContains(t, f.trySQL(reader, readSQL), "another client has defined", test.name)
		f.executeSQL(reader, "ROLLBACK", "BEGIN", "SELECT 1")
		require.Equal(t, "t", f.queryText(reader, readSQL), test.name)
		f.executeSQL(reader, "COMMIT")
	}
}

func TestFirstReadOfSettingThatNoOtherClientHasAssignedSucceeds(t *testing.T) {
	f, writer, reader := newSettingFixture(t)
	f.executeSQL(writer, "SELECT 1")
	f.executeSQL(reader, "BEGIN", "SELECT assign_argument('app.own')")
	const readSQL = "SELECT format('%L %L', current_setting('app.own', true), current_setting('app.absent', true))"
	require.Equal(t, "'a' NULL", f.queryText(reader, readSQL))
	f.executeSQL(reader, "COMMIT")
	require.Equal(t, "'' NULL", f.queryText(reader, readSQL))
}

func TestAssignmentThatDidNotRunAdoptsNoSettingOfAnotherClient(t *testing.T) {
	f, writer, reader := newSettingFixture(t)
	f.executeSQL(writer, "SELECT assign_clause()")
	f.executeSQL(reader, "SELECT set_config('app.clause', 'a', false) WHERE false")
	require.Equal(t, "t", f.queryText(reader, "SELECT current_setting('app.clause', true) IS NULL"))
}

func TestReadOfSettingUnderComputedNameIgnoresOtherClients(t *testing.T) {
	for _, readSQL := range []string{"SELECT current_setting($1, true) IS NULL", "SELECT current_setting(lower($1), true) IS NULL", "SELECT get_context(substr($1, 5)) IS NULL"} {
		t.Run(readSQL, func(t *testing.T) {
			f, writer, reader := newSettingFixture(t)
			// Only the first read needs a request that can be repeated.
			for _, firstSQL := range []string{"SELECT 1", "BEGIN; SELECT 1"} {
				f.executeSQL(writer, "SELECT assign_argument(name) FROM preference")
				f.executeSQL(reader, firstSQL)
				var isNull bool
				require.NoError(t, reader.QueryRow(f.ctx, readSQL, "app.row").Scan(&isNull))
				require.True(t, isNull)
			}
		})
	}
}

// As with an application that opens a connection for each request.
func TestNewSessionsCanReadUnderComputedNameInATransaction(t *testing.T) {
	f, writer, _ := newSettingFixture(t)
	runRequest := func(statements ...string) error {
		conn := f.connectClient("app@1")
		f.executeSQL(conn, append(append([]string{"BEGIN"}, statements...), "SELECT 1")...)
		defer pg.Close(conn)
		return f.trySQL(conn, "SELECT 1 / (get_context('clause') IS NULL)::int; COMMIT")
	}
	// A setting that the reader assigns too is no foreign one.
	f.executeSQL(writer, "BEGIN", "SET LOCAL app.user_id = 1", "COMMIT")
	require.NoError(t, runRequest("SET LOCAL app.user_id = 2"))
	for range 3 {
		f.executeSQL(writer, "SELECT assign_clause()")
		require.NoError(t, runRequest())
	}
}

func TestReadUnderComputedNameKeepsABackendWithoutCustomSettings(t *testing.T) {
	const readSQL = "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND state = 'active' AND query = current_query() AND get_context('row') IS NULL"
	f, first, second := newSettingFixture(t)
	// The router can replace its first backends.
	waitForCondition(t, func() bool { return f.queryText(first, readSQL) == f.queryText(second, readSQL) })
}

func TestRequiredSettingOfAnotherClientDoesNotExist(t *testing.T) {
	for readSQL, schemaStatements := range map[string][]string{
		"SHOW app.clause":                             nil,
		"SELECT current_setting('app.clause')":        nil,
		"SELECT current_setting(lower('APP.clause'))": nil,
		"SELECT get_required()":                       {"CREATE FUNCTION get_required() RETURNS text LANGUAGE sql RETURN current_setting('app.clause')"},
	} {
		t.Run(readSQL, func(t *testing.T) {
			f, writer, reader := newSettingFixture(t, schemaStatements...)
			for range 2 {
				f.executeSQL(writer, "SELECT assign_clause()")
				f.requireCode(pgerrcode.UndefinedObject, f.trySQL(reader, readSQL))
			}
		})
	}
}

func TestPinnedSessionReadsNoSettingOfAnotherClient(t *testing.T) {
	f, writer, reader := newSettingFixture(t)
	f.executeSQL(writer, "SELECT assign_clause()")
	f.executeSQL(reader, "LISTEN jobs", "UPDATE item SET n = 7 WHERE org_id = '2' AND current_setting('app.absent', true) IS NULL")
	require.Equal(t, "7", f.queryText(f.admins[0], "SELECT max(n) FROM public.item"))
	const readSQL = "SELECT current_setting('app.clause', true) IS NULL"
	f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(reader, readSQL))
	f.executeSQL(reader, "UNLISTEN jobs")
	require.Equal(t, "t", f.queryText(reader, readSQL))
}

func TestNewCodeReadsNoSettingOfAnotherClient(t *testing.T) {
	f, writer, reader := newSettingFixture(t)
	f.executeSQL(writer, "SELECT assign_clause()")
	// The router analyses its own client's DDL at once. The concatenation hides the read from the statement's text.
	f.executeSQL(reader, "DO $$ BEGIN EXECUTE 'CREATE VIEW clause AS SELECT current_' || 'setting(''app.clause'', true) AS value'; END $$")
	waitForCondition(t, func() bool { return f.queryText(reader, "SELECT value IS NULL FROM clause") == "t" })
}
