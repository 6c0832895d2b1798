package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/changelog"
)

// maxExpandedChanges bounds the descendants that a round holds. The rest are spooled.
const maxExpandedChanges = 100_000

// descendantListing collects the changes that a round's subtree changes stand for.
type descendantListing struct {
	*run
	batch       *changelog.Batch
	descendants changelog.Set
	spool       *changelog.SpoolWriter
}

// listDescendants returns the changes that plan expands to, other than those in the batch.
//
// An awaited writer can add an existing parent to an arrival's subtree. The writers of that parent's children can have begun after
// the wait did, and the fence attributes them to the previous tenant. So a parent that only the second listing finds is an arrival itself.
func (run *run) listDescendants(ctx context.Context, batch *changelog.Batch, plan subtreePlan) (changelog.Set, error) {
	listing := &descendantListing{run: run, batch: batch, descendants: changelog.Set{}, spool: run.backlog.NewSpoolWriter()}
	covered := run.subtrees.coveredParents
	// A parent that may have left the tenant needs another wait when it returns.
	for _, change := range plan.others {
		delete(covered, changelog.Change{Kind: changelog.KindDescendants, TableOID: change.TableOID, Key: change.Key})
	}
	err := listing.addSubtrees(ctx, plan.others, func(parent changelog.Change) error {
		delete(covered, parent)
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = listing.addSubtrees(ctx, plan.newArrivals, func(parent changelog.Change) error {
		if len(covered) < maxExpandedChanges {
			covered[parent] = plan.newWait
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	err = listing.addSubtrees(ctx, plan.passedArrivals, func(parent changelog.Change) error {
		if _, isCovered := covered[parent]; isCovered {
			return nil
		}
		// Any value but zero requests a wait, and this one differs from that of the parent's earlier arrivals.
		parent.Kind, parent.TransactionID = changelog.KindArrival, uint32(plan.passedWait)|1<<31 //nolint:gosec // The high bits are not needed.
		return listing.spool.Add(ctx, parent)
	})
	if err != nil {
		return nil, err
	}
	return listing.descendants, listing.spool.Flush(ctx)
}

// addSubtrees lists the descendants of parents. It calls visitParent for those that are parents themselves.
func (listing *descendantListing) addSubtrees(ctx context.Context, parents []changelog.Change, visitParent func(changelog.Change) error) error {
	expanded := changelog.Set{}
	for len(parents) > 0 {
		failpoint.Reach("subtree/before-listing")
		var children []changelog.Change
		err := listing.applier.ListChildren(ctx, listing.batch.Snapshot, parents, func(change changelog.Change) error {
			if _, isExpanded := expanded[change]; isExpanded {
				return nil
			}
			isParent := change.Kind != changelog.KindRow
			if isParent {
				if err := visitParent(change); err != nil {
					return err
				}
			}
			_, isLogged := listing.batch.Changes[change]
			_, isListed := listing.descendants[change]
			switch {
			case isLogged:
			case !isListed && len(listing.descendants) >= maxExpandedChanges:
				return listing.spool.Add(ctx, change)
			default:
				listing.descendants.Add(change)
				if isParent && expanded.Add(change) {
					children = append(children, change)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		parents = children
	}
	return nil
}
