package cleanup

import (
	"context"
	"fmt"
	"slices"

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

const (
	maxClearAttempts = 5
	// clearedBatchSize bounds the rows that one transaction deletes from each of batchedTables.
	clearedBatchSize = 20_000
)

// batchedTables have a row for each of many keys. A later move treats any part of them as it would treat the whole.
var batchedTables = []string{"spooled_change", "boundary_write", "detached_parent", "removed_edge", "imported_shared_row", "adopted_row"}

// ClearRecords deletes the tenant's move records that the cell's state makes obsolete:
// the spool, its ledger, the boundary writes and the write delay unless it is exporting, and those of the import if it owns the tenant. One
// snapshot serves all statements of a transaction, so a delayed call cannot touch a later move's records. An interrupted call keeps its progress.
// It then releases the shared rows of an active tenant.
func ClearRecords(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	for conflictCount := 0; ; {
		isComplete, err := deleteObsoleteRecords(ctx, conn, tenant)
		// The job that has cut over and the reverse job delete the same records. Each conflict means that another transaction has committed.
		switch {
		case pg.HasCode(err, pgerrcode.SerializationFailure) && conflictCount+1 < maxClearAttempts:
			conflictCount++
		case err != nil:
			return fmt.Errorf("clear obsolete move records: %w", err)
		case isComplete:
			return assignment.Release(ctx, conn, tenant)
		default:
			conflictCount = 0
		}
	}
}

func deleteObsoleteRecords(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) (isComplete bool, err error) {
	isComplete = true
	err = pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{BeginQuery: beginSQL}, func(transaction pgx.Tx) error {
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
			condition, isBatched := "tenant = $1", slices.Contains(batchedTables, table)
			if isBatched {
				condition = fmt.Sprintf("ctid = ANY (ARRAY(SELECT ctid FROM cellshift.%s WHERE tenant = $1 LIMIT %d))", table, clearedBatchSize)
			}
			tag, err := transaction.Exec(ctx, "DELETE FROM cellshift."+table+" WHERE "+condition, tenant)
			if err != nil {
				return err
			}
			isComplete = isComplete && (!isBatched || tag.RowsAffected() < clearedBatchSize)
		}
		failpoint.Reach(failpoint.Name("records/before-commit-" + status.State))
		return nil
	})
	return isComplete, err
}

// DeletePreservedRows deletes the differences that copy audits have recorded, except those that can be the only copy of a row.
func (purge Purge) DeletePreservedRows(ctx context.Context) error {
	return transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DELETE FROM cellshift.copy_audit_difference WHERE tenant = $1 AND NOT ("+copyaudit.SurvivesPurgeSQL+")", purge.Lease.Tenant)
		return err
	})
}
