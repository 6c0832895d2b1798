package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const (
	formulaSQL        = "CREATE TABLE formula AS SELECT 'pg_advisory_lock(7)' AS expression;"
	formulaTriggerSQL = `CREATE FUNCTION run_formula() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$;
		CREATE TRIGGER run_formula AFTER UPDATE ON formula FOR EACH ROW EXECUTE FUNCTION run_formula(%s);`
	updateFormulaSQL = "UPDATE formula SET expression = expression"
	takeJobSQL       = "CREATE FUNCTION take_job(id int) RETURNS bool LANGUAGE sql RETURN pg_try_advisory_lock(id);"
)

func formatProcedure(body string) string {
	return "CREATE PROCEDURE run_job(part text) LANGUAGE plpgsql AS $$ DECLARE stored text; BEGIN " + body + "; END $$;"
}

// hiddenLocks are ways to take the session lock 7 with a statement that does not show it.
var hiddenLocks = map[string]struct{ schemaSQL, lockSQL string }{
	"trigger row":       {fmt.Sprintf(formulaTriggerSQL, "EXECUTE 'SELECT ' || NEW.expression", ""), updateFormulaSQL},
	"trigger argument":  {fmt.Sprintf(formulaTriggerSQL, "EXECUTE 'SELECT ' || TG_ARGV[0]", "'pg_advisory_lock(7)'"), updateFormulaSQL},
	"trigger callee":    {dynamicSQL + ";" + fmt.Sprintf(formulaTriggerSQL, "PERFORM evaluate(NEW.expression)", ""), updateFormulaSQL},
	"dynamic result":    {formatProcedure("EXECUTE 'SELECT expression FROM formula' INTO stored; EXECUTE 'SELECT ' || stored"), "CALL run_job('')"},
	"parts of the name": {formatProcedure("EXECUTE 'SELECT pg_advisory' || '_lock(7)'"), "CALL run_job('')"},
	"quoted name":       {formatProcedure("EXECUTE format('SELECT %I(7)', 'pg_advisory_' || part)"), "CALL run_job('lock')"},
	"position of a name": {
		formatProcedure("EXECUTE 'SELECT pg_advisory_' || part"), "CALL run_job('lock(7)')",
	},
	"argument from a setting": {
		dynamicSQL + ";" + formatProcedure("PERFORM set_config('app.formula', 'pg_advisory_' || part, true); PERFORM evaluate(current_setting('app.formula'))"), "CALL run_job('lock(7)')",
	},
	"constant command":       {takeJobSQL + formatProcedure("EXECUTE 'SELECT take_job(7)'"), "CALL run_job('')"},
	"nested block":           {takeJobSQL + formatProcedure("DO 'BEGIN PERFORM take_job(7); END'"), "CALL run_job('')"},
	"block with an escape":   {takeJobSQL, `DO E'BEGIN PERFORM \x74ake_job(7); END'`},
	"field notation":         {takeJobSQL, "SELECT (7).take_job"},
	"truncated name":         {strings.Replace(takeJobSQL, "take_job", strings.Repeat("j", 63), 1), "SELECT " + strings.Repeat("j", 64) + "(7)"},
	"DDL":                    {takeJobSQL, "ALTER TABLE formula ALTER expression TYPE text USING take_job(7)"},
	"domain":                 {"CREATE DOMAIN job AS bigint CHECK (pg_try_advisory_lock(VALUE))", "SELECT 7::job"},
	"operator":               {"CREATE OPERATOR !!! (RIGHTARG = bigint, FUNCTION = pg_try_advisory_lock)", "SELECT !!! 7"},
	"aggregate":              {"CREATE AGGREGATE take_last(bigint) (SFUNC = int8larger, STYPE = bigint, FINALFUNC = pg_try_advisory_lock)", "SELECT take_last(7)"},
	"write by a view":        {fmt.Sprintf(formulaTriggerSQL, "PERFORM pg_advisory_lock(7)", "") + "CREATE FUNCTION touch() RETURNS int LANGUAGE sql AS '" + updateFormulaSQL + " RETURNING 1'; CREATE VIEW touched AS SELECT touch()", "TABLE touched"},
	"lock beside a declared": {formatProcedure("EXECUTE 'SELECT 1'; PERFORM pg_advisory_lock(7)") + "COMMENT ON PROCEDURE run_job IS 'cellshift:no_session_locks'", "CALL run_job('')"},
}

// requireKeptLock runs lockSQL in holder, and checks that a hand-over of the pool's only backend leaves the lock 7 with it.
func (f *fixture) requireKeptLock(holder, other *pgx.Conn, lockSQL string) {
	f.executeSQL(holder, lockSQL)
	result := f.startSQL(other, "SELECT 1")
	f.requireWaiting(result)
	require.Equal(f.t, "t", f.queryText(holder, "SELECT pg_advisory_unlock(7)"))
	require.NoError(f.t, <-result)
}

func TestHiddenSessionLockIsKept(t *testing.T) {
	for name, test := range hiddenLocks {
		for _, isAnalyzed := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, isAnalyzed=%t", name, isAnalyzed), func(t *testing.T) {
				f := newFixture(t)
				pgtest.Exec(t, f.cells[0].AppDSN, formulaSQL)
				if isAnalyzed {
					pgtest.Exec(t, f.cells[0].AppDSN, test.schemaSQL)
				}
				f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
				f.restartWithQuotas(newFixedQuota(1))
				holder, other := f.connectClient("app@1"), f.connectClient("app@2")
				if !isAnalyzed {
					f.executeSQL(holder, counterSQL)
					pgtest.Exec(t, f.cells[0].AppDSN, test.schemaSQL)
				}
				f.requireKeptLock(holder, other, test.lockSQL)
			})
		}
	}
}

// createFormulaTrigger makes every write of the cell one that can take a session lock. updateFormulaSQL takes it.
func (f *fixture) createFormulaTrigger() {
	pgtest.Exec(f.t, f.cells[0].AppDSN, formulaSQL+hiddenLocks["trigger row"].schemaSQL)
	f.executeSQL(f.admins[0], countCallsSQL)
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
}

func TestWritesThatReachDynamicSQLDoNotReadTheLockTable(t *testing.T) {
	const writeCount = 20
	f := newFixture(t)
	f.createFormulaTrigger()
	f.restartWithQuotas(newFixedQuota(8))
	first, second := f.connectClient("app@1"), f.connectClient("app@1")
	for range writeCount {
		f.executeSQL(first, incrementSQL)
		f.executeSQL(second, incrementSQL)
	}
	// A backend is checked after a pause of its client, and when the router replaces its first backends.
	require.Less(t, f.getCallCount("lock_scan_count"), writeCount/2)
}

func TestHandOversShareOneReadOfTheLockTable(t *testing.T) {
	const routerCount, roundCount = 4, 5
	f := newFixture(t)
	f.createFormulaTrigger()
	var clients [2][]*pgx.Conn
	for range routerCount {
		f.startRouter(withPoolSize(1, 1))
		clients[0], clients[1] = append(clients[0], f.connectClient("app@1")), append(clients[1], f.connectClient("app@1"))
	}
	runRound := func(index int) {
		for _, conn := range clients[index%2] {
			f.executeSQL(conn, incrementSQL)
		}
	}
	runRound(0)
	runRound(1)
	initialCount := f.getCallCount("lock_scan_count")
	for index := range roundCount {
		f.executeSQL(f.admins[0], "SELECT pg_current_xact_id()")
		runRound(index)
	}
	// Each round has a hand-over on each router, of which the first reads the lock table.
	require.Less(t, f.getCallCount("lock_scan_count")-initialCount, routerCount*roundCount*3/4)

	// A read that has seen the lock does not release it, also if the holder's own read has a transaction ID.
	f.executeSQL(f.admins[0], "CREATE OR REPLACE FUNCTION pg_catalog.pg_lock_status() RETURNS SETOF pg_locks LANGUAGE sql AS 'SELECT pg_current_xact_id(); TABLE pg_catalog.pg_locks'")
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	holder, other := clients[0][0], clients[1][0]
	f.executeSQL(holder, updateFormulaSQL)
	f.executeSQL(f.admins[0], "SELECT pg_current_xact_id()", "SELECT cellshift.holds_advisory_lock(NULL)")
	result := f.startSQL(other, "SELECT 1")
	f.requireWaiting(result)
	require.Equal(t, "t", f.queryText(holder, "SELECT pg_advisory_unlock(7)"))
	require.NoError(t, <-result)
	// Neither does one that precedes it.
	f.executeSQL(holder, incrementSQL)
	f.executeSQL(f.admins[0], "SELECT pg_current_xact_id()", "SELECT cellshift.holds_advisory_lock(NULL)")
	f.requireKeptLock(holder, other, updateFormulaSQL)
}

func TestUncheckedLockEndsItsSessionWhenItsTenantMoves(t *testing.T) {
	f := newFixture(t)
	f.createFormulaTrigger()
	f.restartWithQuotas(newFixedQuota(8))
	holder, writer := f.connectClient("app@1"), f.connectClient("app@1")
	f.executeSQL(holder, updateFormulaSQL, "SET cellshift.tenant = '2'", "UPDATE item SET n = 1 WHERE org_id = '2'")
	f.executeSQL(writer, incrementSQL)
	f.moveTenant()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(holder, "SELECT 1"))
	f.requireCell(1, writer)
}

func TestUncheckedLockOutlastsAnAbortedCutover(t *testing.T) {
	for name, schemaSQL := range map[string]string{
		"dynamic SQL":       "",
		"a temporary table": "CREATE FUNCTION create_scratch() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE scratch (); END'",
	} {
		t.Run("the cell's code has "+name, func(t *testing.T) {
			f := newFixture(t)
			pgtest.Exec(t, f.cells[0].AppDSN, hiddenLocks["position of a name"].schemaSQL+schemaSQL)
			f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
			f.restartWithQuotas(newFixedQuota(8))
			f.beginKnownMove()
			holder := f.connectClient("app@1")
			f.executeSQL(holder, "BEGIN", hiddenLocks["position of a name"].lockSQL, "COMMIT")
			frozen := f.freezeTenant()
			result := f.startSQL(holder, incrementSQL)
			f.requireWaiting(result)
			require.NoError(t, frozen.Release(f.ctx))
			require.NoError(t, <-result)
			require.Equal(t, "1", f.queryText(f.admins[0], counterSQL))
			require.Equal(t, "t", f.queryText(holder, "SELECT pg_advisory_unlock(7)"))
			require.Equal(t, "t", f.queryText(f.admins[0], "SELECT pg_try_advisory_lock(7)"))
		})
	}
}

// The trigger makes the refused write a possible source of the lock, so the router must not replay it on that backend.
func TestRefusedWriteThatCanHoldALockEndsItsSessionWithARetryableError(t *testing.T) {
	f := newFixture(t)
	f.createFormulaTrigger()
	f.restartWithQuotas(newFixedQuota(8))
	f.beginKnownMove()
	holder := f.connectClient("app@1")
	f.executeSQL(holder, updateFormulaSQL)
	f.authority.stopServer()
	f.sealTenant(f.freezeTenant())
	f.activateTenant()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(holder, incrementSQL))
	require.Equal(t, "0", f.queryText(f.admins[1], counterSQL))
	f.waitUntil(0, "pg_try_advisory_lock(7)")
}

func TestDisconnectionReleasesAnUncheckedLock(t *testing.T) {
	f := newFixture(t)
	f.createFormulaTrigger()
	f.restartWithQuotas(newFixedQuota(8))
	holder := f.connectClient("app@1")
	f.executeSQL(holder, updateFormulaSQL)
	require.NoError(t, holder.Close(f.ctx))
	f.waitUntil(0, "pg_try_advisory_lock(7)")
}
