package chunk

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/sliceutil"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// streamsPerTable limits the contention on one table's indexes while other tables have work.
	streamsPerTable = 3
	// A table is analyzed whenever its copied chunks have grown by analysisGrowthFactor, and after the last one.
	analysisGrowthFactor = 4
)

// ListUncopiedTables returns the target tables that have at least minChunkCount chunks, all of them pending.
func (tracker *Tracker) ListUncopiedTables(minChunkCount int) (tables []*tenancy.Table) {
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	for _, state := range tracker.tables {
		if len(state.chunks) >= minChunkCount && state.counts[statePending] == len(state.chunks) {
			tables = append(tables, state.table.Target.Table)
		}
	}
	return tables
}

// WaitForCopy blocks until TakeCopyBatch has a chunk, or returns false when none is left.
func (tracker *Tracker) WaitForCopy(ctx context.Context) (hasChunk bool, err error) {
	err = tracker.waitUntil(ctx, func() bool {
		hasChunk = tracker.selectCopy() != nil
		return hasChunk || tracker.isCopied()
	})
	return hasChunk, err
}

// TakeCopyBatch marks the next chunks as in flight. It must follow WaitForCopy, in the same goroutine.
func (tracker *Tracker) TakeCopyBatch() Batch {
	return tracker.takeBatch(stateCopying, func() *Chunk {
		state := tracker.selectCopy()
		if state == nil {
			return nil
		}
		return state.chunks[slices.IndexFunc(state.chunks, func(chunk *Chunk) bool { return chunk.state == statePending })]
	})
}

// selectCopy prefers a table that would otherwise finish last, alone.
func (tracker *Tracker) selectCopy() *tableState {
	var selected *tableState
	for _, state := range tracker.tables {
		if state.counts[statePending] == 0 || slices.ContainsFunc(state.prerequisites, func(parent *tableState) bool { return !parent.isCopied }) {
			continue
		}
		if state.counts[stateCopying] < streamsPerTable {
			return state
		}
		if selected == nil || state.counts[statePending] > selected.counts[statePending] {
			selected = state
		}
	}
	return selected
}

// Copy copies a batch of TakeCopyBatch, or splits a chunk that is too large. After an error the tracker must be discarded.
func (tracker *Tracker) Copy(ctx context.Context, batch Batch, pace func(byteCount int) error) error {
	for range batch {
		failpoint.Reach("copy/before-chunk")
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
		// An idle session would report its rows up to 10 s later, and so after the target's vacuum.
		return "SELECT pg_stat_force_next_flush();" + batch[first:first+len(copied)].getCopiedSQL(copied)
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
		isAnalysisDue = isLast && (copiedCount > 1 || tracker.hasDividedDescendant(state)) || copiedCount >= analysisGrowthFactor*max(1, state.analyzedChunkCount) && 2*copiedCount <= len(state.chunks)
		if isAnalysisDue {
			state.analyzedChunkCount = copiedCount
		}
	})
	if isAnalysisDue {
		if err := tracker.analyzeTable(ctx, chunk.Table.Target); err != nil {
			return fmt.Errorf("analyze %s: %w", chunk.Table.GetName(), err)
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
	runs := state.getRuns()
	tracker.mutex.Unlock()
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
