package router_test

import (
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

// revokeCachedOwnerships has the effect of a move that another tenant begins.
func (f *fixture) revokeCachedOwnerships() {
	f.executeSQL(f.admins[0], "SELECT cellshift.revoke_admissions('{1}')")
}

func TestEndOfAnAdmissionKeepsTheStateOfASession(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE FUNCTION take_lock() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(7)'")
	conn := f.connectClient("app@1")
	f.useBoundGuard(conn)
	f.executeSQL(conn, "SELECT take_lock()")
	f.revokeCachedOwnerships()
	f.executeSQL(conn, counterSQL)
	require.Equal(t, "t", f.queryText(conn, "SELECT pg_advisory_unlock(7)"))
}

func TestEndOfAnAdmissionFailsNoPipeline(t *testing.T) {
	f := newFixture(t)
	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE PROCEDURE increment() LANGUAGE sql AS $$"+incrementSQL+"$$")
	conn := f.connectClient("app@1")
	f.useBoundGuard(conn)
	f.revokeCachedOwnerships()
	var batch pgconn.Batch
	for _, sql := range []string{incrementSQL, "CALL increment()"} {
		batch.ExecParams(sql, nil, nil, nil, nil)
	}
	require.NoError(t, conn.PgConn().ExecBatch(f.ctx, &batch).Close())
	require.Equal(t, "2", f.queryText(f.admins[0], counterSQL))
}

func TestCellThatWasRemovedAndAddedUnannouncedIsServed(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	conn := f.connectClient("app@1")
	f.cacheGuardPlans(conn)
	// With two statements, the guard is not a prepared one.
	const backendSQL = "SELECT 1; SELECT pg_backend_pid()"
	oldBackend := f.queryText(conn, backendSQL)
	f.authority.stopServer()
	require.NoError(t, fence.Uninstall(f.ctx, f.admins[0]))
	require.NoError(t, fence.Install(f.ctx, f.admins[0], f.schemas[0], cellNames[0]))
	require.NoError(t, fence.Register(f.ctx, f.admins[0], []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1, Owner: cellNames[0]}}))
	// The router replaces the backend when it next reads the catalog.
	for f.queryText(conn, backendSQL) == oldBackend {
		require.NoError(t, pg.Sleep(f.ctx, 20*time.Millisecond))
	}
	f.cacheGuardPlans(conn)
}

func TestAdmissionServesEveryBackendUntilItIsRevoked(t *testing.T) {
	f := newFixture(t)
	first, second := f.connectClient("app@1"), f.connectClient("app@2")
	countFullChecks := func(conn *pgx.Conn, tenant string) string {
		f.executeSQL(conn, "SET cellshift.tenant = '"+tenant+"'", "BEGIN")
		require.Equal(t, tenant, f.queryText(conn, "SHOW cellshift.tenant"))
		defer f.executeSQL(conn, "COMMIT")
		return f.queryText(conn, hasFullCheckSQL)
	}
	f.executeSQL(first, "BEGIN", counterSQL)
	f.executeSQL(second, counterSQL)
	f.executeSQL(first, "COMMIT")
	require.NoError(t, fence.Register(f.ctx, f.admins[0], []fence.Status{{Tenant: "4", State: fence.StateForeign, Epoch: 1, Owner: cellNames[1]}}))
	require.Equal(t, "00", countFullChecks(first, "2")+countFullChecks(second, "1"))

	for range 3 {
		f.revokeCachedOwnerships()
		require.Equal(t, "1100", countFullChecks(first, "1")+countFullChecks(first, "2")+countFullChecks(first, "1")+countFullChecks(second, "2"))
	}
	// The backend holds each form of the guard for one generation.
	require.Equal(t, "t", f.queryText(first, `SELECT count(*) = count(DISTINCT regexp_replace(statement, 'is_admission_current\(0, \d+', '', 'g')) AND count(*) > 1
		FROM pg_prepared_statements WHERE statement LIKE '%is\_admission\_current(0%'`))
}

func TestSnapshotThatPrecedesAMoveGetsNoLaterAdmission(t *testing.T) {
	f := newFixture(t)
	old := f.connectClient("app@1")
	f.cacheGuardPlans(old)
	f.executeSQL(old, "BEGIN ISOLATION LEVEL REPEATABLE READ")
	// Parse takes the snapshot, and has no guard.
	_, err := old.Prepare(f.ctx, "counter", counterSQL)
	require.NoError(t, err)
	f.moveTenantUnannounced()
	f.returnTenant()
	f.executeSQL(f.admins[0], incrementSQL)
	f.cacheGuardPlans(f.connectClient("app@1"))
	require.Equal(t, "1", f.queryText(old, counterSQL))
}

func TestBoundGuardOfAnExportingTenantWaitsInTheRouter(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	f.beginMove()
	conn := f.connectClient("app@1")
	f.useBoundGuard(conn)
	require.Equal(t, "1 1 0 1", f.queryText(conn, `SELECT concat_ws(' ', current_setting('cellshift.tenant'), current_setting('cellshift.checked_tenant'),
		current_setting('cellshift.max_wait_ms'), count(*)) FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'cellshift.export_reader'::regclass`))
	frozen := f.freezeTenant()
	result := f.startSQL(conn, incrementSQL)
	f.requireWaiting(result)
	f.executeSQL(f.connectClient("app@2"), "SELECT 1")
	f.finishCutover(frozen)
	require.NoError(t, <-result)
	require.Equal(t, "1", f.queryText(f.admins[1], counterSQL))
}

func TestServerThatHidesARevocationGetsTheFullCheck(t *testing.T) {
	f := newFixture(t)
	install := func(sql string) {
		// That is the state which an upgrade to another major version leaves.
		f.executeSQL(f.admins[0], sql, "SELECT cellshift.set_admissions_enabled(false)")
		require.NoError(t, fence.Install(f.ctx, f.admins[0], f.schemas[0], cellNames[0]))
	}
	conn := f.connectClient("app@1")
	countFullChecks := func() string {
		f.cacheGuardPlans(conn)
		return f.queryText(conn, hasFullCheckSQL)
	}
	require.Equal(t, "0", countFullChecks())
	install("ALTER DOMAIN cellshift.checked_generation DROP CONSTRAINT checked_generation_check")
	require.Equal(t, "1", countFullChecks())
	install("ALTER DOMAIN cellshift.checked_generation ADD CHECK (pg_relation_is_updatable('1'::regclass, false) IS NOT NULL)")
	require.Equal(t, "0", countFullChecks())
}

func TestProcedureInAPipelineSeesNoEarlierTenant(t *testing.T) {
	f := newFixture(t, withPoolSize(1, 1))
	pgtest.Exec(t, f.cells[0].AppDSN, `CREATE PROCEDURE read_tenant(commits boolean, INOUT tenant text) LANGUAGE plpgsql AS $$ BEGIN
		IF commits THEN COMMIT; ELSE ROLLBACK; END IF; tenant := current_setting('cellshift.tenant'); END $$`)
	connectWithEarlierTenant := func() *pgx.Conn {
		conn := f.connectClient("app@1")
		f.useBoundGuard(conn)
		f.executeSQL(conn, "SET cellshift.tenant = '2'")
		return conn
	}
	runPipeline := func(conn *pgx.Conn, statements ...string) (string, error) {
		var batch pgconn.Batch
		for _, sql := range statements {
			batch.ExecParams(sql, nil, nil, nil, nil)
		}
		results, err := conn.PgConn().ExecBatch(f.ctx, &batch).ReadAll()
		if err != nil {
			return "", err
		}
		return string(results[len(results)-1].Rows[0][0]), nil
	}
	// PostgreSQL 18 lets no procedure end a transaction there.
	_, directErr := runPipeline(pgtest.Connect(t, f.cells[0].AppDSN), "SET cellshift.tenant = '2'", "CALL read_tenant(true, NULL)")
	for call, expected := range map[string]string{"CALL read_tenant(true, NULL)": "2", "CALL read_tenant(false, NULL)": ""} {
		tenant, err := runPipeline(connectWithEarlierTenant(), "SELECT 1", call)
		if directErr != nil {
			f.requireCode(pgerrcode.InvalidTransactionTermination, err)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, expected, tenant, call)
	}

	pgtest.Exec(t, f.cells[0].AppDSN, "CREATE PROCEDURE return_one(INOUT one int) LANGUAGE sql AS 'SELECT 1'")
	_, err := runPipeline(connectWithEarlierTenant(), "BEGIN", "SELECT 1", "COMMIT", "CALL return_one(NULL)")
	require.NoError(t, err)
	// Directly after the end of a transaction, the guard commits by itself, so the procedure's ROLLBACK cannot undo it.
	for _, end := range []string{"COMMIT", "ROLLBACK"} {
		tenant, err := runPipeline(connectWithEarlierTenant(), "BEGIN", "SELECT 1", "ROLLBACK", "BEGIN", "SELECT 1", end, "CALL read_tenant(false, NULL)")
		require.NoError(t, err)
		require.Equal(t, "2", tenant, end)
	}
	conn, afterRollback := connectWithEarlierTenant(), []string{"BEGIN", "SELECT 1", "ROLLBACK", "BEGIN", "SELECT 1", "COMMIT", "SELECT 1", "CALL return_one(NULL)"}
	_, err = runPipeline(conn, afterRollback...)
	f.requireCode(pgerrcode.ObjectNotInPrerequisiteState, err)
	_, err = runPipeline(conn, afterRollback...)
	require.NoError(t, err)
}
