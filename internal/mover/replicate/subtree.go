package replicate

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
)

// maxWaitingSubtrees bounds the subtrees that the final round has to list again.
const maxWaitingSubtrees = 2000

const (
	barrierPollInterval = 2 * time.Millisecond
	// arrivalLifetime is how long after a parent's arrival the cutover expects more of them.
	arrivalLifetime = 2 * time.Second
)

// subtreeBarriers waits, after a change of a parent row, for the transactions that can have
// seen its previous version. Those can still write children that the fence attributes to the
// previous owner, and so does not log.
type subtreeBarriers struct {
	// started and passed number the waits, which overlap and pass in order.
	started, passed atomic.Int64
	requested       chan struct{}
	// blocker is nil unless a wait has lasted for initialLockTimeout.
	blocker atomic.Pointer[awaitedTransaction]
	// refusalRequests carries a channel that is closed when no more parents can arrive.
	refusalRequests chan chan struct{}

	// These belong to the round loop. required has the wait that each pending change needs.
	required map[changelog.Change]int64
	// coveredParents has the parents that the first listing of a pending arrival has found, with that arrival's wait.
	coveredParents map[changelog.Change]int64
	// hasPlannedWholeBacklog is false while the backlog can have changes whose waits an earlier run had requested.
	hasPlannedWholeBacklog bool
	lastArrivalAt          time.Time
}

// awaitedTransaction delays the wait with number firstWait, which began at since, and all later ones.
type awaitedTransaction struct {
	description string
	firstWait   int64
	since       time.Time
}

func newSubtreeBarriers() *subtreeBarriers {
	return &subtreeBarriers{
		requested: make(chan struct{}, 1), refusalRequests: make(chan chan struct{}, 1),
		required: map[changelog.Change]int64{}, coveredParents: map[changelog.Change]int64{},
	}
}

func (run *run) serveSubtreeWaits(ctx context.Context) error {
	return run.subtrees.runWaits(ctx, func() (transactions []fence.Transaction, err error) {
		err = run.source.Snapshots.Use(ctx, func(conn *pgx.Conn) (err error) {
			transactions, err = fence.ListChildWriters(ctx, conn, run.source.Catalog.Schema)
			return err
		})
		return transactions, err
	})
}

func (run *run) serveArrivalRefusals(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case drained := <-run.subtrees.refusalRequests:
			err = run.source.Snapshots.Use(ctx, func(conn *pgx.Conn) error {
				return fence.RefuseArrivals(ctx, conn, run.Lease.Tenant, run.getHoldDuration(), func() { close(drained) })
			})
		}
	}
	return err
}

func (barriers *subtreeBarriers) runWaits(ctx context.Context, listTransactions func() ([]fence.Transaction, error)) error {
	var awaited map[string]awaitedTransaction
	var poll <-chan time.Time
	for {
		var newWait *awaitedTransaction
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-poll:
		case <-barriers.requested:
			newWait = &awaitedTransaction{firstWait: barriers.started.Add(1), since: time.Now()}
		}
		transactions, err := listTransactions()
		if err != nil {
			return err
		}
		awaited = updateAwaited(awaited, transactions, newWait)
		oldest := findOldestAwaited(awaited)
		if oldest == nil {
			barriers.blocker.Store(nil)
			barriers.passed.Store(barriers.started.Load())
			poll = nil
			continue
		}
		age := time.Since(oldest.since)
		barriers.passed.Store(oldest.firstWait - 1)
		poll = time.After(min(barrierPollInterval+age/4, minRoundInterval))
		if age < initialLockTimeout {
			oldest = nil
		}
		barriers.blocker.Store(oldest)
	}
}

// updateAwaited returns those of transactions that a wait needs, by identifier. newWait, unless nil, needs all of them.
// A newly prepared transaction can be any of the awaited ones.
func updateAwaited(awaited map[string]awaitedTransaction, transactions []fence.Transaction, newWait *awaitedTransaction) map[string]awaitedTransaction {
	result, oldest := map[string]awaitedTransaction{}, findOldestAwaited(awaited)
	for _, transaction := range transactions {
		entry, isAwaited := awaited[transaction.Identifier]
		switch {
		case isAwaited:
		case transaction.IsPrepared && oldest != nil:
			entry = *oldest
		case newWait != nil:
			entry = *newWait
		default:
			continue
		}
		entry.description = transaction.Description
		result[transaction.Identifier] = entry
	}
	return result
}

func findOldestAwaited(awaited map[string]awaitedTransaction) *awaitedTransaction {
	if len(awaited) == 0 {
		return nil
	}
	return new(slices.MinFunc(slices.Collect(maps.Values(awaited)), func(a, b awaitedTransaction) int {
		return cmp.Or(cmp.Compare(a.firstWait, b.firstWait), cmp.Compare(a.description, b.description))
	}))
}

func (barriers *subtreeBarriers) hasRecentArrival() bool {
	return time.Since(barriers.lastArrivalAt) < arrivalLifetime
}

// expectsArrivals reports whether refusing arrivals can help a cutover: they recur, and the waits are short enough.
func (barriers *subtreeBarriers) expectsArrivals() bool {
	blocker := barriers.blocker.Load()
	return barriers.hasRecentArrival() && (blocker == nil || time.Since(blocker.since) < maxWriterAge)
}

// refuseArrivals returns when the transfers in flight have ended, or when those are long writers.
func (barriers *subtreeBarriers) refuseArrivals() {
	drained := make(chan struct{})
	select {
	case barriers.refusalRequests <- drained:
	default:
	}
	select {
	case <-drained:
	case <-time.After(heldLockTimeout):
	}
}

// getWaitReason says why a cutover could not finish the plan's waits within its pause, or returns nil.
func (barriers *subtreeBarriers) getWaitReason(plan subtreePlan) *waitReason {
	const transactions = "the transactions that were open when rows changed tenant or parent"
	if !plan.hasWaitingArrivals && plan.waitingCount <= maxWaitingSubtrees {
		return nil
	}
	if blocker := barriers.blocker.Load(); blocker != nil {
		return newWaitReason("%s: %s", transactions, fence.AddRemedy(blocker.description))
	}
	return newWaitReason(transactions)
}

// waitForAll returns when the wait of every arrival has ended. It gives up after initialLockTimeout,
// since the awaited transaction may itself be waiting for the freeze.
func (barriers *subtreeBarriers) waitForAll(ctx context.Context) error {
	for change, required := range barriers.required {
		for isArrival(change) && barriers.passed.Load() < required {
			if blocker := barriers.blocker.Load(); blocker != nil {
				return errors.New(blocker.description)
			}
			if err := pg.Sleep(ctx, time.Millisecond); err != nil {
				return err
			}
		}
	}
	return nil
}
