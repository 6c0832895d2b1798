package fence_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
)

func waitForTenantReaders(epoch domain.Epoch) waitFunction {
	return func(ctx context.Context, conn *pgx.Conn, report func(string)) error {
		return fence.WaitForTenantReaders(ctx, conn, fence.Lease{Tenant: lease.Tenant, Epoch: epoch}, report)
	}
}

func TestOnlyPossibleReadersOfTheTenantAreAwaited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	beforeExport := f.connectApp("BEGIN; " + tenantCheck)
	f.beginExport()
	require.NoError(t, fence.RecordEarlierExportTransactions(f.ctx, f.admin, lease, "1"))
	checked := f.connectApp("BEGIN READ ONLY; " + tenantCheck)
	filtered := f.connectApp("BEGIN; SELECT FROM project WHERE cellshift.is_owned(org_id::text)")
	otherSpelling := f.connectApp("BEGIN; SELECT cellshift.check_owner('01')")
	neighbour := f.connectApp("BEGIN; SELECT cellshift.check_owner('2'), cellshift.is_owned('2'); SELECT FROM project")
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))

	f.requireWaitsFor(waitForTenantReaders(2), newBlocker(beforeExport, "COMMIT; BEGIN; SELECT 1"), newBlocker(checked, "COMMIT"),
		newBlocker(filtered, "COMMIT"), newBlocker(otherSpelling, "COMMIT"))
	// The record says nothing about another epoch.
	f.requireWaitsFor(waitForTenantReaders(3), newBlocker(neighbour, "COMMIT"), newBlocker(beforeExport, "COMMIT"))

	neighbour = f.connectApp("BEGIN; SELECT 1")
	f.execute(f.admin, "UPDATE cellshift.earlier_transaction SET timeline = timeline + 1")
	f.requireWaitsFor(waitForTenantReaders(2), newBlocker(neighbour, "COMMIT"))
}

func TestCascadeLocksOnlyTheTenantOfTheDeletedAncestor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE reply (id bigint PRIMARY KEY, note_id bigint REFERENCES note ON DELETE CASCADE);
		CREATE TABLE label (id bigint PRIMARY KEY, note_id bigint REFERENCES note ON DELETE SET NULL);
		INSERT INTO reply VALUES (1, 100), (2, 200); INSERT INTO label VALUES (1, 100), (2, 200);`,
		"  public.reply: {parent: {column: note_id, table: public.note}}\n  public.label: {parent: {column: note_id, table: public.note}}\n")
	f.beginExport()
	for _, transaction := range []struct {
		sql       string
		takesLock bool
	}{
		{"DELETE FROM org WHERE id = 2", false},
		{"DELETE FROM note WHERE id = 200", false},
		{"DELETE FROM org WHERE id = 1", true},
		{"DELETE FROM note WHERE id = 100", true},
		// Without a foreign key, the tenant can adopt the row by inserting its parent.
		{"DELETE FROM note WHERE id = 200; DELETE FROM attachment WHERE id = 2000", true},
	} {
		writer := f.connectApp("BEGIN; " + transaction.sql)
		frozen, err := fence.Freeze(f.ctx, f.connectAdmin(), lease, 1, fence.FreezeOptions{LockTimeout: 50 * time.Millisecond, IdleTimeout: testTimeout})
		f.execute(writer, "ROLLBACK")
		if transaction.takesLock {
			require.ErrorIs(t, err, fence.ErrFreezeTimeout, transaction.sql)
			continue
		}
		require.NoError(t, err, transaction.sql)
		// With max_wait_ms = 0, a write that meets the freeze fails.
		f.execute(writer, "BEGIN; SELECT cellshift.check_owner('2', 0); "+transaction.sql+"; ROLLBACK")
		require.NoError(t, frozen.Release(f.ctx))
	}
}
