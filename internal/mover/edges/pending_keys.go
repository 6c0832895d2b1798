package edges

import (
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

// pendingKey is the key of an ended edge. A writer that has read that edge can have attributed a descendant to the wrong tenant.
// So the key stays in the backlog until a round that began after the end of those writers has been applied, whoever owns it
// meanwhile. A new run finds it there, and waits again.
type pendingKey struct {
	// wait is nil until it has begun.
	wait         *fence.Wait
	waitingSince time.Time
	// isListed is true once an applied round has listed the subtree.
	isListed bool
	// hasFallenBack is true if the key counts as the tenant's on the source, because its descendants have fallen back to the tenant.
	hasFallenBack bool
}

type pendingKeys map[changelog.Change]*pendingKey

// Plan says what a round does with its changes other than rows.
type Plan struct {
	// Listed has the parents whose descendants the round applies.
	Listed []changelog.Change
	// hasDepartures is true if one of those is now another tenant's.
	hasDepartures bool
	// waiting has the keys that are the tenant's on the source, and whose wait had not ended before the round's snapshot.
	waiting []*pendingKey
	// IsIncomplete is true if one of those can have an unlogged descendant that commits after the snapshot, even if the tenant is frozen.
	IsIncomplete bool
}

// HasWaitingKeys reports whether one of the tenant's keys is still pending after the round.
func (plan Plan) HasWaitingKeys() bool { return len(plan.waiting) > 0 }

// FindBlocker returns a transaction that a cutover must wait for, or nil.
func (plan Plan) FindBlocker() *fence.Transaction { return findBlocker(plan.waiting...) }

func findBlocker(keys ...*pendingKey) *fence.Transaction {
	for _, key := range keys {
		if index := slices.IndexFunc(key.wait.Remaining, func(transaction fence.Transaction) bool { return !transaction.IsHeld }); index >= 0 {
			return &key.wait.Remaining[index]
		}
	}
	return nil
}

// plan takes the round's changes, and the ownership of their ended edges under its snapshot. The waits must have been polled
// before that snapshot. It adds to deferred the keys that stay pending.
func (pending pendingKeys) plan(changes changelog.Set, owned transfer.OwnedKeys, deferred changelog.Set, isFinal bool) (plan Plan) {
	for change := range changes {
		if change.Kind != changelog.KindEndedEdge {
			if change.Kind != changelog.KindRow {
				plan.Listed = append(plan.Listed, change)
			}
			continue
		}
		if pending[change] == nil {
			pending[change] = &pendingKey{}
		}
		key := pending[change]
		isWaiting := key.wait == nil || len(key.wait.Remaining) > 0
		isOwned, isPresent := owned.Source[change]
		// The first listing does not wait, because verification needs the descendants.
		if (isOwned || owned.Target[change] || owned.Fallbacks.Contains(change)) && (!isWaiting || !key.isListed || isFinal) {
			plan.Listed = append(plan.Listed, change)
			plan.hasDepartures = plan.hasDepartures || isPresent && !isOwned && owned.Target[change]
			key.isListed = key.isListed || !isFinal
		}
		if isWaiting {
			deferred.Add(change)
		} else if !isFinal { // A final round settles nothing, so the change can recur.
			delete(pending, change)
		}
		// A key that is the tenant's only on the target is not after this round.
		if isWaiting && (isOwned || key.hasFallenBack) {
			plan.waiting = append(plan.waiting, key)
			plan.IsIncomplete = plan.IsIncomplete || key.wait == nil || findBlocker(key) != nil
		}
	}
	return plan
}
