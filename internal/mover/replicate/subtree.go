package replicate

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
)

// maxWaitingSubtrees bounds the subtrees that the final round has to list again.
const maxWaitingSubtrees = 2000

// subtreeBarriers waits, after a change of a parent row, for the transactions that were
// open at the time. Those can still write children that the fence attributes to the
// previous owner, and so does not log.
type subtreeBarriers struct {
	// started and passed number the waits, which run one after another.
	started, passed atomic.Int64
	requested       chan struct{}
	blocker         atomic.Pointer[string]
	// required has the wait that each pending change needs. It belongs to the round loop.
	required map[changelog.Change]int64
}

func newSubtreeBarriers() *subtreeBarriers {
	return &subtreeBarriers{requested: make(chan struct{}, 1), required: map[changelog.Change]int64{}}
}

func (barriers *subtreeBarriers) run(ctx context.Context, source *pg.Pool) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-barriers.requested:
		}
		number, start := barriers.started.Add(1), time.Now()
		err := source.Use(ctx, func(conn *pgx.Conn) error {
			return fence.WaitForSnapshots(ctx, conn, func(description string) {
				if time.Since(start) > initialLockTimeout {
					barriers.blocker.Store(&description)
				}
			})
		})
		if err != nil {
			return err
		}
		barriers.blocker.Store(nil)
		barriers.passed.Store(number)
	}
}

// subtreePlan says what a round does with its subtree changes.
type subtreePlan struct {
	// expanded are applied in this round. Some of them are also deferred.
	expanded                          []changelog.Change
	hasTransfers, hasWaitingTransfers bool
	waitingCount                      int
}

// planSubtrees adds to deferred the subtree changes whose wait had not ended before the
// round's snapshot. Each change is applied at once, after its wait, and in the final round.
// Only a transfer must finish its wait before the cutover: a write that another kind of
// change misses is equivalent to one that follows the cutover.
func (barriers *subtreeBarriers) planSubtrees(changes, deferred changelog.Set, passed int64, isFinal bool) (plan subtreePlan) {
	for change := range changes {
		if change.Kind == changelog.KindRow {
			continue
		}
		required, isKnown := barriers.required[change]
		if !isKnown && change.TransactionID != 0 {
			required = barriers.started.Load() + 1
			barriers.required[change] = required
			sendSignal(barriers.requested)
		}
		isTransfer, isWaiting := change.Kind == changelog.KindTransfer, required > passed
		plan.hasTransfers = plan.hasTransfers || isTransfer
		if !isWaiting || !isKnown || isFinal {
			plan.expanded = append(plan.expanded, change)
		}
		if isWaiting {
			deferred.Add(change)
			plan.waitingCount++
			plan.hasWaitingTransfers = plan.hasWaitingTransfers || isTransfer
		} else if !isFinal { // A final round settles nothing, so the change will recur.
			delete(barriers.required, change)
		}
	}
	return plan
}

// getWaitReason says why a cutover could not finish the plan's waits within its pause, or returns nil.
func (barriers *subtreeBarriers) getWaitReason(plan subtreePlan) *waitReason {
	const transactions = "the transactions that were open when rows changed tenant or parent"
	blocker := barriers.blocker.Load()
	switch {
	case blocker != nil && (plan.hasWaitingTransfers || plan.waitingCount > maxWaitingSubtrees):
		return newWaitReason("%s: %s", transactions, *blocker)
	case plan.waitingCount > maxWaitingSubtrees:
		return newWaitReason(transactions)
	}
	return nil
}

// waitForAll returns when every wait that has been requested has ended.
func (barriers *subtreeBarriers) waitForAll(ctx context.Context) error {
	for _, required := range barriers.required {
		for barriers.passed.Load() < required {
			if err := pg.Sleep(ctx, time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}
