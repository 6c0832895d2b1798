package heapscan

import (
	"context"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

const (
	// windowRangeCount exceeds the number of ranges whose concurrent copies interleave on the target.
	windowRangeCount = 16
	// prefetchedRangeCount is the number of concurrent reads on each cell.
	prefetchedRangeCount = 3
)

// Cursors has, for each cell and by file node, the page before which every row is equal on both cells or was reported.
type Cursors [cellCount]map[uint32]uint32

// Job is what a sweep needs from its replication.
type Job interface {
	// RunRead runs read, which is of the source or else of the target, when the throttle allows it.
	RunRead(ctx context.Context, isSource bool, read func() error) error
	// VisitSourcePages follows the read of each of the source's ranges, which is then cached. Calls are concurrent.
	VisitSourcePages(ctx context.Context, pages transfer.PageRange) error
	// UseSnapshots calls compare with the snapshots of a complete round that begins after the call.
	UseSnapshots(ctx context.Context, compare func(verify.Pair) error) error
	// RecordProgress receives the keys that were found to differ since its previous call.
	RecordProgress(ctx context.Context, progress SweepProgress, differing []changelog.Key) error
}

// SweepProgress is a point from which a sweep can resume.
type SweepProgress struct {
	Cursors Cursors
	// SweptFraction is that of the source's pages.
	SweptFraction float64
}

// Sweep compares the tenant's rows of one copied table, whose ancestors are verified.
type Sweep struct {
	Table Table
	// Pair has no snapshots.
	Pair verify.Pair
	Job  Job
	// Start is the latest recorded progress, or zero.
	Start SweepProgress
	// ReorderedRowCount is the size of the largest segment that a Loader has written.
	ReorderedRowCount int64
	// Spills, which may be nil, has the space for a window that exceeds the memory.
	Spills *spill.Store
}

// Run returns ErrUnreadable, before any progress, if ranges of the key must do the work.
func (sweep Sweep) Run(ctx context.Context) error {
	// A round that is older than a defect could otherwise write a stale row behind the reads.
	if err := sweep.Job.UseSnapshots(ctx, func(verify.Pair) error { return nil }); err != nil {
		return err
	}
	readers, err := sweep.newReaders(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	resolver := newResolver(sweep, readers)
	for _, reader := range readers {
		group.Go(func() error { return reader.readRanges(ctx) })
	}
	group.Go(func() error { return resolver.resolveSteps(ctx) })
	if window := sweep.newSortedWindow(readers, resolver); window != nil {
		group.Go(func() error { return window.matchRows(ctx) })
	} else {
		group.Go(func() error { return sweep.matchRows(ctx, readers, resolver) })
	}
	return group.Wait()
}

func (sweep Sweep) newReaders(ctx context.Context) (readers [cellCount]*hashReader, err error) {
	source, err := sweep.Table.readSample(ctx, sweep.Pair.Source.Pool, sweep.Table.Source)
	if err != nil {
		return readers, err
	}
	target, err := sweep.Table.readSample(ctx, sweep.Pair.Target.Pool, sweep.Table.Target)
	if err != nil {
		return readers, err
	}
	if isReordered := sweep.ReorderedRowCount > 1; !sweep.Table.IsSupported() || !sweep.Table.isSweepBetter(source, isReordered) || !sweep.Table.isSweepBetter(target, isReordered) {
		return readers, ErrUnreadable
	}
	return [cellCount]*hashReader{newHashReader(sweep, cellSource, sweep.Pair.Source, source), newHashReader(sweep, cellTarget, sweep.Pair.Target, target)}, nil
}

// matchRows reads from the cell that is behind, and passes what the window leaves to resolver.
func (sweep Sweep) matchRows(ctx context.Context, readers [cellCount]*hashReader, resolver *resolver) error {
	window := newWindow(max(windowRangeCount*sweep.Table.getRangeRowCount(), min(sweep.ReorderedRowCount, maxMemoryRowCount)))
	// Only rows from after rotatedAt are left once the next rotation has expired the older ones.
	rotatedAt := [cellCount]SweepProgress{readers[cellSource].getProgress(), readers[cellTarget].getProgress()}
	var rangeCounts [cellCount]int
	rotate := func(current cell, isLast bool) error {
		next := step{cell: current, rows: window.rotate(current), progress: rotatedAt[current], isLast: isLast}
		rotatedAt[current], rangeCounts[current] = readers[current].getProgress(), 0
		if window.countUnmatched(current) == 0 {
			next.progress = rotatedAt[current]
		}
		return resolver.addStep(ctx, next)
	}
	for !readers[cellSource].isExhausted() || !readers[cellTarget].isExhausted() {
		current := cellSource
		if readers[cellSource].isExhausted() || !readers[cellTarget].isExhausted() && window.countUnmatched(cellTarget) < window.countUnmatched(cellSource) {
			current = cellTarget
		}
		heapIndex, rows, err := readers[current].takeRows(ctx)
		if err != nil {
			return err
		}
		window.addRows(current, heapIndex, rows, readers[current.getOther()].isExhausted())
		rangeCounts[current]++
		for rotated := range cellCount {
			// Without the second condition, a long run of other tenants' pages would be read again after a restart.
			if window.isRotationDue(rotated) || rangeCounts[rotated] >= 2*windowRangeCount && window.countUnmatched(rotated) == 0 {
				if err := rotate(rotated, false); err != nil {
					return err
				}
			}
		}
	}
	for index, current := range []cell{cellSource, cellTarget, cellSource, cellTarget} {
		if err := rotate(current, index == 3); err != nil {
			return err
		}
	}
	return nil
}
