package fence_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

const neighbourParentWrite = "BEGIN; UPDATE project SET n = n WHERE false"

func TestExportWaitsOnlyForTransactionsThatPrecedeIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	earlier := f.connectApp(neighbourParentWrite)
	f.beginExport()
	require.NoError(t, fence.RecordEarlierExportTransactions(f.ctx, f.admin, lease, "1"))
	later := f.connectApp(neighbourParentWrite)
	// The table has no foreign key, so its writers are awaited in any case.
	looseWriter := f.connectApp("BEGIN; DELETE FROM attachment WHERE false")
	require.NoError(t, fence.RecordEarlierExportTransactions(f.ctx, f.admin, lease, "1"))
	f.requireWaitsFor(f.waitForWriters(lease), newBlocker(earlier, "COMMIT"), newBlocker(looseWriter, "COMMIT"))

	require.NoError(t, fence.RecordEarlierExportTransactions(f.ctx, f.admin, lease, "other triggers"))
	f.requireWaitsFor(f.waitForWriters(lease), newBlocker(later, "COMMIT"))

	require.NoError(t, fence.EndExport(f.ctx, f.admin, lease))
	f.execute(later, neighbourParentWrite)
	f.beginExport()
	require.NoError(t, fence.RecordEarlierExportTransactions(f.ctx, f.admin, lease, "other triggers"))
	f.requireWaitsFor(f.waitForWriters(lease), newBlocker(later, "COMMIT"))
}

func TestReverseImportWaitsOnlyForTransactionsThatPrecedeItsAnnouncement(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "", "")
	reverseLease := fence.Lease{Tenant: lease.Tenant, Epoch: lease.Epoch + 1, Generation: lease.Generation + 1}
	hasImport := func() bool {
		f.execute(f.admin, "SELECT cellshift.refresh_import_flag()")
		return pgtest.QueryValue[bool](t, f.AdminDSN, "SELECT cellshift.has_import()")
	}
	f.beginExport()
	require.NoError(t, fence.ExpectReverseImport(f.ctx, f.admin, lease, "1"))
	require.True(t, hasImport())
	require.NoError(t, fence.EndExport(f.ctx, f.admin, lease))
	require.False(t, hasImport())

	f.beginExport()
	earlier := f.connectApp(neighbourParentWrite)
	require.NoError(t, fence.ExpectReverseImport(f.ctx, f.admin, lease, "1"))
	f.connectApp(neighbourParentWrite)
	require.NoError(t, f.freeze(1).Seal(f.ctx, "cell-2"))
	require.True(t, hasImport())
	_, err := fence.BeginImport(f.ctx, f.admin, reverseLease)
	require.NoError(t, err)
	require.NoError(t, fence.RecordEarlierImportTransactions(f.ctx, f.admin, reverseLease, "1"))
	f.requireWaitsFor(func(ctx context.Context, conn *pgx.Conn, report func(string)) error {
		return fence.WaitForLinkWriters(ctx, conn, reverseLease, f.schema, report)
	}, newBlocker(earlier, "COMMIT"))
}
