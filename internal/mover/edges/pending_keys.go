package edges

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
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

// PlanRound adds to the batch the rows below the removed edges, and begins the waits of its new keys. A final
// round begins them only if it needs one. It adds to deferred the keys that stay pending.
func (tracker *Tracker) PlanRound(ctx context.Context, batch *changelog.Batch, deferred changelog.Set, isFinal bool) (Plan, error) {
	if tracker.removed != nil {
		maps.Copy(batch.Changes, tracker.removed.rows)
	}
	if isFinal { // It lists every pending subtree before its transfers, so the edges that it removes matter only if its attempt fails.
		tracker.removed = nil
	}
	owned, err := tracker.applier.FindOwnedKeys(ctx, batch.Snapshot, batch.Changes)
	if err == nil {
		err = tracker.findFallenBackKeys(ctx, batch.Snapshot, owned.Fallbacks)
	}
	if err != nil {
		return Plan{}, err
	}
	plan := tracker.pending.plan(batch.Changes, owned, deferred, isFinal)
	tracker.hasObsoleteClaims = tracker.hasObsoleteClaims || plan.hasDepartures
	if isFinal && !plan.IsIncomplete {
		return plan, nil
	}
	newKeys := slices.DeleteFunc(slices.Clone(plan.waiting), func(key *pendingKey) bool { return key.wait != nil })
	if err := tracker.beginWaits(ctx); err != nil {
		return Plan{}, err
	}
	if findBlocker(newKeys...) != nil {
		tracker.lastBlockedAt = time.Now()
	}
	return plan, nil
}

// findFallenBackKeys decides once, and together, for the new keys among fallbacks. A row that falls back later does so by another ended edge.
func (tracker *Tracker) findFallenBackKeys(ctx context.Context, snapshot *pg.Snapshot, fallbacks changelog.Set) error {
	newKeys := slices.DeleteFunc(slices.Collect(maps.Keys(fallbacks)), func(change changelog.Change) bool { return tracker.pending[change] != nil })
	descendants, err := tracker.ListDescendants(ctx, snapshot, nil, newKeys)
	if err != nil {
		return err
	}
	rows, _ := tracker.applier.Catalog.GroupKeys(descendants)
	hasOwnedRow, err := transfer.HasOwnedRow(ctx, snapshot, rows)
	if err != nil {
		return err
	}
	for _, change := range newKeys {
		tracker.pending[change] = &pendingKey{hasFallenBack: hasOwnedRow || len(descendants) >= maxExpandedChanges}
	}
	return nil
}

func (tracker *Tracker) beginWaits(ctx context.Context) error {
	values := map[uint32][]string{}
	for change, key := range tracker.pending {
		if key.wait == nil {
			values[change.TableOID] = append(values[change.TableOID], change.Key.GetValues()[1])
		}
	}
	if len(values) == 0 {
		return nil
	}
	return tracker.source.Use(ctx, func(conn *pgx.Conn) error {
		waits, err := fence.BeginEdgeWaits(ctx, conn, tracker.applier.Lease.Tenant, tracker.schema, values)
		for change, key := range tracker.pending {
			if key.wait == nil {
				key.wait, key.waitingSince = waits[change.TableOID], time.Now()
			}
		}
		return err
	})
}

// WaitForBlockers returns false if the plan still has a blocker after timeout.
func (tracker *Tracker) WaitForBlockers(ctx context.Context, plan Plan, timeout time.Duration) (haveEnded bool, err error) {
	for deadline := time.Now().Add(timeout); err == nil && plan.FindBlocker() != nil && time.Now().Before(deadline); {
		if err = pg.Sleep(ctx, 2*time.Millisecond); err == nil {
			err = tracker.pollWaits(ctx)
		}
	}
	return plan.FindBlocker() == nil, err
}
