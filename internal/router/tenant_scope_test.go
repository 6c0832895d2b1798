package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/router"
)

const tenantSQL = "SELECT current_setting('cellshift.tenant', true)"

func TestTenantIsUndoneLikeAnySetting(t *testing.T) {
	f := newFixture(t)
	for name, testCase := range map[string]struct {
		statements []string
		expected   string
	}{
		"rollback to savepoint":    {[]string{"BEGIN", "SAVEPOINT a", "SET LOCAL cellshift.tenant = '3'", "ROLLBACK TO a"}, "1"},
		"commit after that":        {[]string{"BEGIN", "SAVEPOINT a", "SET cellshift.tenant = '3'", "ROLLBACK TO SAVEPOINT A", "COMMIT"}, "1"},
		"later savepoint":          {[]string{"BEGIN", "SAVEPOINT a", "SET LOCAL cellshift.tenant = '3'", "SAVEPOINT a", tenantSQL, "ROLLBACK TO a"}, "3"},
		"released savepoint":       {[]string{"BEGIN", "SAVEPOINT a", "SET LOCAL cellshift.tenant = '3'", "SAVEPOINT a", "RELEASE a", "ROLLBACK TO a"}, "1"},
		"reset in a transaction":   {[]string{"SET cellshift.tenant = '3'", "BEGIN", "RESET ALL"}, "1"},
		"reset before a change":    {[]string{"RESET ALL; SET cellshift.tenant = '3'"}, "3"},
		"reset that is undone":     {[]string{"SET cellshift.tenant = '3'", "BEGIN", tenantSQL, "SAVEPOINT a", "RESET ALL", "ROLLBACK TO a", "COMMIT"}, "3"},
		"chain after session SET":  {[]string{"BEGIN", "SET cellshift.tenant = '3'", tenantSQL, "COMMIT AND CHAIN"}, "3"},
		"commit after its undoing": {[]string{"BEGIN", "SET cellshift.tenant = '3'", "ROLLBACK AND CHAIN", "COMMIT"}, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			conn := f.connectClient("app@1")
			defer func() { require.NoError(t, conn.Close(f.ctx)) }()
			f.executeSQL(conn, testCase.statements...)
			require.Equal(t, testCase.expected, f.queryText(conn, tenantSQL))
		})
	}
}

func TestQueryStringKeepsItsTenantAfterUndoingTheGuard(t *testing.T) {
	f := newFixture(t)
	conn, edited := f.connectClient("app@1"), f.connectClient("app@1", editsSetting, "on")
	require.Equal(t, "1", f.queryText(edited, "SELECT 1; RESET ALL; "+tenantSQL))
	require.Equal(t, "1", f.queryText(edited, "BEGIN; SAVEPOINT a; SELECT 1; ROLLBACK TO a; "+tenantSQL))
	require.Equal(t, "1", f.queryText(conn, "BEGIN; SAVEPOINT a; SELECT 1; ROLLBACK TO a; "+tenantSQL))
}

func TestLocalTenantDoesNotOutliveItsTransaction(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.requireCode(pgerrcode.ActiveSQLTransaction, f.trySQL(conn, "BEGIN; SET LOCAL cellshift.tenant = '2'; SELECT 1; COMMIT; "+tenantSQL))
	f.executeSQL(conn, "ROLLBACK", "/* cellshift.tenant=2 */ BEGIN", tenantSQL, "COMMIT AND CHAIN")
	f.requireCode(pgerrcode.ActiveSQLTransaction, f.trySQL(conn, tenantSQL))
	f.executeSQL(conn, "ROLLBACK", "/* cellshift.tenant=2 */ BEGIN", tenantSQL, "COMMIT AND CHAIN", "SET LOCAL cellshift.tenant = '2'")
	require.Equal(t, "2", f.queryText(conn, tenantSQL))
}

func TestPreparingAStatementDoesNotChangeTheTenant(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "BEGIN")
	_, err := conn.Prepare(f.ctx, "other", "/* cellshift.tenant=3 */ SELECT 1")
	require.NoError(t, err)
	require.Equal(t, "1", f.queryText(conn, tenantSQL))
}

func TestCommentWithoutAKeyFails(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@1")
	for _, comment := range []string{"/* cellshift.tenant='' */", "/* cellshift.tenant= */", "/* cellshift.tenant=,action=show */"} {
		f.requireCode(pgerrcode.SyntaxError, f.trySQL(conn, comment+counterSQL))
	}
}

func TestResetTenantIsNotVisibleToSQL(t *testing.T) {
	f := newFixture(t, func(config *router.Config) { config.DefaultCell = "cell-1" })
	conn := f.connectClient("app")
	f.executeSQL(conn, "SELECT set_config('cellshift.tenant', '2', false)", "RESET cellshift.tenant")
	require.Empty(t, f.queryText(conn, tenantSQL))
}

func TestFunctionCannotChangeTheTenant(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, `
		CREATE FUNCTION set_tenant(key text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('cellshift.tenant', key, false) $$;
		CREATE FUNCTION log_in(key text) RETURNS text LANGUAGE sql AS 'SELECT set_tenant(key)';
		CREATE PROCEDURE enter() LANGUAGE plpgsql AS $$ BEGIN SET LOCAL cellshift.tenant = '2'; END $$`)
	for _, sql := range []string{"SELECT set_tenant('2')", "SELECT log_in('2')", "CALL enter()", "DO $$ BEGIN PERFORM log_in('2'); END $$", "DO $$ BEGIN SET cellshift.tenant = '2'; END $$"} {
		conn := f.connectClient("app@1")
		f.requireCode(pgerrcode.FeatureNotSupported, f.trySQL(conn, sql))
		f.requireCode(pgerrcode.FeatureNotSupported, conn.PgConn().ExecParams(f.ctx, sql, nil, nil, nil, nil).Read().Err)
	}
	f.executeSQL(f.connectClient("app@1"), "GRANT EXECUTE ON FUNCTION log_in(text) TO app", "DROP FUNCTION log_in(text)")
}

func TestListenerOfALocalTenantEndsAtTheCutover(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app")
	f.executeSQL(conn, "/* cellshift.tenant=1 */ LISTEN jobs")
	f.moveTenant()
	_, err := conn.WaitForNotification(f.ctx)
	f.requireCode(pgerrcode.SerializationFailure, err)
}
