package chunk

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

const (
	// streamsPerTable limits the contention on one table's indexes while other tables have work.
	streamsPerTable = 3
	// A table is analyzed whenever its copied chunks have grown by analysisGrowthFactor, and after the last one.
	analysisGrowthFactor = 4
)

// flushStatisticsSQL commits with the rows. An idle session would report them up to 10 s later, and so after the target's vacuum.
const flushStatisticsSQL = "SELECT pg_stat_force_next_flush();"

// CopyTask is a batch of chunks, or a segment of a scanned table.
type CopyTask interface {
	// Copy calls pace before each write. After an error the tracker must be discarded.
	Copy(ctx context.Context, pace func(byteCount int) error) error
	// NeedsStream is false if the task takes streams of its own, and paces those. pace must not block then.
	NeedsStream() bool
	// ReadsAllTenants is true if the task's reads do not depend on how many of the rows are the tenant's.
	ReadsAllTenants() bool
}

// ListUncopiedTables returns the target tables that have at least minChunkCount chunks, all of them pending.
func (tracker *Tracker) ListUncopiedTables(minChunkCount int) (tables []*tenancy.Table) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, state := range tracker.tables {
		if len(state.chunks) >= minChunkCount && state.counts[statePending] == len(state.chunks) && state.volume.RowCount == 0 {
			tables = append(tables, state.table.Target.Table)
		}
	}
	return tables
}

// WaitForCopy blocks until TakeCopyTask has a chunk, or returns false when none is left.
func (tracker *Tracker) WaitForCopy(ctx context.Context) (hasChunk bool, err error) {
	err = tracker.waitUntil(ctx, func() bool {
		hasChunk = tracker.selectCopy() != nil
		return hasChunk || tracker.isCopied()
	})
	return hasChunk, err
}

// TakeCopyTask marks the next chunks or pages as in flight, and can return nil. It must follow WaitForCopy, in the same goroutine.
func (tracker *Tracker) TakeCopyTask(ctx context.Context) (CopyTask, error) {
	tracker.mutex.Lock()
	first := tracker.selectCopy()
	scan := first.scan
	tracker.mutex.Unlock()
	if scan != nil {
		segment, err := scan.OpenSegment(ctx)
		return segmentCopy{tracker, first, segment}, err
	}
	batch := tracker.takeBatch(stateCopying, func() *Chunk {
		state := tracker.selectCopy()
		if state == nil || state.scan != nil {
			return nil
		}
		return state.chunks[slices.IndexFunc(state.chunks, func(chunk *Chunk) bool { return chunk.state == statePending })]
	})
	if batch == nil {
		return nil, nil
	}
	return batchCopy{tracker, batch}, nil
}

// countCopies returns the number of chunks or page ranges that can start, and of those in flight.
func (state *tableState) countCopies() (availableCount, openCount int) {
	if state.scan == nil {
		return state.counts[statePending], state.counts[stateCopying]
	}
	status := state.scan.GetStatus()
	return status.AvailableCount, status.OpenCount
}

// selectCopy prefers a table that would otherwise finish last, alone.
func (tracker *Tracker) selectCopy() (selected *tableState) {
	maxAvailableCount := 0
	for _, state := range tracker.tables {
		availableCount, openCount := state.countCopies()
		if availableCount == 0 || slices.ContainsFunc(state.prerequisites, func(parent *tableState) bool { return !parent.isCopied }) {
			continue
		}
		// Concurrent chunks interleave in the target's heap. See journal/statistics.md.
		if openCount > 0 && state.table.Source.DependsOnRowOrder {
			continue
		}
		if openCount < streamsPerTable {
			return state
		}
		if availableCount > maxAvailableCount {
			selected, maxAvailableCount = state, availableCount
		}
	}
	return selected
}

// batchCopy copies a batch, or splits a chunk that is too large.
type batchCopy struct {
	tracker *Tracker
	batch   Batch
}

func (batchCopy) NeedsStream() bool { return true }

func (batchCopy) ReadsAllTenants() bool { return false }

func (task batchCopy) Copy(ctx context.Context, pace func(byteCount int) error) error {
	tracker, batch := task.tracker, task.batch
	for range batch {
		failpoint.Reach("copy/before-chunk")
	}
	if failpoint.IsEnabled(failpoint.Name("copy/panic/" + tracker.applier.Lease.Tenant)) {
		panic("failpoint")
	}
	volumes := make([]transfer.Volume, len(batch))
	// The cancellation keeps a standby's reader from repeating the chunk on the primary.
	copyContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	guard := tracker.newSizeGuard(batch[0])
	guardedPace := func(byteCount int) error {
		if len(batch) == 1 && guard.addSentBytes(ctx, byteCount) != nil {
			cancel(errChunkTooLarge)
			return errChunkTooLarge
		}
		return pace(byteCount)
	}
	err := tracker.applier.CopyRanges(copyContext, batch.GetRanges(), tracker.countSentBytes(batch, guardedPace), func(first int, copied []transfer.Volume) string {
		copy(volumes[first:], copied)
		return flushStatisticsSQL + batch[first:first+len(copied)].getCopiedSQL(copied)
	})
	if guard.parts != nil {
		return tracker.splitChunk(ctx, batch[0], guard.parts)
	}
	if err != nil {
		return fmt.Errorf("copy %s: %w", batch, err)
	}
	for index, chunk := range batch {
		failpoint.Reach("copy/after-chunk")
		if err := tracker.markCopied(ctx, chunk, volumes[index]); err != nil {
			return err
		}
	}
	return nil
}

// getCopiedSQL returns the statements that commit with the batch's rows.
func (batch Batch) getCopiedSQL(volumes []transfer.Volume) string {
	var rowCounts, byteCounts []string
	for _, volume := range volumes {
		rowCounts, byteCounts = append(rowCounts, strconv.FormatInt(volume.RowCount, 10)), append(byteCounts, strconv.FormatInt(volume.ByteCount, 10))
	}
	return batch.getUpdateSQL(fmt.Sprintf("copied = true, row_count = %s, byte_count = %s", batch.getValueSQL(rowCounts, "bigint"), batch.getValueSQL(byteCounts, "bigint"))) + batch[0].getDefectSQL()
}

// getDefectSQL returns a statement that loses the chunk's last row if a test has enabled that, and otherwise "".
func (chunk *Chunk) getDefectSQL() string {
	if chunk.Range.IsFirst() && chunk.Range.Upper == nil || !failpoint.IsEnabled("sabotage/drop-last-row") {
		return ""
	}
	target := chunk.Table.Target
	return fmt.Sprintf("; DELETE FROM %s WHERE ctid = (SELECT %s.ctid %s ORDER BY %s DESC LIMIT 1)",
		target.GetRelation(), transfer.Alias, target.GetRangeSQL(chunk.Range), transfer.JoinColumns(target.Key, tenancy.Column.Quote))
}

func (tracker *Tracker) markCopied(ctx context.Context, chunk *Chunk, volume transfer.Volume) error {
	state, isLast, isAnalysisDue := chunk.owner, false, false
	tracker.updateState(func() {
		chunk.setState(stateCopied)
		chunk.copiedAt = tracker.clock
		state.volume.RowCount += volume.RowCount
		state.volume.ByteCount += volume.ByteCount
		copiedCount := state.getCopiedChunkCount()
		isLast = copiedCount == len(state.chunks)
		// An analysis shortly before the last one would gain little.
		isAnalysisDue = isLast && tracker.needsStatistics(state) || copiedCount >= analysisGrowthFactor*max(1, state.analyzedChunkCount) && 2*copiedCount <= len(state.chunks)
		if isAnalysisDue {
			state.analyzedChunkCount = copiedCount
		}
	})
	return tracker.finishCopy(ctx, state, isLast, isAnalysisDue)
}

// finishCopy follows the copy of a part of the table.
func (tracker *Tracker) finishCopy(ctx context.Context, state *tableState, isLast, isAnalysisDue bool) error {
	if isAnalysisDue {
		failpoint.Reach("copy/before-analysis")
		if err := tracker.analyzeTable(ctx, state.table.Target); err != nil {
			return fmt.Errorf("analyze %s: %w", state.name, err)
		}
	}
	tracker.updateState(func() {
		state.isAnalyzed = state.isAnalyzed || isAnalysisDue
		if isLast {
			state.isCopied, state.copiedAt = true, tracker.clock
		}
	})
	return nil
}

// ClassifyKeys divides a round's changed keys. Keys of copied chunks are applicable. Keys
// of a chunk in flight are deferred, because its snapshot may predate them. The others are
// dropped: their chunk's snapshot will follow the round's, which must be open already.
func (tracker *Tracker) ClassifyKeys(ctx context.Context, table *transfer.Table, keys []changelog.Key) (applicable, deferred []changelog.Key, err error) {
	state := tracker.byTable[table]
	tracker.mutex.Lock()
	runs, scan := state.getRuns(), state.scan
	tracker.mutex.Unlock()
	if scan != nil {
		return scan.ClassifyKeys(ctx, keys)
	}
	byState := map[chunkState][]changelog.Key{}
	if len(runs) == 1 {
		byState[runs[0].state] = keys
		return byState[stateCopied], byState[stateCopying], nil
	}
	var groups [][]changelog.Key
	err = tracker.applier.Source.Use(ctx, func(conn *pgx.Conn) (err error) {
		groups, err = table.Source.GroupKeys(ctx, conn, keys, sliceutil.Map(runs, func(run chunkRun) transfer.Range { return run.keyRange }))
		return err
	})
	for index, group := range groups {
		byState[runs[index].state] = append(byState[runs[index].state], group...)
	}
	return byState[stateCopied], byState[stateCopying], err
}

// chunkRun is a maximal sequence of chunks of one partition group that are pending, in flight, or copied.
type chunkRun struct {
	state    chunkState
	keyRange transfer.Range
}

func (state *tableState) getRuns() []chunkRun {
	if state.isCopied {
		return []chunkRun{{state: stateCopied}}
	}
	var runs []chunkRun
	for _, chunk := range state.chunks {
		runState := min(chunk.state, stateCopied) // A verified chunk needs its changes too.
		if last := len(runs) - 1; last >= 0 && runs[last].state == runState && runs[last].keyRange.Partition == chunk.Range.Partition {
			runs[last].keyRange.Upper = chunk.Range.Upper
		} else {
			runs = append(runs, chunkRun{state: runState, keyRange: chunk.Range})
		}
	}
	return runs
}
