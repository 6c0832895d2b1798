package replicate

import (
	"context"
	"sync"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/standby"
	"github.com/cellshift/cellshift/internal/mover/throttle"
	"github.com/cellshift/cellshift/internal/pg"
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

func (run *run) copyChunks(ctx context.Context) error {
	defer sendSignal(run.wake)
	streams, ctx := run.throttle.NewCopyGroup(ctx)
	for {
		hasChunk, err := run.tracker.WaitForCopy(ctx)
		if err == nil && hasChunk {
			err = run.acquireCopyStream(ctx, streams)
		}
		if err != nil || !hasChunk {
			return streams.Abort(err)
		}
		batch := run.tracker.TakeCopyBatch()
		streams.Go(func() error { return run.copyBatch(ctx, batch) })
	}
}

// acquireCopyStream leaves each free stream to the comparisons, for at most pairLifetime at a time.
func (run *run) acquireCopyStream(ctx context.Context, streams *throttle.Group) error {
	if err := streams.Acquire(ctx); err != nil {
		return err
	}
	if run.streamPriority.TryLock() {
		run.streamPriority.Unlock()
		return nil
	}
	streams.Go(func() error { return nil })
	run.streamPriority.Lock()
	run.streamPriority.Unlock() //nolint:staticcheck // It only waits for the holder.
	return streams.Acquire(ctx)
}

// copyBatch copies one batch at the throttle's rate. The batch holds table locks on both
// cells, and the application queues behind a migration that waits for them. So once a
// session waits for a table lock, or at the pacingTimeout, the batch finishes at full speed, and its stream waits
// for the deferred bytes after the commit. See journal/long-run.md.
func (run *run) copyBatch(ctx context.Context, batch chunk.Batch) error {
	paceContext, stopPacing := context.WithCancel(ctx)
	recordOutcome := run.pacingTimeout.startTimer(stopPacing)
	var lockWatcher sync.WaitGroup
	defer lockWatcher.Wait()
	defer stopPacing()
	lockWatcher.Go(func() {
		for pg.Sleep(paceContext, cells.LockCheckInterval) == nil {
			if run.source.HasTableLockWaiter(ctx) || run.target.HasTableLockWaiter(ctx) {
				stopPacing()
			}
		}
	})
	// A chunk that cannot be divided has any size, and must not escape the limit.
	deferredBytes, maxDeferredBytes := 0, 2*int(run.ChunkBytes)
	err := run.tracker.Copy(ctx, batch, func(byteCount int) error {
		copiedBytesCounter.Add(float64(byteCount))
		if deferredBytes >= maxDeferredBytes {
			return run.throttle.Pace(ctx, byteCount)
		}
		if err := run.throttle.Pace(paceContext, byteCount); err != nil {
			deferredBytes += byteCount
		}
		return context.Cause(ctx)
	})
	stopPacing()
	recordOutcome(err)
	if err != nil {
		return err
	}
	return run.throttle.Pace(ctx, deferredBytes)
}
