package router_test

import (
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const (
	// admissionLockCountSQL counts the admission locks of the session.
	admissionLockCountSQL = "SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory' AND classid = 1129533525"
	// executedGuardCountSQL counts the executions of the guards that later statements and commits have.
	executedGuardCountSQL = "SELECT coalesce(sum(generic_plans + custom_plans), 0) FROM pg_prepared_statements WHERE statement LIKE 'SELECT CASE WHEN cellshift.is\\_admission\\_current(%'"
)

// beginLockedTransaction opens a transaction that omits its later guards. On a slow machine, the router can briefly distrust its routes.
func (f *fixture) beginLockedTransaction(database string, prelude ...string) *pgx.Conn {
	conn := f.connectClient(database)
	for {
		f.executeSQL(conn, counterSQL, "BEGIN")
		f.executeSQL(conn, prelude...)
		if f.queryText(conn, admissionLockCountSQL) == "1" {
			return conn
		}
		f.executeSQL(conn, "ROLLBACK")
	}
}

func TestTransactionOfAnActiveTenantNeedsOneGuard(t *testing.T) {
	f := newFixture(t)
	for _, prelude := range [][]string{nil, {"SET LOCAL work_mem = '5MB'"}} {
		for isOmitted := false; !isOmitted; {
			conn := f.beginLockedTransaction("app@1", prelude...)
			initialCount := f.queryText(conn, executedGuardCountSQL)
			f.executeSQL(conn, counterSQL, incrementSQL, "COMMIT")
			isOmitted = f.queryText(conn, executedGuardCountSQL) == initialCount
			require.NoError(t, conn.Close(f.ctx))
		}
	}
}

func TestRollbackToASavepointRestoresTheGuard(t *testing.T) {
	f := newFixture(t)
	conn := f.beginLockedTransaction("app@1", "SAVEPOINT a")
	f.executeSQL(conn, "ROLLBACK TO a")
	// The rollback has released the lock, so this seal terminates nothing.
	require.NoError(t, fence.ForceSeal(f.ctx, f.admins[0], "1", 2, ""))
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(conn, counterSQL))
}

func TestTransactionsThatOmitGuardsOutlastAMove(t *testing.T) {
	for name, moveTenant := range map[string]func(*fixture){"announced": (*fixture).moveTenant, "unannounced": (*fixture).moveTenantUnannounced} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withPoolSize(4, 4))
			reader, committer, running, neighbour := f.beginLockedTransaction("app@1"), f.beginLockedTransaction("app@1"), f.beginLockedTransaction("app@1"), f.beginLockedTransaction("app@2")
			blocker := pgtest.Connect(t, f.cells[0].AdminDSN)
			f.executeSQL(blocker, "SELECT pg_advisory_lock(7)")
			result := f.startSQL(running, "SELECT pg_advisory_xact_lock(7)")
			f.waitForActivity(0, "wait_event = 'advisory'")
			moveTenant(f)
			f.executeSQL(blocker, "SELECT pg_advisory_unlock(7)")
			require.NoError(t, <-result)
			f.requireCode(pgerrcode.SerializationFailure, f.trySQL(running, "COMMIT"))
			f.requireCode(pgerrcode.SerializationFailure, f.trySQL(reader, counterSQL))
			f.executeSQL(reader, "ROLLBACK")
			f.executeSQL(committer, "COMMIT")
			f.executeSQL(neighbour, counterSQL, "COMMIT")
			f.requireCell(1, reader)
		})
	}
}

func TestForcedSealEndsTransactionsThatOmitGuards(t *testing.T) {
	f := newFixture(t, withPoolSize(4, 4))
	uninformed, informed, neighbour := f.beginLockedTransaction("app@1"), f.beginLockedTransaction("app@1"), f.beginLockedTransaction("app@2")
	// A prepared transaction keeps its lock, and must not prevent the seal.
	prepareName := "'" + f.cells[0].Name + "'"
	f.executeSQL(f.beginLockedTransaction("app@1"), "PREPARE TRANSACTION "+prepareName)
	defer f.executeSQL(f.admins[0], "ROLLBACK PREPARED "+prepareName)
	require.NoError(t, fence.ForceSeal(f.ctx, f.admins[0], "1", 2, ""))
	require.Error(t, f.trySQL(uninformed, counterSQL))
	f.authority.publishRoute(&cellshiftv1.Route{Tenant: "1", Cell: "cell-2", Epoch: 2})
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(informed, "COMMIT"))
	f.executeSQL(neighbour, counterSQL, "COMMIT")
}
