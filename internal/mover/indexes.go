package mover

import (
	"context"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/indexbuild"
)

// indexState belongs to the round loop.
type indexState struct {
	// areDeferred is true if the target had placeholders when the session started.
	// areBuilt is true once it had none after every chunk was verified.
	areDeferred, areBuilt bool
}

func (session *session) deferIndexes(ctx context.Context) (err error) {
	target := session.target
	if session.mover.config.DefersIndexes {
		if err := indexbuild.Defer(ctx, target.reads, session.lease, session.tracker.ListUncopiedTables(indexbuild.MinChunkCount)); err != nil {
			return err
		}
	}
	if session.indexes.areDeferred, err = indexbuild.HasPlaceholders(ctx, target.control); session.indexes.areDeferred {
		failpoint.Reach("indexes/after-defer")
	}
	return err
}

// buildIndexes builds the target's deferred indexes before the move is ready, or as soon as
// the target owns a tenant. It runs between rounds, so no source snapshot is held meanwhile,
// and the changes are spooled. The result is true if the last round is now outdated.
func (session *session) buildIndexes(ctx context.Context, phase cellshiftv1.Phase) (isOutdated bool, err error) {
	target, isVerified := session.target, phase == cellshiftv1.Phase_PHASE_READY
	var isDue bool
	switch {
	case isVerified && !session.indexes.areBuilt:
		isDue, err = indexbuild.HasPlaceholders(ctx, target.control)
		session.indexes = indexState{areBuilt: true}
	case session.indexes.areDeferred:
		isDue, err = indexbuild.IsServing(ctx, target.control)
	}
	if err != nil || !isDue {
		return false, err
	}
	if err := session.setPhase(ctx, min(phase, cellshiftv1.Phase_PHASE_VERIFYING)); err != nil {
		return false, err
	}
	session.status.setWaitingFor("the target's deferred indexes to be built")
	session.indexes.areDeferred = false
	return true, indexbuild.Build(ctx, target.reads, session.throttle)
}
