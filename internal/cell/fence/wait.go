package fence

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	minPollInterval = 200 * time.Microsecond
	maxPollInterval = 100 * time.Millisecond

	openTransactions = "cellshift.open_transaction"
	// isApplicationSQL is false for the rows of cellshift.open_transaction that are Cellshift's own or pg_dump's.
	isApplicationSQL = "NOT is_cellshift AND (is_writer OR NOT is_dump)"
)

// Transaction is an open or prepared transaction.
type Transaction struct {
	Identifier, Description string
	// WrittenTables has the tables that it has begun to write, or their partition roots.
	WrittenTables []uint32
	// IsHeld is true if it has waited for the tenant's hold on edges. It then commits before the tenant's seal, or never.
	IsHeld bool
}

// Wait has those of a set of transactions that had not ended at the last poll, oldest first.
// It is valid until the server restarts.
type Wait struct{ Remaining []Transaction }

// listTransactions returns the rows of source, a view with the columns of cellshift.open_transaction, that satisfy predicate.
func listTransactions(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, source, predicate string, arguments ...any) ([]Transaction, error) {
	rows, _ := conn.Query(ctx, "SELECT identifier, description, written_tables, cellshift.get_held_writer_lock($1) = ANY (advisory_keys) FROM "+
		source+" WHERE "+predicate+" ORDER BY start_time", append([]any{tenant}, arguments...)...) // CollectRows reports the error.
	transactions, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Transaction])
	if err != nil {
		return nil, fmt.Errorf("list open transactions: %w", err)
	}
	return transactions, nil
}

// PollWaits updates waits, in at most one round trip.
func PollWaits(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, waits ...*Wait) error {
	var identifiers []string
	for _, wait := range waits {
		identifiers = append(identifiers, sliceutil.Map(wait.Remaining, func(transaction Transaction) string { return transaction.Identifier })...)
	}
	if len(identifiers) == 0 {
		return nil
	}
	open, err := listTransactions(ctx, conn, tenant, openTransactions, "identifier = ANY ($2)", identifiers)
	if err != nil {
		return err
	}
	for _, wait := range waits {
		wait.Remaining = slices.DeleteFunc(slices.Clone(open), func(current Transaction) bool {
			return !slices.ContainsFunc(wait.Remaining, func(awaited Transaction) bool { return awaited.Identifier == current.Identifier })
		})
	}
	return nil
}

// waitForTransactions returns when the transactions that listTransactions finds now have ended.
// report, which may be nil, receives the oldest remaining one before each poll.
func waitForTransactions(ctx context.Context, conn *pgx.Conn, source, predicate string, report func(description string)) error {
	transactions, err := listTransactions(ctx, conn, "", source, predicate)
	if err != nil {
		return err
	}
	wait := &Wait{Remaining: transactions}
	return pollUntil(ctx, func() (bool, error) {
		if len(wait.Remaining) > 0 && report != nil {
			report(AddRemedy(wait.Remaining[0].Description))
		}
		if err := PollWaits(ctx, conn, "", wait); err != nil || len(wait.Remaining) == 0 {
			return true, err
		}
		return false, ApplyWaitLimit(ctx, conn, wait.Remaining[0])
	})
}

// WaitForSnapshots returns when every transaction that is now open in this database has ended,
// except Cellshift's own and pg_dump's. report is as for WaitForWriters.
func WaitForSnapshots(ctx context.Context, conn *pgx.Conn, report func(description string)) error {
	return waitForTransactions(ctx, conn, openTransactions, isApplicationSQL, report)
}

// BeginLockWait returns the wait for the transactions that now hold one of the advisory locks lockKeys in shared mode.
func BeginLockWait(ctx context.Context, conn *pgx.Conn, lockKeys []int64) (Wait, error) {
	holders, err := listTransactions(ctx, conn, "", openTransactions, "advisory_keys && $2", lockKeys)
	return Wait{Remaining: holders}, err
}

// WaitForTableWriters returns when the application's transactions that now write the table have ended. report is as for WaitForWriters.
func WaitForTableWriters(ctx context.Context, conn *pgx.Conn, tableOID uint32, report func(description string)) error {
	return waitForTransactions(ctx, conn, openTransactions, "NOT is_cellshift AND "+getLockHolderPredicate(fmt.Sprint(tableOID, "::regclass"), "RowExclusiveLock"), report)
}

// getLockHolderPredicate is true for a row of openTransactions that has been granted a lock of mode on the table of relationSQL, or on a partition.
func getLockHolderPredicate(relationSQL, mode string) string {
	return "identifier IN (SELECT virtualtransaction FROM pg_locks WHERE granted AND mode = " + pg.QuoteLiteral(mode) +
		" AND relation IN (SELECT " + relationSQL + " UNION SELECT relid FROM pg_partition_tree(" + relationSQL + ")))"
}

// getWriterPredicate is true for a row of openTransactions that has begun to write one of tables or their partitions.
func getWriterPredicate(tables []uint32) string {
	return "written_tables && " + quoteOIDs(tables) + "::oid[]"
}

// AddRemedy extends the description of a transaction that a move waits for.
func AddRemedy(description string) string {
	if strings.HasPrefix(description, "prepared") {
		return description + ". End it with COMMIT PREPARED or ROLLBACK PREPARED"
	}
	return description + ". Let it finish, or end it with pg_terminate_backend(pid)"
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
