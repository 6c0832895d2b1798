package fence

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	minPollInterval = 200 * time.Microsecond
	maxPollInterval = 100 * time.Millisecond

	openTransactions     = "cellshift.open_transaction"
	preparedTransactions = "cellshift.prepared_transaction"
	// applicationTransactions omits Cellshift's own and pg_dump's.
	applicationTransactions = openTransactions + " WHERE NOT is_cellshift AND (is_writer OR NOT is_dump)"
)

// WaitForSnapshots returns when every transaction that is now open in this database has ended,
// except Cellshift's own and pg_dump's. report is as for WaitForWriters.
func WaitForSnapshots(ctx context.Context, conn *pgx.Conn, report func(description string)) error {
	return waitForTransactions(ctx, conn, applicationTransactions, report)
}

// getWriterPredicate is true for a row of openTransactions that has begun to write one of relations or their partitions.
func getWriterPredicate(relations []uint32) string {
	return fmt.Sprintf(`identifier IN (SELECT virtualtransaction FROM pg_locks
		WHERE mode = 'RowExclusiveLock' AND coalesce(pg_partition_root(relation), relation) = ANY (%s::oid[]))`, quoteOIDs(relations))
}

// AddRemedy extends the description of a transaction that a move waits for.
func AddRemedy(description string) string {
	if strings.HasPrefix(description, "prepared") {
		return description + ". End it with COMMIT PREPARED or ROLLBACK PREPARED"
	}
	return description + ". Let it finish, or end it with pg_terminate_backend(pid)"
}

// waitForTransactions waits for the open transactions that selection lists now. It lists the
// prepared transactions afterwards, because an open one can end by becoming prepared.
func waitForTransactions(ctx context.Context, conn *pgx.Conn, selection string, report func(description string)) error {
	if err := waitForSelection(ctx, conn, selection, openTransactions, report); err != nil {
		return err
	}
	return waitForSelection(ctx, conn, preparedTransactions, preparedTransactions, report)
}

// waitForSelection returns when view has none of the transactions that selection lists now.
func waitForSelection(ctx context.Context, conn *pgx.Conn, selection, view string, report func(description string)) error {
	var identifiers []string
	if err := conn.QueryRow(ctx, "SELECT array_agg(identifier) FROM "+selection).Scan(&identifiers); err != nil {
		return fmt.Errorf("list open transactions: %w", err)
	}
	if len(identifiers) == 0 {
		return nil
	}
	err := pollUntil(ctx, func() (bool, error) {
		var oldest *string
		err := conn.QueryRow(ctx, "SELECT (array_agg(description ORDER BY start_time))[1] FROM "+view+" WHERE identifier = ANY ($1)", identifiers).Scan(&oldest)
		if oldest != nil && report != nil {
			report(AddRemedy(*oldest))
		}
		return oldest == nil, err
	})
	if err != nil {
		return fmt.Errorf("wait for open transactions: %w", err)
	}
	return nil
}

// Writer is a transaction that holds an exporting tenant's lock.
type Writer struct {
	Description string
	Age         time.Duration
	// IsCancellable is false for a prepared transaction, and for a session that the querier's role may not terminate.
	IsCancellable bool
}

// ListLongWriters returns the open and prepared transactions that hold the exporting tenant's
// lock and are at least age old, oldest first. Each would make a freeze wait.
func ListLongWriters(ctx context.Context, querier pg.Querier, tenant domain.TenantKey, age time.Duration) ([]Writer, error) {
	rows, _ := querier.Query(ctx, "SELECT writer_description, age, is_cancellable FROM cellshift.list_writers($1, $2)", tenant, age) // CollectRows reports the error.
	writers, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Writer])
	return writers, wrapError("list long writers", tenant, err)
}

// CancelWriters terminates the sessions of the tenant's writers that are at least age old, if a freeze
// is waiting for them. It returns their descriptions, and whether it has skipped a writer that was waiting for one of them.
func CancelWriters(ctx context.Context, querier pg.Querier, tenant domain.TenantKey, age time.Duration) (descriptions []string, hasSkipped bool, err error) {
	err = querier.QueryRow(ctx, "SELECT * FROM cellshift.cancel_writers($1, $2)", tenant, age).Scan(&descriptions, &hasSkipped)
	return descriptions, hasSkipped, wrapError("cancel long writers", tenant, err)
}

// pollUntil calls check until it returns true or an error. The interval is a quarter of the
// elapsed time, within fixed bounds.
func pollUntil(ctx context.Context, check func() (bool, error)) error {
	for start := time.Now(); ; {
		if isDone, err := check(); isDone || err != nil {
			return err
		}
		if err := pg.Sleep(ctx, min(max(time.Since(start)/4, minPollInterval), maxPollInterval)); err != nil {
			return err
		}
	}
}
