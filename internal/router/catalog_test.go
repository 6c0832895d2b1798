package router_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

const (
	// countCallsSQL replaces two functions of a database's pg_catalog with ones that count their calls. Only an analysis calls the second.
	countCallsSQL = `CREATE SEQUENCE public.lock_scan_count; CREATE SEQUENCE public.analysis_count;
		GRANT ALL ON public.lock_scan_count, public.analysis_count TO PUBLIC;
		ALTER FUNCTION pg_lock_status RENAME TO read_lock_table;
		CREATE FUNCTION pg_catalog.pg_lock_status() RETURNS SETOF pg_locks LANGUAGE sql AS $$ SELECT nextval('public.lock_scan_count'); TABLE pg_catalog.pg_locks $$;
		ALTER FUNCTION pg_get_function_sqlbody RENAME TO print_sql_body;
		CREATE FUNCTION pg_catalog.pg_get_function_sqlbody(oid) RETURNS text LANGUAGE sql AS $$ SELECT nextval('public.analysis_count'); SELECT pg_catalog.print_sql_body($1) $$`
	// unusedObjectsSQL has what an ordinary schema can contain, and the tests' requests do not reach.
	unusedObjectsSQL = `CREATE SEQUENCE cached CACHE 20;
		CREATE FUNCTION create_scratch() RETURNS void LANGUAGE plpgsql AS 'BEGIN CREATE TEMP TABLE scratch (id int); END';
		CREATE FUNCTION take_job() RETURNS bool LANGUAGE sql RETURN pg_try_advisory_lock(7)`
	// dynamicSQL has an audit trigger and a function that splice text into their commands. Only the former is declared to take no lock.
	dynamicSQL = `CREATE TABLE item_audit (n int);
		CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'INSERT INTO ' || TG_TABLE_NAME || '_audit VALUES ($1)' USING NEW.n; RETURN NULL; END $$;
		COMMENT ON FUNCTION audit IS 'Copies the row. cellshift:no_session_locks';
		CREATE TRIGGER audit AFTER UPDATE ON item FOR EACH ROW EXECUTE FUNCTION audit();
		CREATE FUNCTION evaluate(expression text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT ' || expression; END $$`
)

func (f *fixture) getCallCount(sequence string) int {
	count, err := strconv.Atoi(f.queryText(f.admins[0], "SELECT coalesce(pg_sequence_last_value('public."+sequence+"'), 0)"))
	require.NoError(f.t, err)
	return count
}

// analyzeCode plays the coordinator, and returns its notice.
func (f *fixture) analyzeCode(admin *pgx.Conn) int64 {
	query := cellcode.NewQuery(f.ctx, admin.PgConn())
	state, err := cellcode.ReadState(query, cellcode.AllRoles, cellcode.Content{})
	require.NoError(f.t, err)
	analysis, err := cellcode.Analyze(query)
	require.NoError(f.t, err)
	require.NoError(f.t, analysis.Store(query))
	return int64(cellcode.NewNotice(analysis, state.DefaultsHash))
}

// runHandOvers alternates two clients on a pool of one backend, with transactions in both protocols.
func (f *fixture) runHandOvers(clients ...*pgx.Conn) {
	for _, conn := range clients {
		f.executeSQL(conn, incrementSQL, "DO 'BEGIN COMMIT; END'", "BEGIN", counterSQL, counterSQL, "CREATE TEMP TABLE step (id int) ON COMMIT DROP", "COMMIT")
		require.NoError(f.t, pgx.BeginFunc(f.ctx, conn, func(transaction pgx.Tx) error {
			var count int
			for range 3 {
				require.NoError(f.t, transaction.QueryRow(f.ctx, counterSQL+" AND id = $1", 1).Scan(&count))
			}
			return nil
		}))
	}
}

func TestRequestsReadNeitherTheLockTableNorTheCode(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, unusedObjectsSQL+";"+dynamicSQL)
	f.executeSQL(f.admins[0], countCallsSQL)
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	analysisCount := f.getCallCount("analysis_count")
	f.restartWithQuotas(newFixedQuota(1))
	first, second := f.connectClient("app@1"), f.connectClient("app@1")
	f.runHandOvers(first, second, first)
	f.beginMove()
	lockScanCount := f.getCallCount("lock_scan_count")
	f.runHandOvers(second, first)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE FUNCTION added() RETURNS int LANGUAGE sql RETURN 1; ALTER TABLE item ADD COLUMN note text")
	f.runHandOvers(second, first)
	require.Equal(t, 0, lockScanCount)
	require.Equal(t, 0, f.getCallCount("lock_scan_count"))
	require.Equal(t, analysisCount, f.getCallCount("analysis_count"))

	for _, sql := range []string{"SELECT take_job()", "SELECT evaluate('pg_advisory_lock(7)')"} {
		f.executeSQL(first, sql)
		require.Positive(t, f.getCallCount("lock_scan_count"))
		result := f.startSQL(second, "SELECT 1")
		f.requireWaiting(result)
		require.Equal(t, "t", f.queryText(first, "SELECT pg_advisory_unlock(7)"), sql)
		require.NoError(t, <-result)
	}
}

func TestRouterFetchesTheCoordinatorsAnalysis(t *testing.T) {
	f := newFixture(t)
	f.executeSQL(f.admins[0], countCallsSQL)
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	f.restartWithQuotas(newFixedQuota(2))
	conn := f.connectClient("app@1")
	for index, isCutOff := range []bool{false, true} {
		if isCutOff {
			f.authority.stopServer()
		}
		// A router refuses to call such a function once it knows the code. Until then, the condition prevents the call.
		name := "assign_tenant_" + strconv.Itoa(index)
		f.executeSQL(f.admins[0], "BEGIN; CREATE FUNCTION public."+name+"() RETURNS text LANGUAGE sql RETURN set_config('cellshift.tenant', '2', true)")
		notice := f.analyzeCode(f.admins[0])
		f.executeSQL(f.admins[0], "COMMIT")
		f.authority.codeVersion.Store(notice)
		analysisCount := f.getCallCount("analysis_count")
		waitForCondition(t, func() bool { return f.trySQL(conn, "SELECT "+name+"() WHERE false") != nil })
		require.Equal(t, analysisCount, f.getCallCount("analysis_count"))
	}
}

func TestLockOfFunctionThatTheSummaryLacksIsKept(t *testing.T) {
	f := newFixture(t)
	f.authority.codeVersion.Store(f.analyzeCode(f.admins[0]))
	f.restartWithQuotas(newFixedQuota(1))
	holder, other := f.connectClient("app@1"), f.connectClient("app@2")
	f.executeSQL(holder, counterSQL)
	pgtest.Exec(t, f.cells[0].AppDSN, unusedObjectsSQL)
	f.executeSQL(holder, "SELECT take_job()")
	result := f.startSQL(other, "SELECT 1")
	f.requireWaiting(result)
	require.Equal(t, "t", f.queryText(holder, "SELECT pg_advisory_unlock(7)"))
	require.NoError(t, <-result)
}

func waitForCondition(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "the condition has not held within %v", testTimeout)
	}
}
