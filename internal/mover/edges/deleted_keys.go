package edges

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// reinsertionTimeout is how long a cutover waits for the reinsertion of a deleted parent whose children remain.
	reinsertionTimeout = 5 * time.Second
	// maxReinsertionDelay is how long such parents may delay a cutover. They can do so again after the searches have found none for as long.
	maxReinsertionDelay = 15 * time.Second
)

// deletedKeys has the parent keys that the tenant has recently deleted or changed. Without a foreign key their children
// remain and have no tenant, so a cutover before the key's reinsertion would leave them on the source.
type deletedKeys struct {
	// seenAt is when a round first had the latest deletion of each key, which has no TransactionID.
	seenAt map[changelog.Change]time.Time
	// delayedSince is zero until children have delayed the cutover.
	delayedSince time.Time
	// lastFoundAt is when a search last found children.
	lastFoundAt time.Time
}

// recordRound must precede pending.plan.
func (deleted *deletedKeys) recordRound(changes changelog.Set, owned transfer.OwnedKeys, pending pendingKeys, now time.Time) {
	maps.DeleteFunc(deleted.seenAt, func(_ changelog.Change, seenAt time.Time) bool { return now.Sub(seenAt) >= reinsertionTimeout })
	for change := range changes {
		// A pending key recurs in each round.
		if _, isPresent := owned.Source[change]; isPresent || change.Kind != changelog.KindEndedEdge || pending[change] != nil {
			continue
		}
		key := changelog.Change{Kind: change.Kind, TableOID: change.TableOID, Key: change.Key}
		// The target lacks a known key if one round has both its reinsertion and its next deletion.
		if _, isKnown := deleted.seenAt[key]; isKnown || owned.Target[change] {
			deleted.seenAt[key] = now
		}
	}
}

// recordSearch reports whether the search's result delays the cutover.
func (deleted *deletedKeys) recordSearch(hasChildren bool, now time.Time) bool {
	if !hasChildren {
		clear(deleted.seenAt)
		return false
	}
	// An empty result does not end the delay: the attempt that follows it can find the children of the next parent.
	if now.Sub(deleted.lastFoundAt) >= maxReinsertionDelay {
		deleted.delayedSince = time.Time{}
	}
	deleted.lastFoundAt = now
	return deleted.delayedSince.IsZero() || now.Sub(deleted.delayedSince) < maxReinsertionDelay
}

// RecordReinsertionDelay starts maxReinsertionDelay, unless it has started. A result of FindAwaitingChildren does not, since something else can block the cutover.
func (tracker *Tracker) RecordReinsertionDelay(now time.Time) {
	if tracker.deleted.delayedSince.IsZero() {
		tracker.deleted.delayedSince = now
	}
}

// FindAwaitingChildren returns the name of a table whose rows await a parent's reinsertion under snapshot, or "". It must follow that round's PlanRound.
func (tracker *Tracker) FindAwaitingChildren(ctx context.Context, snapshot *pg.Snapshot) (tableName string, err error) {
	tableName, err = tracker.applier.FindOrphanedChildren(ctx, snapshot, slices.Collect(maps.Keys(tracker.deleted.seenAt)))
	if err != nil || !tracker.deleted.recordSearch(tableName != "", time.Now()) {
		return "", err
	}
	return tableName, nil
}
