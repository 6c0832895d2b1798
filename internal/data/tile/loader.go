package tile

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/heapscan"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

// capacityFactor is the ratio of a spill's capacity to its expected size.
const capacityFactor = 2

// Interruptions counts the consecutive segments of each table that have not ended. It outlives the runs of a job, and is safe for concurrent use.
type Interruptions struct {
	mutex  sync.Mutex
	counts map[string]int
}

// addCount returns the table's count after adding delta.
func (interruptions *Interruptions) addCount(tableName string, delta int) int {
	interruptions.mutex.Lock()
	defer interruptions.mutex.Unlock()
	if interruptions.counts == nil {
		interruptions.counts = map[string]int{}
	}
	interruptions.counts[tableName] = max(0, interruptions.counts[tableName]+delta)
	return interruptions.counts[tableName]
}

// Streams runs a loader's work under a move's throttle.
type Streams struct {
	Throttle *throttle.Throttle
	// AcquireCopy acquires a stream of a group of Throttle.NewCopyGroup.
	AcquireCopy func(context.Context, *throttle.Group) error
	// RunPaced runs one transaction of such a stream, which calls pace before each write.
	RunPaced func(ctx context.Context, write func(ctx context.Context, pace func(byteCount int) error) error) error
}

// Options configures NewLoader.
type Options struct {
	Applier       *transfer.Applier
	Spills        *spill.Store
	Streams       Streams
	Interruptions *Interruptions
	Logger        *slog.Logger
}

// Loader is the heapscan.Loader of one run of a job.
type Loader struct {
	Options
	// turn admits one segment at a time, because its tiles are sized for all of the target's cache.
	turn *semaphore.Weighted
	// tables maps a *transfer.Table to its *plannedTable.
	tables sync.Map
}

// plannedTable has a nil plan if its rows go straight to the target.
type plannedTable struct {
	plan       *Plan
	chunkBytes int64
}

// NewLoader returns a loader that plans each table when it is first asked about it.
func NewLoader(options Options) *Loader {
	return &Loader{Options: options, turn: semaphore.NewWeighted(1)}
}

// ReordersTable implements heapscan.Loader.
func (loader *Loader) ReordersTable(ctx context.Context, table heapscan.Table) (bool, error) {
	plan, err := loader.getPlan(ctx, table)
	return plan != nil, err
}

func (loader *Loader) getPlan(ctx context.Context, table heapscan.Table) (*Plan, error) {
	if known, isKnown := loader.tables.Load(table.Table); isKnown {
		return known.(*plannedTable).plan, nil
	}
	plan, err := PlanTable(ctx, Request{
		Source: loader.Applier.Source, Target: loader.Applier.Target, Table: table.Table, RowCount: table.RowCount, MaxSpillBytes: loader.Spills.GetCapacityBytes(),
	})
	if err != nil {
		return nil, err
	}
	if plan != nil {
		loader.Logger.Info("the table will be loaded in tiles", "table", table.GetName(), "random_indexes", plan.RandomIndexes, "segments", plan.SegmentCount,
			"tiles_per_segment", plan.TileCount, "spill_bytes", plan.SpillBytes, "page_accesses_per_row", plan.TiledCost, "direct_page_accesses_per_row", plan.DirectCost)
	}
	loader.tables.Store(table.Table, &plannedTable{plan: plan, chunkBytes: table.ChunkBytes})
	return plan, nil
}

// GetSegmentPageCount implements heapscan.Loader. From the second interruption on, each one halves the
// segment, so that a job which restarts more often than it can extract a segment still makes progress.
func (loader *Loader) GetSegmentPageCount(ctx context.Context, table heapscan.Table, remaining transfer.PageRange) (int64, error) {
	plan, err := loader.getPlan(ctx, table)
	if plan == nil {
		return 0, err
	}
	pageCount := int64(remaining.Heap.PageCount) / int64(plan.SegmentCount) >> max(0, loader.Interruptions.addCount(table.GetName(), 0)-1)
	// A short last segment would load every slice for few rows.
	if float64(remaining.GetPageCount()) <= float64(pageCount)/segmentFill {
		return remaining.GetPageCount(), nil
	}
	return pageCount, nil
}

// LoadSegment implements heapscan.Loader. A segment that exceeds the available space is loaded in several passes.
func (loader *Loader) LoadSegment(ctx context.Context, segment *heapscan.Segment, countBytes func(byteCount int) error) (volume transfer.Volume, err error) {
	if err := loader.turn.Acquire(ctx, 1); err != nil {
		return volume, context.Cause(ctx)
	}
	defer loader.turn.Release(1)
	table, _ := loader.tables.Load(segment.Table)
	load := &segmentLoad{Options: loader.Options, plannedTable: *table.(*plannedTable), segment: segment, countBytes: countBytes}
	loader.Interruptions.addCount(segment.Table.GetName(), 1)
	for remaining := segment.Ranges; len(remaining) > 0; {
		if remaining, err = load.runPass(ctx, remaining); err != nil {
			return volume, fmt.Errorf("load tiles: %w", err)
		}
	}
	loader.Interruptions.addCount(segment.Table.GetName(), -2)
	return load.volume, nil
}
