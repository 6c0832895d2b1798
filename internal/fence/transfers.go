package fence

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Transaction is an open or prepared transaction.
type Transaction struct {
	Identifier, Description string
	IsPrepared              bool
}

// ListChildWriters returns the transactions that have written, or can still write, a child row with an outdated
// view of its parent: those that write a child table, those that have a snapshot, and the prepared ones.
// A transaction that is absent from a later result is none of these, or is listed there as prepared.
func ListChildWriters(ctx context.Context, conn *pgx.Conn, schema *tenancy.Schema) ([]Transaction, error) {
	var transactions []Transaction
	for _, query := range []string{
		fmt.Sprintf("SELECT identifier, description, false FROM %s AND (snapshot_xmin IS NOT NULL OR %s)",
			applicationTransactions, getChildWriterPredicate(schema)),
		"SELECT identifier, description, true FROM " + preparedTransactions,
	} {
		rows, _ := conn.Query(ctx, query) // AppendRows reports the error.
		var err error
		transactions, err = pgx.AppendRows(transactions, rows, pgx.RowToStructByPos[Transaction])
		if err != nil {
			return nil, fmt.Errorf("list the writers of child tables: %w", err)
		}
	}
	return transactions, nil
}

func getChildWriterPredicate(schema *tenancy.Schema) string {
	return getWriterPredicate(listRelations(schema, func(table *tenancy.Table) bool { return len(table.Parents) > 0 }))
}

// WaitForChildWriters must follow WaitForWriters, whose transactions can have transferred a parent to the tenant without logging that.
// It waits for the writers that can have missed such a transfer. A source ledger proves that an earlier call has done so.
func WaitForChildWriters(ctx context.Context, conn *pgx.Conn, lease Lease, schema *tenancy.Schema, report func(description string)) error {
	return waitForTransactions(ctx, conn, fmt.Sprintf("%s AND %s AND NOT EXISTS (SELECT FROM cellshift.source_ledger WHERE tenant = %s AND ledger_id <> '')",
		applicationTransactions, getChildWriterPredicate(schema), pg.QuoteLiteral(lease.Tenant)), report)
}

// RefuseArrivals makes the fence refuse every transfer of a parent row to tenant, for duration. It calls
// onDrained when the transfers in flight have ended. The server ends the refusals even if the caller hangs.
func RefuseArrivals(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, duration time.Duration, onDrained func()) error {
	end := time.Now().Add(duration)
	err := pgx.BeginFunc(ctx, conn, func(pgx.Tx) error {
		_, err := conn.Exec(ctx, fmt.Sprintf(`SET LOCAL lock_timeout = %d; SET LOCAL idle_in_transaction_session_timeout = %d;
			SELECT pg_advisory_xact_lock(cellshift.get_arrival_lock(%s))`, duration.Milliseconds(), (duration+time.Second).Milliseconds(), pg.QuoteLiteral(tenant)))
		if err != nil {
			return err
		}
		onDrained()
		return pg.Sleep(ctx, time.Until(end))
	})
	if pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return nil
	}
	return wrapError("refuse transfers", tenant, err)
}
