package mover

import (
	"context"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/changelog"
	"github.com/cellshift/cellshift/internal/fence"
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

func (barriers *subtreeBarriers) run(ctx context.Context, source *cell.Pool) error {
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

// subtreePlan says what a round does with its subtree changes.
type subtreePlan struct {
	// expanded are applied in this round. Some of them are also deferred.
	expanded     []changelog.Change
	hasTransfers bool
	obstacle     string
}

// planSubtrees adds to deferred the subtree changes whose wait had not ended before the
// round's snapshot. A transfer is applied only after its wait, and blocks the cutover
// until then. Other changes are too frequent for that: they are applied at once, after
// their wait, and in the final round, which leaves only writes that follow the cutover.
func (barriers *subtreeBarriers) planSubtrees(changes, deferred changelog.Set, passed int64, isFinal bool) (plan subtreePlan) {
	for change := range changes {
		if change.Kind == changelog.KindRow {
			continue
		}
		isTransfer := change.Kind == changelog.KindTransfer
		plan.hasTransfers = plan.hasTransfers || isTransfer
		required, isKnown := barriers.required[change]
		if !isKnown && change.Kind != changelog.KindDescendants {
			required = barriers.started.Load() + 1
			barriers.required[change] = required
			signal(barriers.requested)
		}
		isWaiting := required > passed
		if !isWaiting || !isTransfer && (!isKnown || isFinal) {
			plan.expanded = append(plan.expanded, change)
		}
		if !isWaiting {
			delete(barriers.required, change)
		} else if deferred.Add(change); isTransfer || len(deferred) > maxWaitingSubtrees {
			plan.obstacle = "the transactions that were open when rows changed tenant or parent"
		}
	}
	if blocker := barriers.blocker.Load(); blocker != nil && plan.obstacle != "" {
		plan.obstacle += ": " + *blocker
	}
	return plan
}
