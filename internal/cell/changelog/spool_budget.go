package changelog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

const (
	// exceedsBudgetSQL reads the rows of tenant $1 only if the whole table exceeds $2 bytes. A row's header, digest and index entries take about 200.
	exceedsBudgetSQL = `SELECT CASE WHEN pg_total_relation_size('cellshift.spooled_change') <= $2::bigint THEN false
		ELSE (SELECT coalesce(sum(200 + pg_column_size(change)), 0) > $2::bigint FROM cellshift.spooled_change WHERE tenant = $1) END`
	// isDiscardableSQL holds while tenant $1 is exporting, and no later generation than $2 has begun. A paused job has not taken over its own.
	isDiscardableSQL = `EXISTS (SELECT FROM cellshift.lease JOIN cellshift.ownership USING (tenant) WHERE tenant = $1 AND state = 'exporting' AND generation <= $2)`
	// endLedgerSQL makes the next run start a new ledger, and so verify every chunk again.
	endLedgerSQL = `UPDATE cellshift.source_ledger SET ledger_id = 'discarded with its spool' WHERE tenant = $1 AND ` + isDiscardableSQL
	// discardPageSQL deletes up to $3 rows with a version above $4, unless a new ledger has begun. It yields their number and last version.
	discardPageSQL = `WITH deleted AS (
			DELETE FROM cellshift.spooled_change WHERE ctid = ANY (ARRAY(
				SELECT ctid FROM cellshift.spooled_change WHERE tenant = $1 AND version > $4 ORDER BY version LIMIT $3 FOR UPDATE SKIP LOCKED))
				AND EXISTS (SELECT FROM cellshift.source_ledger WHERE tenant = $1 AND ledger_id = 'discarded with its spool') AND ` + isDiscardableSQL + ` RETURNING version),
		counted AS (UPDATE cellshift.source_ledger SET spooled_count = spooled_count - (SELECT count(*) FROM deleted) WHERE tenant = $1 AND EXISTS (TABLE deleted))
		SELECT count(*), coalesce(max(version), 0) FROM deleted`
)

// DiscardLargeSpool deletes the tenant's spool if that exceeds budgetBytes. As after a dropped slot, the next run then verifies
// and repairs the whole copy. The tenant must have no attached backlog.
func (reader *Reader) DiscardLargeSpool(ctx context.Context, lease fence.Lease, budgetBytes int64) (isDiscarded bool, err error) {
	err = reader.pool.Use(ctx, func(conn *pgx.Conn) error {
		if err := conn.QueryRow(ctx, exceedsBudgetSQL, lease.Tenant, budgetBytes).Scan(&isDiscarded); err != nil || !isDiscarded {
			return err
		}
		_, err := conn.Exec(ctx, endLedgerSQL, lease.Tenant, lease.Generation)
		for rowCount, lastVersion := spoolPageSize, int64(0); err == nil && rowCount == spoolPageSize; {
			err = conn.QueryRow(ctx, discardPageSQL, lease.Tenant, lease.Generation, spoolPageSize, lastVersion).Scan(&rowCount, &lastVersion)
		}
		return err
	})
	if err != nil {
		return false, fmt.Errorf("limit the spool to %d bytes: %w", budgetBytes, err)
	}
	return isDiscarded, nil
}
