package router_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router"
)

// planningCount exceeds the five executions for which the server plans a prepared statement again.
const planningCount = 8

// hasFullCheckSQL tests a lock that only the full check takes.
const hasFullCheckSQL = "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'cellshift.admission_generation'::regclass"

// runExtended returns the first value that the extended protocol yields for sql.
func (f *fixture) runExtended(conn *pgx.Conn, sql string) (string, error) {
	result := conn.PgConn().ExecParams(f.ctx, sql, nil, nil, nil, nil).Read()
	if result.Err != nil || len(result.Rows) == 0 {
		return "", result.Err
	}
	return string(result.Rows[0][0]), nil
}

// cacheGuardPlans gives the connection's backend an admission, and a generic plan for each guard that tests it.
func (f *fixture) cacheGuardPlans(conn *pgx.Conn) {
	for range planningCount {
		f.executeSQL(conn, counterSQL, "BEGIN", counterSQL, counterSQL, "SAVEPOINT a", counterSQL, "COMMIT")
	}
}

// finishMoveUnannounced cuts over while the router is cut off from the authority.
func (f *fixture) finishMoveUnannounced() {
	f.authority.stopServer()
	f.sealTenant(f.freezeTenant())
	f.activateTenant()
}

func TestExportingTenantsFirstStatementIsNotStale(t *testing.T) {
	f := newFixture(t)
	f.beginMove()
	conn := f.connectClient("app@1")
	f.cacheGuardPlans(conn)
	f.finishMoveUnannounced()
	f.executeSQL(f.admins[1], incrementSQL)
	require.Equal(t, "1", f.queryText(conn, counterSQL))
}

func TestAdmissionEndsWithTheOwnership(t *testing.T) {
	departures := map[string]func(*fixture){
		"move": (*fixture).moveTenantUnannounced,
		"forced seal": func(f *fixture) {
			require.NoError(f.t, fence.ForceSeal(f.ctx, f.admins[0], "1", 2, ""))
		},
		"duplicate": func(f *fixture) {
			require.NoError(f.t, fence.RevokeDuplicate(f.ctx, f.admins[0], "1", 1, ""))
		},
		"move during the export":      (*fixture).finishMoveUnannounced,
		"move after its announcement": (*fixture).finishMoveUnannounced,
		"move during the export, with an announcement": func(f *fixture) {
			require.NoError(f.t, fence.AnnounceCutover(f.ctx, f.admins[0], "1"))
			f.finishMoveUnannounced()
		},
	}
	for name, depart := range departures {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withPoolSize(16, 16))
			if strings.HasPrefix(name, "move ") {
				f.beginMove()
			} else if name != "move" {
				// A move's preflight keeps every guard. TestForcedSealEndsTransactionsThatOmitGuards has the other case.
				f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-1", Epoch: 1, NextCell: "cell-2"})
			}
			if name == "move after its announcement" {
				require.NoError(t, fence.AnnounceCutover(f.ctx, f.admins[0], "1"))
			}
			// Each transaction already has every lock that its next statement takes.
			transactions := [][]string{
				{"BEGIN", counterSQL, counterSQL},
				{"BEGIN", counterSQL, counterSQL, "SAVEPOINT a"},
				{"BEGIN ISOLATION LEVEL REPEATABLE READ", counterSQL, counterSQL},
			}
			var readers, committers []*pgx.Conn
			for _, hasGenericPlans := range []bool{false, true} {
				openTransaction := func(statements ...string) *pgx.Conn {
					conn := f.connectClient("app@1")
					if hasGenericPlans {
						f.cacheGuardPlans(conn)
					}
					// A transaction with an advisory lock is not replayed.
					f.executeSQL(conn, append(statements, "SELECT pg_advisory_xact_lock_shared(1)", counterSQL)...)
					return conn
				}
				for _, statements := range transactions {
					readers = append(readers, openTransaction(statements...))
				}
				committers = append(committers, openTransaction("BEGIN", counterSQL+" FOR KEY SHARE", counterSQL))
			}
			neighbour := f.connectClient("app@2")
			f.useBoundGuard(neighbour)
			f.cacheGuardPlans(neighbour)
			f.executeSQL(neighbour, "BEGIN", counterSQL)

			depart(f)
			for _, conn := range readers {
				f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, counterSQL))
			}
			for _, conn := range committers {
				f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, "COMMIT"))
			}
			f.executeSQL(neighbour, counterSQL, "COMMIT")
		})
	}
}

// useBoundGuard repeats a transaction until the connection's backend guards with Bind alone, from a cached plan.
func (f *fixture) useBoundGuard(conn *pgx.Conn) {
	const bindCountSQL = "SELECT coalesce(sum(generic_plans), 0) FROM pg_prepared_statements WHERE statement LIKE '%require\\_admission(%'"
	for initialCount := f.queryText(conn, bindCountSQL); f.queryText(conn, bindCountSQL) == initialCount; {
		require.NoError(f.t, f.ctx.Err())
	}
}

func TestAdmittedBackendServesNoStaleFirstStatement(t *testing.T) {
	reads := []func(*fixture, *pgx.Conn) string{
		func(f *fixture, conn *pgx.Conn) string { return f.queryText(conn, counterSQL) },
		func(f *fixture, conn *pgx.Conn) string {
			counter, err := f.runExtended(conn, counterSQL)
			require.NoError(f.t, err)
			return counter
		},
		func(f *fixture, conn *pgx.Conn) string {
			f.executeSQL(conn, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SET LOCAL work_mem = '5MB'")
			return f.queryText(conn, counterSQL)
		},
		func(f *fixture, conn *pgx.Conn) string {
			f.executeSQL(conn, "BEGIN")
			return f.queryText(conn, counterSQL)
		},
	}
	f := newFixture(t)
	var conns []*pgx.Conn
	for _, prepareGuards := range []func(*pgx.Conn){f.cacheGuardPlans, f.useBoundGuard} {
		for range reads {
			// Each router learns the new owner by itself.
			f.startRouter()
			conns = append(conns, f.connectClient("app@1"))
			prepareGuards(conns[len(conns)-1])
		}
	}
	f.moveTenantUnannounced()
	f.executeSQL(f.admins[1], incrementSQL)
	for index, conn := range conns {
		require.Equal(t, "1", reads[index%len(reads)](f, conn), "connection %d", index)
	}
}

func TestRequestWhoseBoundGuardFailsRunsOnce(t *testing.T) {
	f := newFixture(t)
	simple, extended := f.connectClient("app@1"), f.connectClient("app@1")
	f.useBoundGuard(simple)
	f.useBoundGuard(extended)
	open := f.connectClient("app@1")
	f.useBoundGuard(open)
	f.executeSQL(open, "BEGIN", counterSQL, counterSQL)
	f.beginMove()
	f.executeSQL(open, counterSQL, "COMMIT")
	f.executeSQL(simple, incrementSQL)
	_, err := f.runExtended(extended, incrementSQL)
	require.NoError(t, err)
	require.Equal(t, "2", f.queryText(f.admins[0], counterSQL))
}

func TestSessionLevelTenantFollowsTheClient(t *testing.T) {
	const settingsSQL = "SELECT concat(current_setting('cellshift.tenant', true), '/', current_setting('cellshift.checked_tenant', true))"
	f := newFixture(t, withPoolSize(1, 1), func(config *router.Config) { config.DefaultCell = "cell-1" })
	conn, other := f.connectClient("app"), f.connectClient("app")
	for _, test := range []struct {
		statements []string
		expected   string
	}{
		{nil, "1/1"},
		{[]string{"RESET cellshift.tenant"}, "/"},
		{[]string{"SET cellshift.tenant = '2'"}, "2/2"},
		{[]string{"BEGIN", "SET LOCAL cellshift.tenant = '2'", "SELECT 1", "ROLLBACK"}, "1/1"},
		{[]string{"BEGIN", "SET LOCAL cellshift.tenant = '2'", "SELECT 1", "COMMIT"}, "1/1"},
		{[]string{"SET cellshift.tenant = '2'", "BEGIN", "SELECT 1", "ROLLBACK"}, "2/2"},
		{[]string{"SET cellshift.tenant = '2'", "BEGIN", "SELECT 1", "ROLLBACK; SELECT 1"}, "2/2"},
		{[]string{"SET cellshift.tenant = '2'", "BEGIN", "SAVEPOINT a", "SELECT 1", "ROLLBACK TO a", "COMMIT"}, "2/2"},
		{[]string{"SET cellshift.tenant = '2'", "SELECT 1", "RESET cellshift.tenant"}, "/"},
		{[]string{"SELECT set_config('cellshift.checked_tenant', '2', false)"}, "1/1"},
		{[]string{"SELECT set_config('cellshift.tenant', '2', false)", "SET cellshift.tenant = '1'"}, "1/1"},
		{[]string{"DO 'BEGIN RESET ALL; END'"}, "1/1"},
		{[]string{"DISCARD ALL", "SET cellshift.tenant = '1'"}, "1/1"},
		{[]string{"SELECT set_config('cellshift.tenant', '2', false)", "RESET cellshift.tenant"}, "/"},
		{[]string{"LISTEN changes", "RESET cellshift.tenant"}, "/"},
	} {
		f.executeSQL(conn, "SET cellshift.tenant = '1'")
		f.useBoundGuard(conn)
		f.executeSQL(conn, test.statements...)
		require.Equal(t, test.expected, f.queryText(conn, settingsSQL), test.statements)
	}
	f.executeSQL(conn, "UNLISTEN *", "SET cellshift.tenant = '1'")
	f.useBoundGuard(conn)
	f.executeSQL(conn, "SET cellshift.tenant = '2'")
	f.requireCode(pgerrcode.DivisionByZero, f.trySQL(conn, "SELECT 1 / 0"))
	require.Equal(t, "2/2", f.queryText(conn, settingsSQL))

	// Only a change of the tenant costs an assignment.
	const assignmentCountSQL = "SELECT sum(generic_plans + custom_plans) FROM pg_prepared_statements WHERE statement LIKE '%session\\_tenant%'"
	assignmentCount := f.queryText(conn, assignmentCountSQL)
	f.executeSQL(conn, "SELECT 1", "BEGIN", "SELECT 1", "SELECT 1", "COMMIT")
	count, err := f.runExtended(conn, assignmentCountSQL)
	require.NoError(t, err)
	require.Equal(t, assignmentCount, count)

	f.executeSQL(conn, "SET cellshift.tenant = '1'", "SELECT 1")
	require.Equal(t, "/", f.queryText(other, settingsSQL))
	require.Equal(t, "1/1", f.queryText(conn, settingsSQL))
}

func TestAdmittedTenantIsNotCheckedInFull(t *testing.T) {
	const holdsReaderLockSQL = "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'cellshift.export_reader'::regclass"
	const settingsSQL = "SELECT concat_ws(' ', current_setting('cellshift.tenant'), nullif(current_setting('cellshift.checked_tenant', true), ''))"
	f := newFixture(t)
	requireCheapGuards := func(conn *pgx.Conn, expectedSettings, expectedLockCount string) {
		f.cacheGuardPlans(conn)
		settings, err := f.runExtended(conn, settingsSQL)
		require.NoError(t, err)
		require.Equal(t, expectedSettings, settings)
		f.executeSQL(conn, "BEGIN")
		for _, sql := range []string{"SELECT 1", "SAVEPOINT a", "SELECT 1", "RESET ALL", "ROLLBACK TO a"} {
			f.executeSQL(conn, sql)
			require.Equal(t, expectedSettings, f.queryText(conn, settingsSQL), sql)
		}
		require.Equal(t, "0", f.queryText(conn, hasFullCheckSQL))
		require.Equal(t, expectedLockCount, f.queryText(conn, holdsReaderLockSQL))
		f.executeSQL(conn, "COMMIT")
	}
	moving, neighbour, unusual := f.connectClient("app@1"), f.connectClient("app@2"), f.connectClient("app@"+unusualKey)
	requireCheapGuards(moving, "1 1", "0")
	f.beginMove()
	requireCheapGuards(moving, "1 1", "1")
	requireCheapGuards(neighbour, "2 2", "0")
	f.executeSQL(moving, "BEGIN")
	for _, sql := range []string{"SAVEPOINT a", "ROLLBACK TO a"} {
		f.executeSQL(moving, sql)
		require.Equal(t, "1", f.queryText(moving, holdsReaderLockSQL), sql)
		require.Equal(t, "0", f.queryText(moving, hasFullCheckSQL), sql)
	}
	f.executeSQL(moving, "COMMIT")
	require.Equal(t, "1", f.queryText(moving, holdsReaderLockSQL))
	require.NoError(t, fence.AnnounceCutover(f.ctx, f.admins[0], "1"))
	require.Equal(t, "t", f.queryText(f.admins[0], "SELECT cellshift.is_cutover_announced('1')"))
	requireCheapGuards(moving, "1 1", "1")
	require.NoError(t, fence.BeginExport(f.ctx, f.admins[0], fence.Lease{Tenant: "1", Epoch: 1, Generation: 2}))
	requireCheapGuards(moving, "1 1", "1")
	require.NoError(t, fence.EndExport(f.ctx, f.admins[0], fence.Lease{Tenant: "1", Epoch: 1, Generation: 3}))
	f.cacheGuardPlans(moving)
	require.Equal(t, "0", f.queryText(moving, holdsReaderLockSQL))
	f.cacheGuardPlans(unusual)
	settings, err := f.runExtended(unusual, settingsSQL)
	require.NoError(t, err)
	require.Equal(t, unusualKey+" "+unusualKey, settings)
}

// copyDisk returns a function that restores cell-1's server to its present state.
func (f *fixture) copyDisk(server *pgtest.Server) (restore func()) {
	directory, backup := server.GetPrimary().GetDataDirectory(), filepath.Join(f.t.TempDir(), "backup")
	copyDirectory := func(source, destination string) {
		require.NoError(f.t, server.Stop(f.ctx))
		require.NoError(f.t, os.RemoveAll(destination))
		output, err := exec.CommandContext(f.ctx, "cp", "-a", source, destination).CombinedOutput()
		require.NoError(f.t, err, "%s", output)
		require.NoError(f.t, server.Start(f.ctx))
		admin, err := pg.Connect(f.ctx, f.cells[0].AdminDSN)
		require.NoError(f.t, err)
		f.t.Cleanup(func() { pg.Close(admin) })
		f.admins[0] = admin
	}
	copyDirectory(directory, backup)
	return func() { copyDirectory(backup, directory) }
}

// returnTenant moves tenant 1 from cell-2 back to cell-1 at epoch 3, without its rows.
func (f *fixture) returnTenant() {
	back := fence.Lease{Tenant: "1", Epoch: 2, Generation: 2}
	require.NoError(f.t, fence.BeginExport(f.ctx, f.admins[1], back))
	_, err := fence.BeginImport(f.ctx, f.admins[0], back)
	require.NoError(f.t, err)
	frozen, err := fence.Freeze(f.ctx, f.admins[1], back, 2, fence.FreezeOptions{LockTimeout: testTimeout, IdleTimeout: testTimeout})
	require.NoError(f.t, err)
	require.NoError(f.t, fence.MarkDrained(f.ctx, f.admins[0], back, 2, 0))
	require.NoError(f.t, frozen.Seal(f.ctx, "cell-1"))
	require.NoError(f.t, fence.Activate(f.ctx, f.admins[0], "1", 2, 2, false))
}

// waitForOutdatedRefusal repeats a read until the router has reached the restored server, and fails if that serves it.
func (f *fixture) waitForOutdatedRefusal(conn *pgx.Conn) {
	for {
		err := f.trySQL(conn, counterSQL)
		f.requireCode(pgerrcode.CannotConnectNow, err)
		if strings.Contains(err.Error(), "older than its route") {
			return
		}
	}
}

func TestRestoredCellServesNoTenantAtAnEarlierEpoch(t *testing.T) {
	for _, isAnnounced := range []bool{true, false} {
		t.Run(fmt.Sprint("announced=", isAnnounced), func(t *testing.T) {
			f, server := newServerFixture(t, pgtest.Options{})
			restore := f.copyDisk(server)
			f.moveTenant()
			f.returnTenant()
			f.executeSQL(f.admins[0], "UPDATE public.item SET n = 1 WHERE org_id = '1'")
			if isAnnounced {
				f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-1", Epoch: 3, MinimumEpoch: 3})
			}
			f.startRouter(func(config *router.Config) { config.BufferTimeout = 300 * time.Millisecond })
			f.authority.stopServer()
			conn := f.connectUntilServed("1", "1")
			restore()
			f.waitForOutdatedRefusal(conn)
			f.connectUntilServed("2", "0")
		})
	}
}

func TestRouterThatHasMissedAMoveAsksOtherCellsAfterARestore(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{})
	restore := f.copyDisk(server)
	used := f.connectClient("app@1")
	f.useBoundGuard(used)
	// This router has never connected to a cell.
	f.startRouter()
	f.moveTenantUnannounced()
	f.executeSQL(f.admins[1], incrementSQL)
	restore()
	// A router presumes for 2 s that a silent stream is current.
	time.Sleep(2 * time.Second)
	require.Equal(t, "1", f.queryText(used, counterSQL))
	require.Equal(t, "1", f.queryText(f.connectClient("app@1"), counterSQL))
	f.requireCell(0, f.connectClient("app@2"))
}

func TestUnconfirmedServerIsNotUsedWhileAnotherCellIsSilent(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{}, func(config *router.Config) { config.BufferTimeout = time.Second })
	require.NoError(t, fence.ConfirmServer(f.ctx, f.admins[0]))
	restore := f.copyDisk(server)
	f.moveTenantUnannounced()
	f.executeSQL(f.admins[1], incrementSQL, "ALTER FUNCTION cellshift.find_later_epochs RENAME TO unavailable")
	restore()
	time.Sleep(2 * time.Second)
	requireUnserved := func(database, cause string) {
		// A slow machine can make the buffer timeout precede the check's result.
		for {
			conn, err := f.tryConnectUnmanaged(database)
			if err == nil {
				_, err = f.runExtended(conn, "UPDATE item SET n = 5 WHERE org_id = '1'")
				pg.Close(conn)
			}
			require.Error(t, err)
			if strings.Contains(err.Error(), cause) {
				return
			}
			require.NoError(t, f.ctx.Err(), "%v", err)
		}
	}
	requireUnserved("app@1", "do not answer")
	f.executeSQL(f.admins[1], "ALTER FUNCTION cellshift.unavailable RENAME TO find_later_epochs")
	f.connectUntilServed("1", "1")
	requireUnserved("app@2", "shows a tenant that has left")
	require.NoError(t, fence.ForceSeal(f.ctx, f.admins[0], "1", 2, "cell-2"))
	f.executeSQL(f.connectUntilServed("2", "0"), "UPDATE item SET n = 1 WHERE org_id = '2'")
}

func TestRouterAsksACellAgainThatDidNotAnswerAfterARestore(t *testing.T) {
	f, server := newServerFixture(t, pgtest.Options{})
	restore := f.copyDisk(server)
	f.moveTenantUnannounced()
	f.executeSQL(f.admins[1], incrementSQL, "ALTER FUNCTION cellshift.find_later_epochs RENAME TO unavailable")
	restore()
	time.Sleep(2 * time.Second)
	conn := f.connectClient("app@1")
	require.Equal(t, "0", f.queryText(conn, counterSQL), "nothing that the router can reach knows of the move")
	f.executeSQL(f.admins[1], "ALTER FUNCTION cellshift.unavailable RENAME TO find_later_epochs")
	for f.queryText(conn, counterSQL) != "1" {
		require.NoError(t, pg.Sleep(f.ctx, 10*time.Millisecond))
	}
}

// connectUntilServed repeats a login and a read, which a slow machine can make exceed a short buffer timeout.
func (f *fixture) connectUntilServed(tenant domain.TenantKey, expectedCounter string) *pgx.Conn {
	for {
		require.NoError(f.t, f.ctx.Err())
		conn, err := f.tryConnectUnmanaged("app@" + string(tenant))
		if err != nil {
			continue
		}
		if counter, err := f.runExtended(conn, "SELECT n FROM item WHERE org_id = '"+string(tenant)+"'"); err == nil {
			f.t.Cleanup(func() { pg.Close(conn) })
			require.Equal(f.t, expectedCounter, counter)
			return conn
		}
		pg.Close(conn)
	}
}

func TestTenantThatIsRegisteredAgainAtTheFirstEpochIsServed(t *testing.T) {
	f := newFixture(t)
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-1", Epoch: 5, MinimumEpoch: 5})
	f.startRouter()
	// The router misses the removal of the route.
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-1", Epoch: 1})
	require.Equal(t, "0", f.queryText(f.connectClient("app@1"), counterSQL))
}

func TestSourceIsServedBeforeARollbackHasReachedIt(t *testing.T) {
	f := newFixture(t)
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-1", Epoch: 3, MinimumEpoch: 1})
	f.startRouter()
	require.Equal(t, "0", f.queryText(f.connectClient("app@1"), counterSQL))
}
