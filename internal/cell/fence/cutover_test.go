package fence_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
)

var shortFreezeOptions = fence.FreezeOptions{LockTimeout: 20 * time.Millisecond, IdleTimeout: testTimeout}

// requestFreeze returns when the freeze waits for a writer. The result function waits for the freeze.
func (f *fixture) requestFreeze(attempt domain.Attempt) (getResult func() (*fence.Frozen, error)) {
	f.t.Helper()
	conn := f.connectAdmin()
	var frozen *fence.Frozen
	result := f.startBlocked(conn, func() (err error) {
		frozen, err = fence.Freeze(f.ctx, conn, lease, attempt, freezeOptions)
		return err
	})
	return func() (*fence.Frozen, error) {
		err := <-result
		return frozen, err
	}
}

func TestFreezeDelaysOnlyNewWritesOfTenant(t *testing.T) {
	t.Parallel()
	for _, level := range isolationLevels {
		t.Run(level, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, "", "")
			f.beginExport()
			frozen := f.freeze(1)
			f.execute(f.app, tenantCheck+"; SELECT * FROM project; "+neighbourWrite+"; UPDATE account SET name = 'c'")
			write := f.startBlockedSQL(f.openSnapshot(level), tenantWrite+"; COMMIT")
			require.NoError(t, frozen.Release(f.ctx))
			require.NoError(t, <-write)
			require.ErrorContains(t, frozen.Seal(f.ctx, "cell-2"), "the freeze has ended")

			frozen = f.freeze(2)
			write = f.startBlockedSQL(f.openSnapshot(level), tenantWrite+"; COMMIT")
			require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
			require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
			expected := fence.StateStale
			if level == "READ COMMITTED" {
				expected = fence.StateSealed
			}
			f.requireRefusal(<-write, expected)
			require.Equal(t, "1", f.queryText(f.app, "SELECT n FROM project WHERE id = 10"))
		})
	}
}

func TestWaitForFreezeExpires(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	f.freeze(1)
	f.requireRefused(fence.StateFrozen,
		"SELECT cellshift.check_owner('1', 0); "+tenantWrite,
		"SELECT cellshift.check_owner('1', 30); "+tenantWrite,
		"SELECT cellshift.check_owner('2', 0); DELETE FROM project WHERE id = 10",
		"SELECT cellshift.check_owner('2', 0); DELETE FROM project WHERE id = 20; DELETE FROM attachment WHERE id = 2000")

	// Both writes wait for one row. The deadline of the second has passed when it gets the row.
	first := f.startBlockedSQL(f.connectApp("SET cellshift.max_wait_ms = '99999999999999'"), tenantWrite)
	second := f.startBlockedSQL(f.connectApp("SET cellshift.max_wait_ms = 'invalid'"), tenantWrite)
	f.requireRefusal(<-first, fence.StateFrozen)
	f.requireRefusal(<-second, fence.StateFrozen)
	require.Equal(t, "0", f.queryText(f.app, "SELECT sum(n) FROM project"))
}

func TestOpenWriterFinishesWhileFreezeWaits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	f.execute(f.app, "BEGIN; SELECT cellshift.check_owner('1', 0); "+tenantWrite)
	getFreeze := f.requestFreeze(1)

	// The new writer has row 11 and waits for the freeze, which waits for the open writer.
	newWrite := f.startBlockedSQL(f.connectApp("SELECT"), "UPDATE project SET n = n + 1 WHERE id = 11")
	f.execute(f.app, "SAVEPOINT s; UPDATE project SET n = n + 1 WHERE id = 11; INSERT INTO note VALUES (101, 10); COMMIT")
	require.NoError(t, <-newWrite)
	frozen, err := getFreeze()
	require.NoError(t, err)
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	require.Equal(t, "2", f.queryText(f.app, "SELECT n FROM project WHERE id = 11"))
}

func TestWriteAfterRollbackToSavepointTakesLockAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	f.execute(f.app, "BEGIN; SAVEPOINT s; "+tenantWrite+"; ROLLBACK TO s")
	frozen := f.freeze(1)
	write := f.startBlockedSQL(f.app, tenantWrite)
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	f.requireRefusal(<-write, fence.StateSealed)
}

func TestLongAndPreparedWritersBlockFreeze(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	f.connectApp("BEGIN; " + neighbourWrite)
	f.execute(f.app, "BEGIN; "+tenantWrite+"; SAVEPOINT s; "+tenantWrite+"; ROLLBACK TO s; SELECT pg_advisory_unlock_all()")
	for _, step := range []struct{ description, next string }{
		{fmt.Sprintf("pid %d", f.app.PgConn().PID()), "PREPARE TRANSACTION 'long writer'"},
		{"prepared transaction 'long writer'", "COMMIT PREPARED 'long writer'"},
	} {
		_, err := fence.Freeze(f.ctx, f.admin, lease, 1, shortFreezeOptions)
		require.ErrorIs(t, err, fence.ErrFreezeTimeout)
		writers, err := fence.ListLongWriters(f.ctx, f.admin, "1", 0)
		require.NoError(t, err)
		require.Len(t, writers, 1)
		require.Contains(t, writers[0].Description, step.description)
		require.GreaterOrEqual(t, writers[0].Age, shortFreezeOptions.LockTimeout)
		writers, err = fence.ListLongWriters(f.ctx, f.admin, "1", time.Hour)
		require.NoError(t, err)
		require.Empty(t, writers)
		f.execute(f.app, step.next)
	}
	f.moveAway()
}

func TestServerEndsIdleFreeze(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	_, err := fence.Freeze(f.ctx, f.admin, lease, 1, fence.FreezeOptions{})
	require.ErrorContains(t, err, "at least 1ms")
	frozen, err := fence.Freeze(f.ctx, f.connectAdmin(), lease, 1, fence.FreezeOptions{LockTimeout: testTimeout, IdleTimeout: 50 * time.Millisecond})
	require.NoError(t, err)
	f.execute(f.app, tenantWrite)
	require.Error(t, frozen.Seal(f.ctx, "cell-2"))
	require.Equal(t, fence.StateExporting, f.getStatus().State)
}

func TestUnsealAffectsOnlyItsAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	unseal := func(epoch domain.Epoch, attempt domain.Attempt) {
		require.NoError(t, fence.Unseal(f.ctx, f.admin, "1", epoch, attempt))
	}
	f.beginExport()

	unseal(1, 1)
	_, err := fence.Freeze(f.ctx, f.admin, lease, 1, freezeOptions)
	require.ErrorIs(t, err, fence.ErrSuperseded)

	frozen := f.freeze(2)
	unseal(1, 2)
	f.execute(f.app, tenantWrite)
	require.Error(t, frozen.Seal(f.ctx, "cell-2"))

	require.NoError(t, f.freeze(3).Seal(f.ctx, "cell-2"))
	require.Equal(t, fence.Status{Tenant: "1", State: fence.StateSealed, Epoch: 1, Attempt: 3, Generation: 1, Owner: "cell-2",
		HasRetainedRows: true, TimelineConfirmed: true}, f.getStatus())
	unseal(1, 3)
	f.execute(f.app, tenantWrite+"; INSERT INTO attachment VALUES (3000, 300)")

	frozen = f.freeze(4)
	unseal(1, 3)
	require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
	unseal(1, 3)
	unseal(2, 9)
	f.requireRefused(fence.StateSealed, tenantWrite)
}

func TestStaleMoverCannotChangeSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	newer := fence.Lease{Tenant: "1", Epoch: 1, Generation: 2}
	require.ErrorIs(t, fence.BeginExport(f.ctx, f.admin, fence.Lease{Tenant: "7", Epoch: 1}), fence.ErrNotRegistered)
	require.ErrorIs(t, fence.BeginExport(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 2, Generation: 5}), fence.ErrSuperseded)
	f.beginExport()

	frozen := f.freeze(1)
	require.NoError(t, fence.EndExport(f.ctx, f.admin, lease))
	f.execute(f.app, tenantWrite)
	f.beginExport()
	require.ErrorIs(t, frozen.Seal(f.ctx, "cell-2"), fence.ErrSuperseded, "a write has passed during the freeze")

	frozen = f.freeze(2)
	require.NoError(t, fence.BeginExport(f.ctx, f.admin, newer))
	require.ErrorIs(t, frozen.Seal(f.ctx, "cell-2"), fence.ErrSuperseded)
	require.ErrorIs(t, fence.EndExport(f.ctx, f.admin, lease), fence.ErrSuperseded)
	require.NoError(t, fence.EndExport(f.ctx, f.admin, newer))
	require.ErrorIs(t, fence.BeginExport(f.ctx, f.admin, lease), fence.ErrSuperseded)

	_, err := fence.BeginImport(f.ctx, f.admin, fence.Lease{Tenant: "1", Epoch: 5, Generation: 9})
	require.ErrorIs(t, err, fence.ErrSuperseded, "the cell owns the tenant")
	require.ErrorIs(t, fence.EndImport(f.ctx, f.admin, newer, false), fence.ErrSuperseded)
	require.Equal(t, fence.StateActive, f.getStatus().State)
}

// Writers update two hot rows, while freezes come and go. No write may commit inside a freeze.
func TestNoWriteCommitsDuringFreeze(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	var acknowledgedCount atomic.Int64
	var writers errgroup.Group
	for index := range 6 {
		conn := f.connectApp("SELECT")
		sql := []string{tenantWrite, "INSERT INTO note VALUES (nextval('ids'), 11); " + tenantWrite, "UPDATE project SET n = n + 1 WHERE id = 11; " + tenantWrite}[index%3]
		f.execute(f.app, "CREATE SEQUENCE IF NOT EXISTS ids START 1000")
		writers.Go(func() error {
			for {
				if err := f.try(conn, sql); err != nil {
					return err
				}
				acknowledgedCount.Add(1)
			}
		})
	}
	const counterSQL = "SELECT n FROM project WHERE id = 10"
	conn := f.connectAdmin()
	const attemptCount = 40
	var counter string
	for attempt := domain.Attempt(1); attempt <= attemptCount; attempt++ {
		f.waitUntil(fmt.Sprintf("(%s)::text <> '%s'", counterSQL, counter))
		frozen, err := fence.Freeze(f.ctx, conn, lease, attempt, freezeOptions)
		require.NoError(t, err)
		counter = f.queryText(f.admin, counterSQL)
		time.Sleep(5 * time.Millisecond)
		require.Equal(t, counter, f.queryText(f.admin, counterSQL))
		if attempt == attemptCount {
			require.NoError(t, frozen.Seal(f.ctx, "cell-2"))
		}
		require.NoError(t, frozen.Release(f.ctx))
	}
	f.requireRefusal(writers.Wait(), fence.StateSealed)
	require.Equal(t, counter, f.queryText(f.admin, counterSQL))
	require.Equal(t, counter, fmt.Sprint(acknowledgedCount.Load()))
}

func TestWarmCutoverPlansChangesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	f.beginExport()
	const state = `concat((SELECT array_agg(concat(o, o.xmax) ORDER BY tenant) FROM cellshift.ownership o), (SELECT array_agg(l ORDER BY tenant) FROM cellshift.lease l),
		(SELECT count(*) FROM cellshift.seal_counter), (SELECT count(*) FROM cellshift.advisory_lock), md5(pg_get_functiondef('cellshift.probe_filter'::regproc)), current_setting('lock_timeout'))`
	f.execute(f.app, "BEGIN; "+tenantWrite)
	expected := f.queryText(f.admin, state)
	require.NoError(t, fence.WarmCutoverPlans(f.ctx, f.admin))
	require.Equal(t, expected, f.queryText(f.admin, state))
	f.execute(f.app, "COMMIT")
	f.moveAway()
}
