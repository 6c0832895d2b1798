package fence

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// FreezeSignal lets another session of the source continue as soon as a freeze has its lock,
// without a round trip to the mover. It proves nothing: it also fires if the freeze fails.
// It is a session-level advisory lock with a random key. The zero value does nothing.
type FreezeSignal struct{ keySQL string }

// NewFreezeSignal returns a signal for the next Freeze on conn. Pass it in FreezeOptions, or call Discard.
func NewFreezeSignal(ctx context.Context, conn *pgx.Conn) (FreezeSignal, error) {
	signal := FreezeSignal{keySQL: fmt.Sprintf("%d, %d", rand.Int32(), rand.Int32())} //nolint:gosec // The key is no secret.
	if err := executeSQL(ctx, conn, signal.formatCall("pg_advisory_lock")); err != nil {
		return FreezeSignal{}, fmt.Errorf("create the freeze's signal: %w", err)
	}
	return signal, nil
}

func (signal FreezeSignal) formatCall(function string) string {
	if signal.keySQL == "" {
		return ""
	}
	return fmt.Sprintf("SELECT %s(%s);", function, signal.keySQL)
}

// GetWaitSQL returns a statement, with its semicolon, that ends when the signal has fired.
func (signal FreezeSignal) GetWaitSQL() string {
	return signal.formatCall("pg_advisory_xact_lock_shared")
}

func (signal FreezeSignal) getFireSQL() string { return signal.formatCall("pg_advisory_unlock") }

// Discard releases the lock of a signal for which no Freeze follows.
func (signal FreezeSignal) Discard(ctx context.Context, conn *pgx.Conn) error {
	return executeSQL(ctx, conn, signal.getFireSQL())
}

// BeginAttempt records attempt on the target, so that it can be voided there. It must precede the source's seal, and must not
// overlap a lease check. The commit is asynchronous. The result is the only value of query, which shares the round trip.
// Routers' requests then wait on the target, for a short time each, until conn calls ActivateAndRelease or ReleaseRequests.
func BeginAttempt(ctx context.Context, conn *pgx.Conn, lease Lease, attempt domain.Attempt, query string) (string, error) {
	values, err := commitStep(ctx, conn, 0, "SET LOCAL synchronous_commit = off", lease.formatCall("begin_attempt", formatInteger(attempt)),
		formatCall("set_activation_expected", lease.Tenant, formatBoolean(true)), query)
	if err != nil {
		return "", wrapError("begin attempt", lease.Tenant, err)
	}
	return values[len(values)-1], nil
}

// ActivateAndRelease is Activate and ReleaseRequests in one round trip. After an error the requests are not released.
func ActivateAndRelease(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey, oldEpoch domain.Epoch, attempt domain.Attempt, exporting bool) error {
	// A failure must not leave a transaction block open, so the transaction is an implicit one.
	return wrapError("activation", tenant, executeSQL(ctx, conn, formatActivation(tenant, oldEpoch, attempt, exporting, false)+"; BEGIN; COMMIT;"+formatRelease(tenant)))
}

// ReleaseRequests ends the waits that BeginAttempt has caused.
func ReleaseRequests(ctx context.Context, conn *pgx.Conn, tenant domain.TenantKey) error {
	return wrapError("release requests", tenant, executeSQL(ctx, conn, formatRelease(tenant)))
}

func formatRelease(tenant domain.TenantKey) string {
	return formatCall("set_activation_expected", tenant, formatBoolean(false))
}

// TransferID is the ID of a target's transaction that has run RegisterTransferSQL.
type TransferID string

// RegisterTransferSQL yields the TransferID of its transaction.
const RegisterTransferSQL = "SELECT cellshift.register_transfer()"

// FailedCheckSQL is an expression that raises the error which IsFailedCheck recognizes.
const FailedCheckSQL = "cellshift.raise_failed_check()"

// IsFailedCheck reports whether the server has evaluated FailedCheckSQL.
func IsFailedCheck(err error) bool { return pg.HasCode(err, "CS008") }

// MarkDrained records durably on the target that attempt's final round is applied.
// It returns ErrImportChanged if ClearCascadedChanges has something to report. standbyTimeout is as in FreezeOptions.
func MarkDrained(ctx context.Context, conn *pgx.Conn, lease Lease, attempt domain.Attempt, standbyTimeout time.Duration) error {
	return MarkDrainedAfter(ctx, conn, lease, attempt, standbyTimeout, nil)
}

// MarkDrainedAfter is MarkDrained for a final round whose transfers may not have ended. The server waits for them, and
// the error is ErrTransferAborted unless all have committed. statements run in the same transaction and round trip.
func MarkDrainedAfter(ctx context.Context, conn *pgx.Conn, lease Lease, attempt domain.Attempt, standbyTimeout time.Duration, transfers []TransferID, statements ...string) error {
	waitSQL := "SELECT cellshift.wait_for_transfers(" + pg.QuoteArray(transfers) + "::xid8[])"
	_, err := commitStep(ctx, conn, standbyTimeout, slices.Concat([]string{waitSQL, lease.formatCall("mark_drained", formatInteger(attempt))}, statements)...)
	return wrapError("record drain", lease.Tenant, err)
}
