package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/copier"
	"github.com/cellshift/cellshift/internal/mover/standby"
)

// prepareStandbys must follow every wait and write of the run's start, since its marker stands for them.
func (run *run) prepareStandbys() {
	if !run.CopiesFromStandbys || len(run.source.Standbys) == 0 {
		run.standbys = &standby.Source{}
		return
	}
	run.standbys = standby.NewSource(run.source.Standbys, run.reader.RequestMarker)
	run.applier.Standbys = run.standbys
}

func (run *run) newCopier() *copier.Copier {
	return &copier.Copier{Source: run.source, Target: run.target, Throttle: run.throttle, ChunkBytes: run.ChunkBytes, Pacing: &run.copyPacing, StreamPriority: &run.streamPriority}
}

func (run *run) copyChunks(ctx context.Context) error {
	defer sendSignal(run.wake)
	return run.newCopier().CopyChunks(ctx, run.tracker)
}
