package global

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// report is what the home must learn from a batch. See cellshift.admit_global_insertion.
type report struct {
	// isOutdated is true if the home's record of the replica lacks a deletion.
	isOutdated bool
	// reinsertionNumber is that of the latest announcement. isAnnounced is true if the batch's snapshot can lack the commit of one.
	reinsertionNumber int64
	isAnnounced       bool
}

// prepareReportSQL reads the lock after the number, and an announcement takes them in the opposite order.
const prepareReportSQL = `
	SELECT number, CASE WHEN number >= 0 THEN NOT pg_try_advisory_xact_lock(cellshift.get_global_reinsertion_lock()) END,
		home_snapshot IS NULL OR EXISTS (SELECT FROM cellshift.global_deleted_key
			WHERE transaction_id >= pg_snapshot_xmin(home_snapshot) AND NOT pg_visible_in_snapshot(transaction_id, home_snapshot))
	FROM (SELECT coalesce(pg_sequence_last_value('cellshift.global_reinsertion'), 0) OFFSET 0) latest(number) LEFT JOIN cellshift.global_replica ON cell_name = $1`

// prepareReport must precede the home's snapshot.
func (batch *batch) prepareReport(ctx context.Context) error {
	err := batch.home.QueryRow(ctx, prepareReportSQL, batch.Replica.Name).Scan(&batch.report.reinsertionNumber, &batch.report.isAnnounced, &batch.report.isOutdated)
	if err == nil && batch.report.isAnnounced {
		// The lock's holder can also be the statement above for another replica.
		err = batch.home.QueryRow(ctx, `SELECT EXISTS (SELECT FROM cellshift.advisory_lock WHERE key = cellshift.get_global_reinsertion_lock() AND NOT is_exclusive)`).Scan(&batch.report.isAnnounced)
	}
	if err != nil {
		return fmt.Errorf("read the announced reinsertions: %w", err)
	}
	return nil
}

// acknowledgeBlockingReinsertion follows a batch that has failed with cause. If that was a lock on the home, its holder can be waiting for this replica's flag.
func (worker *replicator) acknowledgeBlockingReinsertion(ctx context.Context, cause error) error {
	const failedTransactionStatus = 'E'
	if !pg.HasCode(cause, pgerrcode.LockNotAvailable) || worker.home.PgConn().TxStatus() != failedTransactionStatus {
		return nil
	}
	for _, conn := range []*pgx.Conn{worker.home, worker.replica} {
		if _, err := conn.Exec(ctx, "ROLLBACK"); err != nil {
			return err
		}
	}
	empty := &batch{replicator: worker}
	if err := empty.prepareReport(ctx); err != nil || !empty.report.isAnnounced {
		return err
	}
	return empty.sendReport(ctx)
}

// sendReport clears the flag only after the replica's commit. A replica that cannot apply a batch never sets the flag, which would stop all its references.
func (batch *batch) sendReport(ctx context.Context) error {
	if batch.report.isAnnounced || !batch.hasClearFlag {
		if _, err := batch.replica.Exec(ctx, `SELECT setval('cellshift.global_reinsertion_flag', flag_value)
			FROM (SELECT CASE WHEN $1 THEN 1 ELSE cellshift.get_clear_flag_value() END) flag(flag_value)
			WHERE pg_sequence_last_value('cellshift.global_reinsertion_flag') IS DISTINCT FROM flag_value`, batch.report.isAnnounced); err != nil {
			return err
		}
		batch.hasClearFlag = !batch.report.isAnnounced
	}
	if !batch.report.isOutdated && !batch.report.isAnnounced {
		return nil
	}
	_, err := batch.home.Exec(ctx, `SELECT cellshift.report_global_replica($1, nullif($2, '')::pg_snapshot, $3)`, batch.Replica.Name, batch.to.Snapshot, batch.report.reinsertionNumber)
	if err != nil {
		return fmt.Errorf("report the position of cell %s to the home: %w", batch.Replica.Name, err)
	}
	return nil
}
