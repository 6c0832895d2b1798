package heapscan

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// maxQueuedStepCount lets the reads go on while the resolver waits for a round.
	maxQueuedStepCount = 32
	// lookupRowCount is the number of rows in one comparison by key.
	lookupRowCount = 2000
	// snapshotLifetime bounds how long new comparisons start under one pair of snapshots.
	snapshotLifetime = time.Second
)

// step has unmatched rows of one cell, and that cell's progress once they are compared.
type step struct {
	cell     cell
	rows     []location
	progress SweepProgress
	isLast   bool
}

// resolver compares a sweep's unmatched rows by key, and records its progress.
type resolver struct {
	sweep    Sweep
	readers  [cellCount]*hashReader
	steps    chan step
	progress SweepProgress
}

func newResolver(sweep Sweep, readers [cellCount]*hashReader) *resolver {
	return &resolver{sweep: sweep, readers: readers, steps: make(chan step, maxQueuedStepCount), progress: sweep.Start}
}

func (resolver *resolver) addStep(ctx context.Context, next step) error {
	select {
	case resolver.steps <- next:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// resolveSteps takes snapshots also for steps without rows. Their round records a marker, by which a restored source cannot pass for the one that was read.
func (resolver *resolver) resolveSteps(ctx context.Context) error {
	var queue []step
	for isDone := false; !isDone; {
		for len(queue) == 0 || len(queue) < maxQueuedStepCount && len(resolver.steps) > 0 {
			next, err := receive(ctx, resolver.steps)
			if err != nil {
				return err
			}
			slices.SortFunc(next.rows, func(left, right location) int {
				return cmp.Or(cmp.Compare(left.heapIndex, right.heapIndex), cmp.Compare(left.Page, right.Page))
			})
			queue = append(queue, next)
		}
		var differing []changelog.Key
		err := resolver.sweep.Job.UseSnapshots(ctx, func(pair verify.Pair) error {
			for start := time.Now(); len(queue) > 0 && time.Since(start) < snapshotLifetime; {
				keys, err := resolver.compareRows(ctx, pair, &queue[0])
				if err != nil {
					return err
				}
				if differing = append(differing, keys...); len(queue[0].rows) == 0 {
					resolver.advanceProgress(queue[0])
					isDone, queue = queue[0].isLast, queue[1:]
				}
			}
			return nil
		})
		if err == nil {
			err = resolver.sweep.Job.RecordProgress(ctx, resolver.progress, differing)
		}
		if err != nil {
			return err
		}
		failpoint.Reach("sweep/after-record")
	}
	return nil
}

func (resolver *resolver) advanceProgress(resolved step) {
	resolver.progress.Cursors[resolved.cell] = resolved.progress.Cursors[resolved.cell]
	if resolved.cell == cellSource {
		resolver.progress.SweptFraction = resolved.progress.SweptFraction
	}
}

// compareRows takes the first rows off current. A row that is no longer at its position has changed since it was read, and so is left to a round.
func (resolver *resolver) compareRows(ctx context.Context, pair verify.Pair, current *step) (differing []changelog.Key, err error) {
	rows := current.rows[:min(len(current.rows), lookupRowCount)]
	if len(rows) == 0 {
		return nil, nil
	}
	if end := slices.IndexFunc(rows, func(row location) bool { return row.heapIndex != rows[0].heapIndex }); end > 0 {
		rows = rows[:end]
	}
	current.rows = current.rows[len(rows):]
	layout, view := resolver.readers[current.cell].layout, [cellCount]verify.View{pair.Source, pair.Target}[current.cell]
	keys, err := view.ListKeysAt(ctx, layout.side, layout.heaps[rows[0].heapIndex], sliceutil.Map(rows, func(row location) verify.Position { return row.Position }))
	if err != nil {
		return nil, err
	}
	return pair.ListDifferingKeys(ctx, resolver.sweep.Table.Table, keys)
}
