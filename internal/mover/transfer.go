package mover

import (
	"context"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/changelog"
	"github.com/cellshift/cellshift/internal/fence"
)

// transferBarriers delays the subtree of a parent that changed tenant until the
// transactions that were open at the time have ended. Those can still write children that
// the fence attributes to the previous owner, and so does not log.
type transferBarriers struct {
	// started and passed number the waits, which run one after another.
	started, passed atomic.Int64
	requested       chan struct{}
	blocker         atomic.Pointer[string]
	// required has the wait that each pending transfer needs. It belongs to the round loop.
	required map[changelog.Change]int64
}

func newTransferBarriers() *transferBarriers {
	return &transferBarriers{requested: make(chan struct{}, 1), required: map[changelog.Change]int64{}}
}

func (barriers *transferBarriers) run(ctx context.Context, source *cell.Pool) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-barriers.requested:
		}
		number := barriers.started.Add(1)
		err := source.Use(ctx, func(conn *pgx.Conn) error {
			return fence.WaitForSnapshots(ctx, conn, func(description string) { barriers.blocker.Store(&description) })
		})
		if err != nil {
			return err
		}
		barriers.blocker.Store(nil)
		barriers.passed.Store(number)
	}
}

// deferTransfers adds to deferred the transfers whose wait had not ended before the
// round's snapshot, and describes what they wait for.
func (barriers *transferBarriers) deferTransfers(changes, deferred changelog.Set, passed int64) (hasTransfers bool, obstacle string) {
	for change := range changes {
		if change.Kind != changelog.KindTransfer {
			continue
		}
		hasTransfers = true
		if _, isKnown := barriers.required[change]; !isKnown {
			barriers.required[change] = barriers.started.Load() + 1
			signal(barriers.requested)
		}
		if barriers.required[change] <= passed {
			delete(barriers.required, change)
			continue
		}
		deferred.Add(change)
		obstacle = "the transactions that were open when a row changed tenant"
		if blocker := barriers.blocker.Load(); blocker != nil {
			obstacle += ": " + *blocker
		}
	}
	return hasTransfers, obstacle
}
