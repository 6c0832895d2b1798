package mover

import (
	"context"
	"errors"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/indexbuild"
)

// errTargetServing ends a session, because its copy streams would starve an index build of its locks.
var errTargetServing = errors.New("the target now owns a tenant, which needs the deferred indexes")

// indexState belongs to the round loop.
type indexState struct {
	// areDeferred is true if the target had placeholders when the session started.
	// areBuilt is true if it had none after every chunk was verified.
	areDeferred, areBuilt bool
}

// prepareIndexes defers the indexes of an empty target, or builds them if it has gained a tenant.
func (session *session) prepareIndexes(ctx context.Context) (err error) {
	target := session.target
	if session.mover.config.DefersIndexes {
		if err := indexbuild.Defer(ctx, target.reads, session.lease, session.tracker.ListUncopiedTables(indexbuild.MinChunkCount)); err != nil {
			return err
		}
	}
	if session.indexes.areDeferred, err = indexbuild.HasPlaceholders(ctx, target.control); err != nil || !session.indexes.areDeferred {
		return err
	}
	failpoint.Reach("indexes/after-defer")
	if isServing, err := indexbuild.IsServing(ctx, target.control); err != nil || !isServing {
		return err
	}
	return session.buildIndexes(ctx)
}

// advanceIndexes builds the target's deferred indexes once every chunk is verified. It runs
// between rounds, so no source snapshot is held meanwhile, and the changes are spooled.
// The result is true if the last round is now outdated.
func (session *session) advanceIndexes(ctx context.Context, phase cellshiftv1.Phase) (isOutdated bool, err error) {
	if phase == cellshiftv1.Phase_PHASE_READY && !session.indexes.areBuilt {
		// Another move may have deferred indexes since this session started.
		session.indexes = indexState{areBuilt: true}
		if isDue, err := indexbuild.HasPlaceholders(ctx, session.target.control); err != nil || !isDue {
			return false, err
		}
		if err := session.setPhase(ctx, cellshiftv1.Phase_PHASE_VERIFYING); err != nil {
			return false, err
		}
		return true, session.buildIndexes(ctx)
	}
	if !session.indexes.areDeferred {
		return false, nil
	}
	isServing, err := indexbuild.IsServing(ctx, session.target.control)
	if isServing {
		err = errTargetServing
	}
	return false, err
}

func (session *session) buildIndexes(ctx context.Context) error {
	session.status.setWaitingFor("the target's deferred indexes to be built")
	session.indexes.areDeferred = false
	return indexbuild.Build(ctx, session.target.reads, session.throttle)
}
