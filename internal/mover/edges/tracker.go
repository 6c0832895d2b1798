// Package edges finds the rows that a round must copy although the log does not name them, because the fence has attributed
// their write by an edge that has since ended. fence/sql/edges.sql defines the terms, and spec/links.pml models the rule.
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
	"github.com/cellshift/cellshift/internal/tenancy"
)

// Tracker has the pending keys and the removed edges of one run. Only ServeHolds may run concurrently with its other methods.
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
	holdCount     int
	holdRequests  chan fence.EdgeHold
}

// NewTracker takes the pool and the schema of the source.
func NewTracker(ctx context.Context, applier *transfer.Applier, backlog *changelog.Backlog, source *pg.Pool, schema *tenancy.Schema) (*Tracker, error) {
	return &Tracker{
		applier: applier, backlog: backlog, source: source, schema: schema,
		pending: pendingKeys{}, hasObsoleteClaims: true, holdRequests: make(chan fence.EdgeHold, 1),
	}, applier.RecordDetachedParents(ctx)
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
