package replicate

import (
	"context"
	"fmt"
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
// meanwhile. A new run finds it there, and waits again. docs/replication.md has the whole rule.
type pendingKey struct {
	// wait is nil until it has begun.
	wait         *fence.Wait
	waitingSince time.Time
	// isListed is true once an applied round has listed the subtree.
	isListed bool
	// hasFallenBack is true if the key counts as the tenant's on the source, because its descendants have fallen back to the tenant.
	hasFallenBack bool
}

// pendingKeys belongs to the round loop.
type pendingKeys map[changelog.Change]*pendingKey

// subtreePlan says what a round does with its changes other than rows.
type subtreePlan struct {
	// listed has the parents whose descendants the round applies.
	listed []changelog.Change
	// hasTransfers is true if one of those has changed tenant.
	hasTransfers bool
	// waiting has the keys that are the tenant's on the source, and whose wait had not ended before the round's snapshot.
	waiting []*pendingKey
	// isIncomplete is true if one of those can have an unlogged descendant that commits after the snapshot, even if the tenant is frozen.
	isIncomplete bool
}

// findBlocker returns a transaction that a cutover must wait for, or nil.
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
func (pending pendingKeys) plan(changes changelog.Set, owned transfer.OwnedKeys, deferred changelog.Set, isFinal bool) (plan subtreePlan) {
	for change := range changes {
		if change.Kind != changelog.KindEndedEdge {
			if change.Kind != changelog.KindRow {
				plan.listed = append(plan.listed, change)
			}
			continue
		}
		if pending[change] == nil {
			pending[change] = &pendingKey{}
		}
		key := pending[change]
		isWaiting := key.wait == nil || len(key.wait.Remaining) > 0
		isOwned, isPresent := owned.Source[change]
		// The first listing does not wait: the round's other changes can delete the target's path to the descendants, and verification needs them.
		if (isOwned || owned.Target[change] || owned.Fallbacks.Contains(change)) && (!isWaiting || !key.isListed || isFinal) {
			plan.listed = append(plan.listed, change)
			plan.hasTransfers = plan.hasTransfers || isPresent && isOwned != owned.Target[change]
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
			plan.isIncomplete = plan.isIncomplete || key.wait == nil || findBlocker(key) != nil
		}
	}
	return plan
}

// planSubtrees begins the waits of the batch's new keys. A final round does so only if it needs one of them.
func (loop *roundLoop) planSubtrees(ctx context.Context, batch *changelog.Batch, deferred changelog.Set, isFinal bool) (subtreePlan, error) {
	for change := range batch.Changes {
		if change.Kind == changelog.KindEndedEdge {
			loop.tracker.RecordSubtreeChange() // A key that has departed is on neither cell while its own chunk is in flight.
			break
		}
	}
	owned, err := loop.applier.FindOwnedKeys(ctx, batch.Snapshot, batch.Changes)
	if err == nil {
		err = loop.findFallenBackKeys(ctx, batch.Snapshot, owned.Fallbacks)
	}
	if err != nil {
		return subtreePlan{}, err
	}
	plan := loop.pending.plan(batch.Changes, owned, deferred, isFinal)
	if isFinal && !plan.isIncomplete {
		return plan, nil
	}
	if !isFinal { // A final round lists every pending subtree.
		removed, err := loop.listRemovedEdges(ctx, batch)
		if err != nil {
			return subtreePlan{}, err
		}
		plan.listed = append(plan.listed, removed...)
	}
	newKeys := slices.DeleteFunc(slices.Clone(plan.waiting), func(key *pendingKey) bool { return key.wait != nil })
	if err := loop.beginWaits(ctx); err != nil {
		return subtreePlan{}, err
	}
	if findBlocker(newKeys...) != nil {
		loop.edgeHolds.lastBlockedAt = time.Now()
	}
	return plan, nil
}

// listRemovedEdges returns the edges that the round removes from the target, in the tables of a subtree that awaits its second listing. Under a foreign
// key, the deletion of a parent logs no edge. But the target can have a child whose removal was not logged, and that listing would not reach it.
func (loop *roundLoop) listRemovedEdges(ctx context.Context, batch *changelog.Batch) (edges []changelog.Change, err error) {
	pendingTables := map[uint32]bool{}
	for change, key := range loop.pending {
		if key.isListed {
			pendingTables[change.TableOID] = true
		}
	}
	isComplete := batch.IsComplete() // Otherwise the spool can have pending keys that this run has not read.
	hasPendingSubtrees := !isComplete || len(pendingTables) > 0
	loop.applier.HasPendingSubtrees.Store(hasPendingSubtrees)
	if !hasPendingSubtrees {
		return nil, nil
	}
	isPending := func(table *transfer.Table) bool { return !isComplete || pendingTables[table.Source.OID] }
	changed, _ := loop.groupKeys(batch.Changes)
	for table, keys := range changed {
		if len(table.Source.Children) > 0 && (isPending(table) || slices.ContainsFunc(table.Ancestors, isPending)) {
			removed, err := loop.applier.ListRemovedEdges(ctx, batch.Snapshot, table, keys)
			if err != nil {
				return nil, err
			}
			edges = append(edges, removed...)
		}
	}
	return edges, nil
}

// findFallenBackKeys decides once, and together, for the new keys among fallbacks. A row that falls back later does so by another ended edge.
func (loop *roundLoop) findFallenBackKeys(ctx context.Context, snapshot *pg.Snapshot, fallbacks changelog.Set) error {
	newKeys := slices.DeleteFunc(slices.Collect(maps.Keys(fallbacks)), func(change changelog.Change) bool { return loop.pending[change] != nil })
	descendants, err := loop.listDescendants(ctx, snapshot, nil, newKeys)
	if err != nil {
		return err
	}
	rows, _ := loop.groupKeys(descendants)
	hasOwnedRow, err := transfer.HasOwnedRow(ctx, snapshot, rows)
	if err != nil {
		return err
	}
	for _, change := range newKeys {
		loop.pending[change] = &pendingKey{hasFallenBack: hasOwnedRow || len(descendants) >= maxExpandedChanges}
	}
	return nil
}

func (loop *roundLoop) beginWaits(ctx context.Context) error {
	values := map[uint32][]string{}
	for change, key := range loop.pending {
		if key.wait == nil {
			values[change.TableOID] = append(values[change.TableOID], change.Key.GetValues()[1])
		}
	}
	if len(values) == 0 {
		return nil
	}
	return loop.source.Snapshots.Use(ctx, func(conn *pgx.Conn) error {
		waits, err := fence.BeginEdgeWaits(ctx, conn, loop.Lease.Tenant, loop.source.Catalog.Schema, values)
		for change, key := range loop.pending {
			if key.wait == nil {
				key.wait, key.waitingSince = waits[change.TableOID], time.Now()
			}
		}
		return err
	})
}

// pollWaits must not run between a round's snapshot and its plan.
func (loop *roundLoop) pollWaits(ctx context.Context) error {
	waits := map[*fence.Wait]struct{}{}
	for _, key := range loop.pending {
		if key.wait != nil && len(key.wait.Remaining) > 0 {
			waits[key.wait] = struct{}{}
		}
	}
	if len(waits) == 0 {
		return nil
	}
	return loop.source.Snapshots.Use(ctx, func(conn *pgx.Conn) error {
		return fence.PollWaits(ctx, conn, loop.Lease.Tenant, slices.Collect(maps.Keys(waits))...)
	})
}

// getWaitReason says why a cutover could not finish the plan's waits within its pause, or returns nil.
func (plan subtreePlan) getWaitReason() *waitReason {
	if blocker := findBlocker(plan.waiting...); blocker != nil {
		return newWaitReason("the transactions that were open when rows changed tenant or parent: %s", fence.AddRemedy(blocker.Description))
	}
	return nil
}

// waitForBlockers runs inside the pause. It gives up after initialLockTimeout, since a blocker may itself be waiting for the freeze.
func (loop *roundLoop) waitForBlockers(ctx context.Context, plan subtreePlan) error {
	for deadline := time.Now().Add(initialLockTimeout); findBlocker(plan.waiting...) != nil; {
		if time.Now().After(deadline) {
			return fmt.Errorf("%w: a row changed tenant or parent while other transactions were open", errNotDrained)
		}
		if err := pg.Sleep(ctx, 2*time.Millisecond); err != nil {
			return err
		}
		if err := loop.pollWaits(ctx); err != nil {
			return err
		}
	}
	return nil
}
