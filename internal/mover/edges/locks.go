package edges

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

const (
	// blockedKeyLifetime is how long after a new pending key that blocks the cutover the mover expects more of them.
	blockedKeyLifetime = 2 * time.Second
	// locksPerStrictLock is the number of holds that refuse no write, before each one that does.
	locksPerStrictLock = 2
)

// CanLockHelp reports whether the tenant's pending keys recur, and none has blocked the cutover for maxWait.
func (tracker *Tracker) CanLockHelp(plan Plan, maxWait time.Duration) bool {
	return time.Since(tracker.lastBlockedAt) < blockedKeyLifetime &&
		!slices.ContainsFunc(plan.waiting, func(key *pendingKey) bool { return findBlocker(key) != nil && time.Since(key.waitingSince) >= maxWait })
}

// LockRecurringEdges starts a hold for duration if pending keys recur. It returns when the transactions that have ended an edge of the tenant have finished, or after timeout.
func (tracker *Tracker) LockRecurringEdges(logger *slog.Logger, duration, timeout time.Duration) (isLocking bool) {
	if time.Since(tracker.lastBlockedAt) >= blockedKeyLifetime {
		return false
	}
	drained := make(chan struct{})
	hold := fence.ReparentingLock{Duration: duration, IsStrict: tracker.lockCount%(locksPerStrictLock+1) == locksPerStrictLock, OnDrained: func() { close(drained) }}
	tracker.lockCount++
	logger.Info("holding changes of the tenant's parent links", "duration", duration, "is_strict", hold.IsStrict)
	select {
	case tracker.lockRequests <- hold:
	default:
	}
	select {
	case <-drained:
	case <-time.After(timeout):
	}
	return true
}

// ServeLocks executes the holds of LockRecurringEdges until ctx ends.
func (tracker *Tracker) ServeLocks(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case hold := <-tracker.lockRequests:
			err = tracker.source.Use(ctx, func(conn *pgx.Conn) error {
				return fence.LockReparenting(ctx, conn, tracker.applier.Lease.Tenant, hold)
			})
		}
	}
	return err
}
