package copier

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/data/tile"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// sparseTaskFactor is the ratio of the chunk size to the bytes below which a task is also charged as a read.
const sparseTaskFactor = 8

var copiedBytesCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "cellshift_mover_copied_bytes_total", Help: "Bytes of chunks written to targets.",
})

// Pacing is the state of a job's copy that outlives its runs. The zero value is valid.
type Pacing struct {
	timeout pacingTimeout
	// unpacedBytes counts the bytes that batches have copied at full speed, and for which no stream has waited yet.
	unpacedBytes  atomic.Int64
	interruptions tile.Interruptions
}

// Copier runs the copy of one run. It is safe for concurrent use.
type Copier struct {
	Source, Target *cells.Endpoint
	Throttle       *throttle.Throttle
	ChunkBytes     int64
	Pacing         *Pacing
	// StreamPriority is held while comparisons wait for streams under an open pair of snapshots. No copy starts meanwhile.
	StreamPriority *sync.Mutex
}

// NewTileLoader returns a loader whose batches are streams of the copy.
func (copier *Copier) NewTileLoader(applier *transfer.Applier, spills *spill.Store, logger *slog.Logger) *tile.Loader {
	return tile.NewLoader(tile.Options{
		Applier: applier, Spills: spills, Interruptions: &copier.Pacing.interruptions, Logger: logger,
		Streams: tile.Streams{Throttle: copier.Throttle, AcquireCopy: copier.acquireStream, RunPaced: copier.RunPaced},
	})
}

// CopyChunks returns when every chunk of tracker is copied.
func (copier *Copier) CopyChunks(ctx context.Context, tracker *chunk.Tracker) error {
	loaders, ctx := errgroup.WithContext(ctx)
	loaders.Go(func() error {
		streams, streamContext := copier.Throttle.NewCopyGroup(ctx)
		for {
			hasTask, err := tracker.WaitForCopy(streamContext)
			if err == nil && hasTask {
				err = copier.acquireStream(streamContext, streams)
			}
			if err != nil || !hasTask {
				return streams.Abort(err)
			}
			task, err := tracker.TakeCopyTask(streamContext)
			if err == nil && task != nil && task.NeedsStream() {
				streams.Go(func() error { return copier.runTask(streamContext, task) })
				continue
			}
			streams.Go(func() error { return err })
			if err == nil && task != nil {
				loaders.Go(func() error { return task.Copy(ctx, func(int) error { return nil }) })
			}
		}
	})
	return loaders.Wait()
}

// runTask also charges the time of a page range that has sent little, since the bytes do not account for its reads.
func (copier *Copier) runTask(ctx context.Context, task chunk.CopyTask) error {
	start, sentBytes := time.Now(), int64(0)
	var pacedDuration time.Duration
	err := copier.RunPaced(ctx, func(ctx context.Context, pace func(byteCount int) error) error {
		start = time.Now()
		return task.Copy(ctx, func(byteCount int) error {
			defer func(paceStart time.Time) { pacedDuration += time.Since(paceStart) }(time.Now())
			sentBytes += int64(byteCount)
			return pace(byteCount)
		})
	})
	if err != nil || !task.ReadsAllTenants() || sentBytes >= copier.ChunkBytes/sparseTaskFactor {
		return err
	}
	return copier.Throttle.PaceRead(ctx, start.Add(pacedDuration))
}

// acquireStream leaves each free stream to the holder of StreamPriority.
func (copier *Copier) acquireStream(ctx context.Context, streams *throttle.Group) error {
	if err := streams.Acquire(ctx); err != nil {
		return err
	}
	if copier.StreamPriority.TryLock() {
		copier.StreamPriority.Unlock()
		return nil
	}
	streams.Go(func() error { return nil })
	copier.StreamPriority.Lock()
	copier.StreamPriority.Unlock() //nolint:staticcheck // It only waits for the holder.
	return streams.Acquire(ctx)
}

// RunPaced runs write, the transaction of one batch, at the throttle's rate. The batch holds table locks on both
// cells, and the application queues behind a migration that waits for them. So once a
// session waits for a table lock, when DDL ends the run, or at the pacingTimeout, the batch finishes at full speed, and
// the streams wait for the deferred bytes after the commit. See journal/long-run.md.
func (copier *Copier) RunPaced(ctx context.Context, write func(ctx context.Context, pace func(byteCount int) error) error) error {
	if err := copier.waitForUnpacedBytes(ctx); err != nil {
		return err
	}
	copyContext, endCopy := outliveDDL(ctx)
	defer endCopy()
	paceContext, stopPacing := context.WithCancel(ctx)
	recordOutcome := copier.Pacing.timeout.startTimer(stopPacing)
	var lockWatcher sync.WaitGroup
	defer lockWatcher.Wait()
	defer stopPacing()
	lockWatcher.Go(func() {
		for pg.Sleep(paceContext, cells.LockCheckInterval) == nil {
			if copier.Source.HasTableLockWaiter(ctx) || copier.Target.HasTableLockWaiter(ctx) {
				stopPacing()
			}
		}
	})
	// A chunk that cannot be divided has any size, and must not escape the limit.
	deferredBytes, maxDeferredBytes := 0, 2*int(copier.ChunkBytes)
	err := write(copyContext, func(byteCount int) error {
		copiedBytesCounter.Add(float64(byteCount))
		if deferredBytes >= maxDeferredBytes {
			return copier.Throttle.Pace(copyContext, byteCount)
		}
		if err := copier.Throttle.Pace(paceContext, byteCount); err != nil {
			deferredBytes += byteCount
		}
		return context.Cause(copyContext)
	})
	stopPacing()
	recordOutcome(err)
	if err != nil {
		return err
	}
	copier.Pacing.unpacedBytes.Add(int64(deferredBytes))
	return copier.waitForUnpacedBytes(ctx)
}

// waitForUnpacedBytes waits in small steps, so that the next run has only the rest if this one ends.
func (copier *Copier) waitForUnpacedBytes(ctx context.Context) error {
	const stepBytes = 16 << 10
	for copier.Pacing.unpacedBytes.Load() > 0 {
		copier.Pacing.unpacedBytes.Add(-stepBytes)
		if err := copier.Throttle.Pace(ctx, stepBytes); err != nil {
			return err
		}
	}
	return nil
}
