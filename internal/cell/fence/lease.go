package fence

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// Lease is a mover's right to work on a tenant.
type Lease struct {
	Tenant domain.TenantKey
	// Epoch is that of the tenant's current route.
	Epoch      domain.Epoch
	Generation domain.Generation
}

// formatCall returns a call of an SQL function whose first three parameters are the lease.
// Constants instead of parameters save the round trip that prepares a statement.
func (lease Lease) formatCall(function string, arguments ...string) string {
	return formatCall(function, lease.Tenant, append([]string{formatInteger(lease.Epoch), formatInteger(lease.Generation)}, arguments...)...)
}

// BeginExport makes an owning cell log the tenant's changes, and takes over the generation.
// The log is complete only after WaitForWriters.
func BeginExport(ctx context.Context, conn *pgx.Conn, lease Lease) error {
	return wrapError("begin export", lease.Tenant, executeSQL(ctx, conn, lease.formatCall("begin_export")))
}

// EndExport returns the tenant to StateActive. It takes over the generation, so a
// delayed BeginExport of an older one fails.
func EndExport(ctx context.Context, conn *pgx.Conn, lease Lease) error {
	return wrapError("end export", lease.Tenant, executeSQL(ctx, conn, lease.formatCall("end_export")))
}

// BeginImport opens a cell that does not own the tenant to the holder of lease. Sessions that
// still hold a lease check after 200 ms are terminated. hasRetainedRows is true from the
// time that the cell holds an old copy until EndImport without retained rows.
func BeginImport(ctx context.Context, conn *pgx.Conn, lease Lease) (hasRetainedRows bool, err error) {
	err = conn.QueryRow(ctx, lease.formatCall("begin_import"), pgx.QueryExecModeExec).Scan(&hasRetainedRows)
	return hasRetainedRows, wrapError("begin import", lease.Tenant, err)
}

// EndImport changes StateImporting to StateSealed if rowsRetained, and otherwise to
// StateForeign. It takes over the generation as BeginImport does.
func EndImport(ctx context.Context, conn *pgx.Conn, lease Lease, rowsRetained bool) error {
	return wrapError("end import", lease.Tenant, executeSQL(ctx, conn, lease.formatCall("end_import", formatBoolean(rowsRetained))))
}

// EndDeletedImport is EndImport after the deletion of the tenant's rows. It returns ErrImportChanged if a migration can have
// added rows to the copy since ClearCascadedChanges, which must precede the deletion.
func EndDeletedImport(ctx context.Context, conn *pgx.Conn, lease Lease) error {
	return wrapError("end import", lease.Tenant, executeSQL(ctx, conn, lease.formatCall("end_import_of_unchanged_copy")))
}

// RevokeEarlierLeases makes the cell refuse the import's generations below lease's, and changes no state. It terminates sessions as BeginImport does.
func RevokeEarlierLeases(ctx context.Context, conn *pgx.Conn, lease Lease) error {
	return wrapError("revoke earlier leases", lease.Tenant, executeSQL(ctx, conn, lease.formatCall("take_import_lease")))
}

// EndImportTransactions returns when every transaction that has passed a lease check has ended. It terminates sessions as BeginImport does.
func EndImportTransactions(ctx context.Context, conn *pgx.Conn, lease Lease) error {
	return wrapError("end the import's transactions", lease.Tenant, executeSQL(ctx, conn, lease.formatCall("preempt_lease")))
}

// GetLeaseCheckSQL returns the first statement of every mover transaction on the target. It
// fails unless the tenant is importing under lease, and keeps that true until the transaction ends.
func GetLeaseCheckSQL(lease Lease) string {
	return lease.formatCall("check_lease")
}

// MoverTransactionSQL has the effect of EnableMoverSession until the transaction ends.
const MoverTransactionSQL = "SET LOCAL session_replication_role = replica; SET LOCAL cellshift.mover = 'on';"

// EnableMoverSession exempts the session from the fence and from the application's triggers
// and foreign keys. It has that effect only for a member of the installing role.
func EnableMoverSession(ctx context.Context, conn *pgx.Conn) error {
	if err := executeSQL(ctx, conn, "SET session_replication_role = replica; SET cellshift.mover = 'on'"); err != nil {
		return fmt.Errorf("enable mover session: %w", err)
	}
	return nil
}

// ClearCascadedChanges reports whether a neighbour's foreign key action has changed the cell's
// fenced rows of tenant, and deletes that record. MarkDrained fails while the record exists.
// The caller must discard its verification results in the same transaction. It deletes nothing unless the cell is importing under lease.
func ClearCascadedChanges(ctx context.Context, querier pg.Querier, lease Lease) (found bool, err error) {
	tag, err := querier.Exec(ctx, "DELETE FROM cellshift.cascaded_change USING ("+GetLeaseCheckSQL(lease)+") AS lease WHERE tenant = $1", lease.Tenant)
	return tag.RowsAffected() > 0, wrapError("clear cascaded changes", lease.Tenant, err)
}

// GetExportPredicate returns a condition that holds if the tenant is exporting under lease,
// and keeps that true until the statement's transaction ends. Use it only outside a
// transaction block: a paused holder would block every change of the tenant's state.
func GetExportPredicate(lease Lease) string {
	return fmt.Sprintf(`EXISTS (SELECT FROM cellshift.lease JOIN cellshift.ownership USING (tenant)
		WHERE tenant = %s AND state = 'exporting' AND epoch = %d AND generation = %d FOR SHARE OF lease)`, pg.QuoteLiteral(lease.Tenant), lease.Epoch, lease.Generation)
}
