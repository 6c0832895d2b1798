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
// It waits for the writers that can have missed such a transfer. One of those can move a row with children below that parent, also unlogged,
// so it waits again for each deeper level. A snapshot that has not written yet is outdated instead: see sql/old_snapshots.sql.
// A source ledger proves that an earlier call has done all this.
func WaitForChildWriters(ctx context.Context, conn *pgx.Conn, lease Lease, schema *tenancy.Schema, report func(description string)) error {
	var hasLedger bool
	err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM cellshift.source_ledger WHERE tenant = $1 AND ledger_id <> '')", lease.Tenant).Scan(&hasLedger)
	if err != nil || hasLedger {
		return wrapError("find the ledger", lease.Tenant, err)
	}
	depths := getDepths(schema)
	for level := 1; ; level++ {
		relations := listRelations(schema, func(table *tenancy.Table) bool { return depths[table] >= level })
		if len(relations) == 0 {
			return nil
		}
		if err := OutdateSnapshots(ctx, conn, lease.Tenant); err != nil {
			return err
		}
		selection := applicationTransactions + " AND " + getWriterPredicate(relations)
		var hasWriters bool
		err := conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+selection+")").Scan(&hasWriters)
		if err == nil && !hasWriters { // An open transaction can end by becoming prepared.
			err = conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM "+preparedTransactions+")").Scan(&hasWriters)
		}
		if err != nil || !hasWriters {
			return wrapError("list the writers of child tables", lease.Tenant, err)
		}
		if err := waitForTransactions(ctx, conn, selection, report); err != nil {
			return err
		}
	}
}

// assumedTreeDepth bounds the waits of WaitForChildWriters for a table that is its own ancestor.
const assumedTreeDepth = 4

// getDepths returns the number of links on each table's longest path to a table without a parent.
func getDepths(schema *tenancy.Schema) map[*tenancy.Table]int {
	depths := map[*tenancy.Table]int{}
	for _, table := range schema.Tables {
		depth := 0
		for _, link := range table.Parents {
			parentDepth, isAcyclic := depths[link.Parent]
			if !isAcyclic {
				parentDepth = assumedTreeDepth - 1
			}
			depth = max(depth, parentDepth+1)
		}
		depths[table] = depth
	}
	return depths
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
