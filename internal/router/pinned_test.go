package router_test

import (
	"strconv"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestPinnedSessionSurvivesItsReturnToATenantOfAnotherCell(t *testing.T) {
	f := newFixture(t)
	conn := f.connectClient("app@3")
	f.executeSQL(conn, "BEGIN", "SET LOCAL cellshift.tenant = '1'", "LISTEN jobs", "COMMIT")
	f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, f.trySQL(conn, "SELECT FROM item"))
	f.executeSQL(conn, "BEGIN", "SET LOCAL cellshift.tenant = '1'", incrementSQL, "COMMIT", "UNLISTEN *")
	f.requireCell(1, conn)
}

func TestLockThatAFunctionHasReleasedDoesNotPin(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, `CREATE FUNCTION take_lock() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(1)';
		CREATE FUNCTION release_lock() RETURNS boolean LANGUAGE sql AS 'SELECT pg_advisory_unlock(1)'`)
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "SELECT take_lock()", "SELECT release_lock()")
	f.moveTenant()
	f.requireCell(1, conn)
}

func TestMoveDoesNotCancelAPinnedSessionsWaitForAStandby(t *testing.T) {
	f, _ := newServerFixture(t, pgtest.Options{})
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "SELECT pg_advisory_lock(1)", "SET cellshift.tenant = '2'")
	f.beginMove()
	f.sealTenant(f.freezeTenant())
	f.executeSQL(f.admins[0], "ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf()")
	defer f.executeSQL(f.admins[0], "ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()")
	committed, commitCount := f.startWriteThatWaitsForStandby(conn, "UPDATE item SET n = n + 1 WHERE org_id = '2'")
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-2", Epoch: 2})
	f.requireCode(pgerrcode.TransactionResolutionUnknown, <-committed)
	require.Equal(t, strconv.Itoa(commitCount), f.queryText(f.admins[0], "SELECT n FROM item WHERE org_id = '2'"))
}

func TestStateThatTheServerDoesNotShowPinsItsSession(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	pgtest.Exec(t, f.cells[0].AppDSN, `CREATE TABLE preference AS SELECT 'shop.currency' AS name;
		CREATE FUNCTION assign(name text) RETURNS text LANGUAGE sql AS $$ SELECT set_config($1, 'EUR', false) $$;
		CREATE FUNCTION load_dynamically() RETURNS void LANGUAGE plpgsql AS $$ DECLARE name text;
			BEGIN EXECUTE 'SELECT name FROM preference' INTO name; PERFORM set_config(name, 'EUR', false); END $$;
		CREATE FUNCTION get_name() RETURNS text LANGUAGE sql AS 'SELECT name FROM preference';
		CREATE FUNCTION load_preference() RETURNS text LANGUAGE sql AS 'SELECT assign(name) FROM preference'`)
	conn, other := f.connectClient("app@1"), f.connectClient("app@2")
	const seedSQL, showSQL = "SELECT setseed(0.5), random()", "SELECT current_setting('shop.' || 'currency')"
	for _, testCase := range []struct{ sql, readSQL, expected string }{
		{seedSQL, "SELECT random()", f.queryText(f.admins[0], seedSQL+"; SELECT random()")},
		{"SELECT load_preference()", showSQL, "EUR"},
		{"SELECT load_dynamically()", showSQL, "EUR"},
		{"SELECT assign(get_name())", showSQL, "EUR"},
		{"SELECT assign(name) FROM preference", showSQL, "EUR"},
	} {
		f.executeSQL(conn, testCase.sql)
		result := f.startSQL(other, "SELECT 1")
		f.requireWaiting(result)
		require.Equal(t, testCase.expected, f.queryText(conn, testCase.readSQL), testCase.sql)
		f.executeSQL(conn, "DISCARD ALL")
		require.NoError(t, <-result)
	}
}
