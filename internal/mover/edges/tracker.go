// Package edges finds the rows that a round must copy although the log does not name them, because the fence has attributed
// their write by an edge that has since ended. fence/sql/edges.sql defines the terms, and spec/links.pml models the rule.
package edges

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Tracker has the pending keys and the removed edges of one run. Only ServeLocks may run concurrently with its other methods.
type Tracker struct {
	applier *transfer.Applier
	backlog *changelog.Backlog
	source  *pg.Pool
	schema  *tenancy.Schema

	pending pendingKeys
	// removed is nil until ListRemovedEdges has run after the start, or after a final round.
	removed *removedEdges
	// hasObsoleteClaims is true if cellshift.detached_parent can have keys that have left the tenant.
	hasObsoleteClaims bool

	// lastBlockedAt is when a new pending key last blocked the cutover.
	lastBlockedAt time.Time
	lockCount     int
	lockRequests  chan fence.ReparentingLock
}

// NewTracker takes the pool and the schema of the source. No transfer may be in progress.
func NewTracker(ctx context.Context, applier *transfer.Applier, backlog *changelog.Backlog, source *pg.Pool, schema *tenancy.Schema) (*Tracker, error) {
	if err := applier.RecordDetachedParents(ctx); err != nil {
		return nil, err
	}
	// During the copy no round can release a key for which another move waits, because a chunk can still commit its children.
	return &Tracker{
		applier: applier, backlog: backlog, source: source, schema: schema,
		pending: pendingKeys{}, hasObsoleteClaims: true, lockRequests: make(chan fence.ReparentingLock, 1),
	}, applier.DeleteChildlessParentKeys(ctx)
}

// BeginRound must precede the snapshot of a round that is not final. copiedTables is as for ListRemovedEdges.
func (tracker *Tracker) BeginRound(ctx context.Context, copiedTables []*transfer.Table) error {
	if tracker.removed == nil {
		if _, err := tracker.ListRemovedEdges(ctx, copiedTables, false); err != nil {
			return err
		}
	}
	return tracker.pollWaits(ctx)
}

// pollWaits must not run between a round's snapshot and its plan.
func (tracker *Tracker) pollWaits(ctx context.Context) error {
	waits := map[*fence.Wait]struct{}{}
	for _, key := range tracker.pending {
		if key.wait != nil && len(key.wait.Remaining) > 0 {
			waits[key.wait] = struct{}{}
		}
	}
	if len(waits) == 0 {
		return nil
	}
	return tracker.source.Use(ctx, func(conn *pgx.Conn) error {
		return fence.PollWaits(ctx, conn, tracker.applier.Lease.Tenant, slices.Collect(maps.Keys(waits))...)
	})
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
