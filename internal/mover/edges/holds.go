package edges

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
)

const (
	// blockedKeyLifetime is how long after a new pending key that blocks the cutover the mover expects more of them.
	blockedKeyLifetime = 2 * time.Second
	// holdsPerStrictHold is the number of holds that refuse no write, before each one that does.
	holdsPerStrictHold = 2
)

// CanHoldHelp reports whether the tenant's pending keys recur, and none has blocked the cutover for maxWait.
func (tracker *Tracker) CanHoldHelp(plan Plan, maxWait time.Duration) bool {
	return time.Since(tracker.lastBlockedAt) < blockedKeyLifetime &&
		!slices.ContainsFunc(plan.waiting, func(key *pendingKey) bool { return findBlocker(key) != nil && time.Since(key.waitingSince) >= maxWait })
}

// HoldRecurringEdges starts a hold for duration if pending keys recur. It returns when the transactions that have ended an edge of the tenant have finished, or after timeout.
func (tracker *Tracker) HoldRecurringEdges(logger *slog.Logger, duration, timeout time.Duration) (isHolding bool) {
	if time.Since(tracker.lastBlockedAt) >= blockedKeyLifetime {
		return false
	}
	drained := make(chan struct{})
	hold := fence.EdgeHold{Duration: duration, IsStrict: tracker.holdCount%(holdsPerStrictHold+1) == holdsPerStrictHold, OnDrained: func() { close(drained) }}
	tracker.holdCount++
	logger.Info("holding changes of the tenant's parent links", "duration", duration, "is_strict", hold.IsStrict)
	select {
	case tracker.holdRequests <- hold:
	default:
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
	return true
}

// ServeHolds executes the holds of HoldRecurringEdges until ctx ends.
func (tracker *Tracker) ServeHolds(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case hold := <-tracker.holdRequests:
			err = tracker.source.Use(ctx, func(conn *pgx.Conn) error { return fence.HoldEdges(ctx, conn, tracker.applier.Lease.Tenant, hold) })
		}
	}
	return err
}
