package replicate

import (
	"context"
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

// edgeHoldHistory decides whether the tenant's edges are held. It belongs to the round loop.
type edgeHoldHistory struct {
	lastBlockedAt time.Time
	holdCount     int
}

func (history edgeHoldHistory) expectsPendingKeys() bool {
	return time.Since(history.lastBlockedAt) < blockedKeyLifetime
}

// canHoldHelp reports whether the tenant's pending keys recur, and their waits are short enough for a hold.
func (loop *roundLoop) canHoldHelp(plan subtreePlan) bool {
	for _, key := range plan.waiting {
		if findBlocker(key) != nil && time.Since(key.waitingSince) >= maxWriterAge {
			return false
		}
	}
	return loop.edgeHolds.expectsPendingKeys()
}

// holdRecurringEdges returns when the transactions that have ended an edge of the tenant have finished, or when those are long writers.
func (loop *roundLoop) holdRecurringEdges() (isHolding bool) {
	history := &loop.edgeHolds
	if !history.expectsPendingKeys() {
		return false
	}
	drained := make(chan struct{})
	hold := fence.EdgeHold{Duration: loop.getHoldDuration(), IsStrict: history.holdCount%(holdsPerStrictHold+1) == holdsPerStrictHold, OnDrained: func() { close(drained) }}
	history.holdCount++
	loop.Logger.Info("holding changes of the tenant's parent links", "duration", hold.Duration, "is_strict", hold.IsStrict)
	select {
	case loop.edgeHoldRequests <- hold:
	default:
	}
	select {
	case <-drained:
	case <-time.After(heldLockTimeout):
	}
	return true
}

func (run *run) serveEdgeHolds(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case hold := <-run.edgeHoldRequests:
			err = run.source.Snapshots.Use(ctx, func(conn *pgx.Conn) error { return fence.HoldEdges(ctx, conn, run.Lease.Tenant, hold) })
		}
	}
	return err
}
