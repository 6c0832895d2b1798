package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/pg"
)

// maxExpandedChanges bounds the descendants that a round holds. The rest are spooled.
const maxExpandedChanges = 100_000

// listDescendants returns the changes that parents expand to, other than those in known.
func (run *run) listDescendants(ctx context.Context, snapshot *pg.Snapshot, known changelog.Set, parents []changelog.Change) (changelog.Set, error) {
	descendants, spool := changelog.Set{}, run.backlog.NewSpoolWriter()
	for len(parents) > 0 {
		failpoint.Reach("subtree/before-listing")
		var children []changelog.Change
		err := run.applier.ListChildren(ctx, snapshot, parents, func(change changelog.Change) error {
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
