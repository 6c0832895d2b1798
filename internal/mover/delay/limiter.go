// Package delay ends a move's waits. It cancels the transactions that the operator allows it to, and otherwise fails the move with the cause.
package delay

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

// Kind selects the timeout of a wait.
type Kind int

const (
	// KindLongWriter is a wait for the tenant's writers, during which the move holds its other writes repeatedly.
	KindLongWriter Kind = iota
	// KindOther is any other wait for a transaction, a gate or the operator.
	KindOther
	kindCount
)

var minTimeouts = [kindCount]time.Duration{KindLongWriter: 2 * time.Minute, KindOther: time.Hour}

const (
	// maxRecordInterval is the most that one record adds, so that a pause or an outage between two records does not count.
	maxRecordInterval = 5 * time.Second
	// nominalCopyBytesPerSecond converts the copied bytes, which outlive a mover's restart, to a duration.
	nominalCopyBytesPerSecond = 10_000_000
)

// GetCopyDuration estimates the duration of the work that a failure of the move discards.
func GetCopyDuration(progress *cellshiftv1.Progress) time.Duration {
	return time.Duration(progress.GetBytesCopied()/nominalCopyBytesPerSecond) * time.Second
}

// Limiter sums the waits of one replication job. It ignores those of a reverse job, which delay no move. It is safe for concurrent use.
type Limiter struct {
	GetSpecification func() *cellshiftv1.Replication
	GetProgress      func() *cellshiftv1.Progress
	Logger           *slog.Logger

	mutex      sync.Mutex
	totals     [kindCount]time.Duration
	recordedAt time.Time
	// blockerIdentifier is the transaction that the job has awaited since blockedSince.
	blockerIdentifier string
	blockedSince      time.Time
}

// GetCancellationDelay returns the move's --cancel-writers-after, or zero.
func (limiter *Limiter) GetCancellationDelay() time.Duration {
	return time.Duration(limiter.GetSpecification().GetCancelWritersAfterMs()) * time.Millisecond
}

// ResetTotals must be called while the move waits for nothing but the permission to cut over.
func (limiter *Limiter) ResetTotals() {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	limiter.totals, limiter.recordedAt = [kindCount]time.Duration{}, time.Time{}
}

// RecordWait adds the time since the last record to the total of kind. At the timeout it returns
// transfer.ErrUnmovable with description, which completes "waiting for".
func (limiter *Limiter) RecordWait(kind Kind, description string, now time.Time) error {
	if limiter.GetSpecification().GetIsReverse() {
		return nil
	}
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if !limiter.recordedAt.IsZero() {
		limiter.totals[kind] += min(now.Sub(limiter.recordedAt), maxRecordInterval)
	}
	limiter.recordedAt = now
	total := limiter.totals[kind] - limiter.GetCancellationDelay()
	if total < minTimeouts[kind] || total < GetCopyDuration(limiter.GetProgress()) {
		return nil
	}
	return fmt.Errorf("%w: timeout after %s of waiting for %s", transfer.ErrUnmovable, limiter.totals[kind].Round(time.Second), description)
}

// LimitTransactionWait is a fence.WaitLimit.
func (limiter *Limiter) LimitTransactionWait(ctx context.Context, conn *pgx.Conn, blocker fence.Transaction) error {
	if err := limiter.CancelBlocker(ctx, conn, blocker); err != nil {
		return err
	}
	return limiter.RecordWait(KindOther, "the "+blocker.Description+" to end; --cancel-writers-after lets a move cancel it", time.Now())
}

// CancelBlocker terminates blocker once it has delayed the move for the cancellation delay. conn is a session of its database.
func (limiter *Limiter) CancelBlocker(ctx context.Context, conn *pgx.Conn, blocker fence.Transaction) error {
	blockedDuration, cancellationDelay := limiter.recordBlocker(blocker, time.Now()), limiter.GetCancellationDelay()
	if cancellationDelay == 0 || blockedDuration < cancellationDelay {
		return nil
	}
	isCancelled, err := fence.CancelTransaction(ctx, conn, blocker)
	if isCancelled {
		limiter.Logger.Warn("cancelled a transaction that delayed the move", "transaction", blocker.Description)
	}
	return err
}

func (limiter *Limiter) recordBlocker(blocker fence.Transaction, now time.Time) (blockedDuration time.Duration) {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	if blocker.Identifier != limiter.blockerIdentifier {
		limiter.blockerIdentifier, limiter.blockedSince = blocker.Identifier, now
	}
	return now.Sub(limiter.blockedSince)
}
