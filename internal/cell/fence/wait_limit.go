package fence

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// WaitLimit receives the oldest transaction that a wait on conn still needs, at each poll. Its error ends the wait.
type WaitLimit func(ctx context.Context, conn *pgx.Conn, blocker Transaction) error

type waitLimitKey struct{}

// WithWaitLimit returns a context in which limit applies, like a deadline, to every blocking wait for transactions.
func WithWaitLimit(ctx context.Context, limit WaitLimit) context.Context {
	return context.WithValue(ctx, waitLimitKey{}, limit)
}

// ApplyWaitLimit calls the limit of ctx, if it has one.
func ApplyWaitLimit(ctx context.Context, conn *pgx.Conn, blocker Transaction) error {
	if limit, hasLimit := ctx.Value(waitLimitKey{}).(WaitLimit); hasLimit {
		return limit(ctx, conn, blocker)
	}
	return nil
}

// CancelTransaction terminates the session of transaction. It spares one of another database, a prepared
// or committing one, Cellshift's own, and a session that conn's role may not terminate.
func CancelTransaction(ctx context.Context, conn *pgx.Conn, transaction Transaction) (isCancelled bool, err error) {
	err = conn.QueryRow(ctx, `SELECT coalesce(bool_or(cellshift.terminate_transaction(pid, statement_timestamp())), false)
		FROM `+openTransactions+` WHERE identifier = $1 AND NOT is_cellshift`, transaction.Identifier).Scan(&isCancelled)
	if err != nil && !pg.HasCode(err, pgerrcode.InsufficientPrivilege) {
		return false, fmt.Errorf("cancel the %s: %w", transaction.Description, err)
	}
	return isCancelled, nil
}

// abandonedWritersSQL selects tenant $1's writers that have passed the read guard of an exporting tenant, and have
// then waited for their client for $2. That excludes neighbours and migrations. An active session waits so within a pipeline.
const abandonedWritersSQL = `
	SELECT identifier, description FROM ` + openTransactions + ` JOIN pg_stat_activity USING (pid)
	WHERE cellshift.get_write_lock($1) = ANY (advisory_keys) AND wait_event = 'ClientRead' AND state_change < clock_timestamp() - $2::interval
		AND identifier IN (SELECT virtualtransaction FROM pg_locks WHERE relation = 'cellshift.export_reader'::regclass)
		AND pid NOT IN (SELECT pid FROM pg_stat_progress_copy)`

// ListAbandonedWriters returns the tenant's own writers whose client, such as a suspended router, has sent nothing for idleDuration.
func ListAbandonedWriters(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, idleDuration time.Duration) ([]Transaction, error) {
	rows, _ := conn.Query(ctx, abandonedWritersSQL, tenant, idleDuration) // CollectRows reports the error.
	writers, err := pgx.CollectRows(rows, pgx.RowToStructByNameLax[Transaction])
	return writers, wrapError("list abandoned writers", tenant, err)
}
