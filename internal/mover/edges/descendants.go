package edges

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// maxExpandedChanges bounds the descendants that a round holds. The rest are spooled.
const maxExpandedChanges = 100_000

// ListDescendants returns the changes that parents expand to, other than those in known. With a nil snapshot it lists only the target.
func (tracker *Tracker) ListDescendants(ctx context.Context, snapshot *pg.Snapshot, known changelog.Set, parents []changelog.Change) (changelog.Set, error) {
	descendants, spool := changelog.Set{}, tracker.backlog.NewSpoolWriter()
	for len(parents) > 0 {
		failpoint.Reach("subtree/before-listing")
		var children []changelog.Change
		err := tracker.applier.ListChildren(ctx, snapshot, parents, func(change changelog.Change) error {
			switch {
			case known.Contains(change) || descendants.Contains(change):
			case len(descendants) >= maxExpandedChanges:
				return spool.Add(ctx, change)
			default:
				descendants.Add(change)
				if change.Kind != changelog.KindRow {
					children = append(children, change)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		parents = children
	}
	return descendants, spool.Flush(ctx)
}

// removedEdges has records of cellshift.removed_edge, and the target's rows below them. The next round applies those.
type removedEdges struct {
	ids  []int64
	rows changelog.Set
}

// ListRemovedEdges must follow the transfers of each round that is not final. copiedTables were copied before its snapshot,
// and isRoundComplete says that no change is left in the spool. It returns false if the records exceed one listing.
func (tracker *Tracker) ListRemovedEdges(ctx context.Context, copiedTables []*transfer.Table, isRoundComplete bool) (hasListedAll bool, err error) {
	applier, applied, limit := tracker.applier, cmp.Or(tracker.removed, &removedEdges{}), maxExpandedChanges
	// A chunk can commit a row below a parent that a round has removed since the chunk checked it.
	isCopied := len(copiedTables) == len(applier.Catalog.Owned)
	if !isCopied {
		limit = 0
	}
	ids, edges, err := applier.ReadRemovedEdges(ctx, applied.ids, copiedTables, limit)
	if err != nil {
		return false, err
	}
	rows, err := tracker.ListDescendants(ctx, nil, nil, slices.Collect(maps.Keys(edges)))
	maps.DeleteFunc(rows, func(change changelog.Change, _ struct{}) bool { return change.Kind != changelog.KindRow })
	tracker.removed, hasListedAll = &removedEdges{ids: ids, rows: rows}, len(ids) < maxExpandedChanges
	if err == nil && tracker.hasObsoleteClaims && isCopied && isRoundComplete && hasListedAll && len(rows) == 0 {
		tracker.hasObsoleteClaims, err = false, applier.DeleteParentKeys(ctx)
	}
	return hasListedAll, err
}
