package cleanup

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/assignment"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// beginSQL lets the server release the row locks of a suspended mover, for which its successor would wait.
const beginSQL = "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL idle_in_transaction_session_timeout = '2s'"

const maxClearAttempts = 5

// ClearRecords deletes the tenant's move records that the cell's state makes obsolete:
// the spool, its ledger, the boundary writes and the write delay unless it is exporting, and those of the import if it owns the tenant. One
// snapshot serves all statements, so a delayed call cannot touch a later move's records.
// It then releases the shared rows of an active tenant.
func ClearRecords(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	err := deleteObsoleteRecords(ctx, conn, tenant)
	// The job that has cut over and the reverse job delete the same records. Each conflict means that another transaction has committed.
	for attempt := 1; attempt < maxClearAttempts && pg.HasCode(err, pgerrcode.SerializationFailure); attempt++ {
		err = deleteObsoleteRecords(ctx, conn, tenant)
	}
	if err != nil {
		return fmt.Errorf("clear obsolete move records: %w", err)
	}
	return assignment.Release(ctx, conn, tenant)
}

func deleteObsoleteRecords(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: beginSQL}, func(transaction pgx.Tx) error {
		status, err := fence.GetStatus(ctx, transaction, tenant)
		if err != nil {
			return err
		}
		var tables []string
		if status.State != fence.StateExporting {
			tables = append(tables, "spooled_change", "source_ledger", "boundary_write", "write_delay")
		}
		if status.State == fence.StateActive || status.State == fence.StateExporting {
			tables = append(tables, "chunk", "target_ledger", "copy_audit_baseline", "detached_parent", "removed_edge", "imported_shared_row", "shared_table_copy", "migrated_copy", "inherited_import", "adopted_row", "released_ledger")
		}
		if status.State == fence.StateActive {
			tables = append(tables, "earlier_transaction", "checked_reference")
		}
		for _, table := range tables {
			if _, err := transaction.Exec(ctx, "DELETE FROM cellshift."+table+" WHERE tenant = $1", tenant); err != nil {
				return err
			}
		}
		failpoint.Reach(failpoint.Name("records/before-commit-" + status.State))
		return nil
	})
}

// DeletePreservedRows deletes the differences that copy audits have recorded, except those that can be the only copy of a row.
func (purge Purge) DeletePreservedRows(ctx context.Context) error {
	return transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DELETE FROM cellshift.copy_audit_difference WHERE tenant = $1 AND NOT ("+copyaudit.SurvivesPurgeSQL+")", purge.Lease.Tenant)
		return err
	})
}
