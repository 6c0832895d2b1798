package fence_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

type waitFunction func(context.Context, *pgx.Conn, func(string)) error

// blocker is a transaction that a wait must report, and the statement that ends it.
type blocker struct {
	conn        *pgx.Conn
	description string
	endSQL      string
}

func newBlocker(conn *pgx.Conn, endSQL string) blocker {
	return blocker{conn: conn, description: fmt.Sprintf("pid %d ", conn.PgConn().PID()), endSQL: endSQL}
}

// requireWaitsFor checks that wait reports exactly the blockers, in order, and ends each in turn.
func (f *fixture) requireWaitsFor(wait waitFunction, blockers ...blocker) {
	f.t.Helper()
	require.NoError(f.t, wait(f.ctx, f.admin, func(description string) {
		require.NotEmpty(f.t, blockers, "unexpected wait for %s", description)
		require.Contains(f.t, description, blockers[0].description)
		f.execute(blockers[0].conn, blockers[0].endSQL)
		blockers = blockers[1:]
	}))
	require.Empty(f.t, blockers)
}

func (f *fixture) waitForWriters(exportLease fence.Lease) waitFunction {
	return func(ctx context.Context, conn *pgx.Conn, report func(string)) error {
		return fence.WaitForWriters(ctx, conn, exportLease, f.schema, report)
	}
}

// The server is private, because the transactions of other tests would lower each snapshot's xmin.
func TestWaitsForOlderTransactions(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{})
	otherDatabase := server.NewDatabase(t)
	f := newFixtureIn(t, server.NewDatabase(t), "", "")
	reader, dump := f.openSnapshot("REPEATABLE READ"), f.connectApp("SET application_name = pg_dump")
	f.execute(dump, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	idle := f.connectApp("BEGIN")
	f.execute(f.connectAdmin(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	writer := f.connectApp("BEGIN; " + tenantWrite)
	writerWithoutXID := f.connectApp("BEGIN; UPDATE project SET n = 1 WHERE id = 0")
	f.execute(pgtest.Connect(t, otherDatabase.AppDSN), "BEGIN; CREATE TABLE other (id int)")

	f.beginExport()
	f.requireWaitsFor(f.waitForWriters(lease), newBlocker(writer, "PREPARE TRANSACTION 'older'"), newBlocker(writerWithoutXID, "COMMIT"),
		blocker{writer, "'older'", "COMMIT PREPARED 'older'"})
	f.requireWaitsFor(fence.WaitForSnapshots, newBlocker(reader, "COMMIT; BEGIN; SELECT 1"), newBlocker(idle, "COMMIT"))

	// This snapshot has no row for tenant 3, so it cannot list it as exporting.
	beforeRegistration := f.openSnapshot("REPEATABLE READ")
	require.NoError(t, fence.Register(f.ctx, f.admin, []fence.Status{{Tenant: "3", State: fence.StateActive, Epoch: 1}}))
	require.NoError(t, fence.BeginExport(f.ctx, f.admin, fence.Lease{Tenant: "3", Epoch: 1, Generation: 1}))
	f.requireWaitsFor(f.waitForWriters(lease), newBlocker(beforeRegistration, "COMMIT"))

	ctx, cancel := context.WithCancel(f.ctx)
	require.ErrorIs(t, fence.WaitForSnapshots(ctx, f.admin, func(string) { cancel() }), context.Canceled)
}

func TestTerminationSparesALaterTransactionOfTheSession(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	writer := f.connectApp("BEGIN; " + tenantWrite)
	terminateSQL := fmt.Sprintf("cellshift.terminate_transaction(%d, '%s')", writer.PgConn().PID(), f.queryText(f.admin, "clock_timestamp()"))
	for _, sql := range []string{"COMMIT", "BEGIN; " + tenantWrite} {
		f.execute(writer, sql)
		require.Equal(t, "false", f.queryText(f.admin, terminateSQL))
	}
	require.Equal(t, "true", f.queryText(f.admin, fmt.Sprintf("cellshift.terminate_transaction(%d, clock_timestamp())", writer.PgConn().PID())))
}

// PREPARE TRANSACTION transfers one partition of the lock table at a time, which no test can pause. So the view's query reads
// a copy of pg_locks, in which the locks of one type have been transferred.
func TestTransactionIsListedWhilePrepareTransfersItsLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	writer := f.connectApp("BEGIN; " + tenantWrite)
	var viewSQL string
	require.NoError(t, f.admin.QueryRow(f.ctx, "SELECT rtrim(pg_get_viewdef('cellshift.open_transaction'), ';')").Scan(&viewSQL))
	query := `WITH pg_locks AS (
			SELECT CASE WHEN pid <> $1 OR locktype <> $2 THEN pid END AS pid, locktype, database, relation, virtualxid, transactionid, classid, objid, objsubid, virtualtransaction, mode, granted
			FROM pg_catalog.pg_locks)
		SELECT count(*) FROM (` + viewSQL + `) AS listed WHERE is_writer AND 'public.project'::regclass::oid = ANY (written_tables)`
	for _, lockType := range []string{"relation", "transactionid"} {
		var writerCount int
		require.NoError(t, f.admin.QueryRow(f.ctx, query, int(writer.PgConn().PID()), lockType).Scan(&writerCount))
		require.Equal(t, 1, writerCount, "after the transfer of the %s locks", lockType)
	}
}
