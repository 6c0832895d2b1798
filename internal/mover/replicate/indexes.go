package replicate

import (
	"context"
	"errors"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/indexbuild"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// errTargetServing ends a run, because its copy streams would starve an index build of its locks.
var errTargetServing = errors.New("the target now owns a tenant, which needs the deferred indexes")

// prepareIndexes defers the indexes of an empty target, or builds them if it has gained a tenant.
func (loop *roundLoop) prepareIndexes(ctx context.Context) (err error) {
	target := loop.target
	if loop.DefersIndexes {
		if err := indexbuild.Defer(ctx, target.Reads, loop.Lease, loop.tracker.ListUncopiedTables(indexbuild.MinChunkCount)); err != nil {
			return err
		}
	}
	loop.areIndexesDeferred, err = indexbuild.HasPlaceholders(ctx, target.Control)
	if err != nil || !loop.areIndexesDeferred {
		return err
	}
	failpoint.Reach("indexes/after-defer")
	if isServing, err := indexbuild.IsServing(ctx, target.Control); err != nil || !isServing {
		return err
	}
	return loop.buildIndexes(ctx)
}

// checkTargetIsIdle returns errTargetServing if a tenant needs the indexes that are deferred during the copy.
func (loop *roundLoop) checkTargetIsIdle(ctx context.Context) error {
	if !loop.areIndexesDeferred || loop.state.latest.chunkPhase == cellshiftv1.Phase_PHASE_READY {
		return nil
	}
	isServing, err := indexbuild.IsServing(ctx, loop.target.Control)
	if isServing {
		return errTargetServing
	}
	return err
}

// finishIndexes builds the target's deferred indexes once every chunk is verified. It runs
// between rounds, so no source snapshot is held meanwhile, and the changes are spooled.
func (loop *roundLoop) finishIndexes(ctx context.Context) error {
	loop.state.areIndexesBuilt, loop.areIndexesDeferred = true, false
	// Another move may have deferred indexes since this run started.
	if isDue, err := indexbuild.HasPlaceholders(ctx, loop.target.Control); err != nil || !isDue {
		return err
	}
	if err := loop.setPhase(ctx, cellshiftv1.Phase_PHASE_VERIFYING); err != nil {
		return err
	}
	loop.state.latest = nil
	return loop.buildIndexes(ctx)
}

func (loop *roundLoop) buildIndexes(ctx context.Context) error {
	loop.Status.SetWaitingFor("the target's deferred indexes to be built")
	loop.areIndexesDeferred = false
	return loop.runWithKeepalive(ctx, func() error { return indexbuild.Build(ctx, loop.target.Reads, loop.throttle) })
}
