package router_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestFreezeWaitsForLockingReadsAndHoldsNewOnes(t *testing.T) {
	for name, mode := range map[string]pgx.QueryExecMode{"simple": pgx.QueryExecModeSimpleProtocol, "extended": pgx.QueryExecModeCacheStatement} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, withPoolSize(4, 4))
			f.beginKnownMove()
			lockCounter := func(conn *pgx.Conn) error {
				var counter int
				return conn.QueryRow(f.ctx, counterSQL+" AND $1 FOR UPDATE", mode, true).Scan(&counter)
			}
			early, late := f.connectClient("app@1"), f.connectClient("app@1")
			f.executeSQL(early, "BEGIN")
			require.NoError(t, lockCounter(early))
			start := time.Now()
			frozen := f.freezeTenant()
			require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond, "the freeze waits for the open transaction, and then continues without it")
			require.NoError(t, frozen.Release(f.ctx))
			f.executeSQL(early, "COMMIT")

			// The router has no news of this attempt, so only the fence can hold the read.
			frozen = f.freezeTenant()
			f.executeSQL(late, "BEGIN")
			locked := runInBackground(func() error { return lockCounter(late) })
			f.requireWaiting(locked)
			f.finishCutover(frozen)
			require.NoError(t, <-locked)
			f.executeSQL(late, incrementSQL, "COMMIT")
			require.Equal(t, "1", f.queryText(f.admins[1], counterSQL))
		})
	}
}

func TestFreezeWaitsForACopyAndHoldsNewOnes(t *testing.T) {
	const copySQL = "COPY item (org_id, id) FROM STDIN"
	f := newFixture(t, withPoolSize(4, 4))
	f.beginKnownMove()
	early, late := f.connectClient("app@1"), f.connectClient("app@1")
	input, output := io.Pipe()
	copied := runInBackground(func() error {
		_, err := early.PgConn().CopyFrom(f.ctx, input, copySQL)
		return err
	})
	for f.queryText(f.admins[0], "SELECT count(*) FROM pg_stat_progress_copy WHERE datname = current_database()") == "0" {
		require.Empty(t, copied)
	}
	var frozen *fence.Frozen
	isFrozen := runInBackground(func() (err error) {
		frozen, err = fence.Freeze(f.ctx, f.admins[0], lease, 1, fence.FreezeOptions{LockTimeout: testTimeout, IdleTimeout: testTimeout})
		return err
	})
	f.requireWaiting(isFrozen)
	_, err := io.WriteString(output, "1\t901\n")
	require.NoError(t, err)
	require.NoError(t, output.Close())
	require.NoError(t, <-copied)
	require.NoError(t, <-isFrozen)

	// The router has no news of this attempt, so only the fence can hold the COPY before it takes data.
	copied = runInBackground(func() error {
		_, err := late.PgConn().CopyFrom(f.ctx, strings.NewReader("1\t902\n"), copySQL)
		return err
	})
	f.requireWaiting(copied)
	f.finishCutover(frozen)
	require.NoError(t, <-copied)
	require.Equal(t, "2", f.queryText(f.admins[1], "SELECT count(*) FROM item WHERE id > 900"))
}

func TestRequestsWaitAtTheTargetUntilTheAttemptEnds(t *testing.T) {
	f := newFixture(t)
	f.beginMove()
	_, err := fence.BeginAttempt(f.ctx, f.admins[1], lease, 1, "SELECT 1")
	require.NoError(t, err)
	f.sealTenant(f.freezeTenant())
	const cacheOwnershipSQL = "SELECT cellshift.admit_tenant('1', 0, 1)"
	direct, start := pgtest.Connect(t, f.cells[1].AdminDSN), time.Now()
	f.requireCode(pgerrcode.SerializationFailure, f.trySQL(direct, cacheOwnershipSQL))
	require.GreaterOrEqual(t, time.Since(start), 40*time.Millisecond)

	written := f.startSQL(f.connectClient("app@1"), incrementSQL)
	f.requireWaiting(written)
	require.NoError(t, fence.ActivateAndRelease(f.ctx, f.admins[1], "1", 1, 1, false))
	require.NoError(t, <-written)
	require.Equal(t, "1", f.queryText(f.admins[1], counterSQL))
	f.executeSQL(direct, "BEGIN", cacheOwnershipSQL)
	require.Equal(t, "0", f.queryText(f.admins[1], "SELECT count(*) FROM pg_locks JOIN pg_database ON oid = database WHERE locktype = 'advisory' AND datname = current_database()"))
}

func TestRequestWithAShortStatementTimeoutDoesNotWaitAtTheTarget(t *testing.T) {
	f := newFixture(t)
	f.beginMove()
	_, err := fence.BeginAttempt(f.ctx, f.admins[1], lease, 1, "SELECT 1")
	require.NoError(t, err)
	// The waits would take 40 s. An assignment inside the statement does not change its timer.
	f.executeSQL(pgtest.Connect(t, f.cells[1].AdminDSN), "SET statement_timeout = '30s'", `DO $$ BEGIN
		SET LOCAL statement_timeout = '30ms';
		PERFORM cellshift.wait_for_activation('1') FROM generate_series(1, 1000);
	END $$`)
}

func TestReadThatResemblesALockingOneCommitsAfterTheFlip(t *testing.T) {
	f := newFixture(t)
	f.beginKnownMove()
	conn := f.connectClient("app@1")
	f.executeSQL(conn, "BEGIN", "SELECT n AS update FROM item WHERE org_id = '1'")
	f.runCutover()
	f.executeSQL(conn, "COMMIT")
}

func TestLaterWriteOfANeighbourWaitsForAFreeze(t *testing.T) {
	for name, mode := range map[string]pgx.QueryExecMode{"simple": pgx.QueryExecModeSimpleProtocol, "extended": pgx.QueryExecModeCacheStatement} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.beginKnownMove()
			frozen := f.freezeTenant()
			neighbour := f.connectClient("app@2")
			// The first request has the full check, which disables the wait in the cell and admits the tenant.
			f.executeSQL(neighbour, "BEGIN", "UPDATE item SET n = n + 1 WHERE org_id = '2'")
			written := runInBackground(func() error {
				_, err := neighbour.Exec(f.ctx, incrementSQL+" AND $1", mode, true)
				return err
			})
			for f.queryText(f.admins[1], "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory' AND datname = "+pg.QuoteLiteral(f.cells[0].Name)) == "0" {
				require.Empty(t, written, "the write has not waited")
			}
			require.NoError(t, frozen.Release(f.ctx))
			require.NoError(t, <-written)
			f.executeSQL(neighbour, "COMMIT")
			require.Equal(t, "1", f.queryText(f.admins[0], counterSQL))
		})
	}
}
