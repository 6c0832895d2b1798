package chunk

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/heapscan"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// The chunks of a scanned table stay pending until its last page range is copied. The first chunk's record has the progress.

func (state *tableState) getScanTable() heapscan.Table {
	return heapscan.Table{Table: state.table, RowCount: state.estimatedRows, ChunkBytes: state.planner.chunkBytes, KeyRanges: state.getRanges()}
}

// getUpdateSQL returns a statement that applies assignments to the table's records that satisfy condition.
func (state *tableState) getUpdateSQL(assignments, condition string) string {
	return fmt.Sprintf("UPDATE cellshift.chunk SET %s WHERE tenant = %s AND relation = %s AND %s", assignments, pg.QuoteLiteral(state.table.Source.Tenant), pg.QuoteLiteral(state.name), condition)
}

// planScan sets state.scan if that is better than a copy of the table's new chunks.
func (tracker *Tracker) planScan(ctx context.Context, state *tableState, loader heapscan.Loader) error {
	isBetter, err := state.getScanTable().IsScanBetter(ctx, tracker.applier.Source, loader)
	if !isBetter {
		return err
	}
	var nullKeyCount int64 // No key names such a row, and CheckCoverage fails the move.
	if err := tracker.applier.Source.Use(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, "SELECT "+getNullKeyCountSQL(state.table.Source, nil), pgx.QueryExecModeExec).Scan(&nullKeyCount)
	}); err != nil || nullKeyCount > 0 {
		return err
	}
	state.scan, err = heapscan.NewCopy(ctx, tracker.applier, state.getScanTable(), heapscan.CopyOptions{Loader: loader})
	state.sweep, state.reorderedRowCount = tracker.newSweep(state, 0), 1
	return err
}

// restoreScan follows restoreChunks for a table whose first record has CopiedPages.
func (tracker *Tracker) restoreScan(ctx context.Context, state *tableState, first chunkRecord, loader heapscan.Loader) (err error) {
	state.sweep = tracker.newSweep(state, 0)
	if !first.Copied {
		for _, chunk := range state.chunks {
			chunk.predatesTracker = true
		}
		state.scan, err = heapscan.NewCopy(ctx, tracker.applier, state.getScanTable(), heapscan.CopyOptions{Copied: first.CopiedPages, IsResumed: true, Loader: loader})
		// The repairs of the verification complete a table that can no longer be scanned.
		if !errors.Is(err, heapscan.ErrUnreadable) && (err != nil || !state.scan.GetStatus().IsComplete()) {
			return err
		}
		if err := tracker.recordScannedChunks(ctx, state); err != nil {
			return err
		}
		state.scan = nil
		state.setChunkStates(stateCopied)
	}
	// No round may leave an evicted row to a sweep, which can have passed it. Only stateCopied allows that.
	if state.sweep.hasEnded = state.sweep.record.IsComplete || state.counts[stateVerified] > 0; !state.sweep.hasEnded {
		state.setChunkStates(stateVerifying)
	}
	return nil
}

func (state *tableState) setChunkStates(next chunkState) {
	for _, chunk := range state.chunks {
		chunk.setState(next)
	}
}

func (tracker *Tracker) recordScannedChunks(ctx context.Context, state *tableState) error {
	return tracker.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, state.getUpdateSQL("copied = true", "true"))
		return err
	})
}

// segmentCopy is the CopyTask of a scanned table.
type segmentCopy struct {
	tracker *Tracker
	state   *tableState
	segment *heapscan.Segment
}

func (task segmentCopy) NeedsStream() bool { return !task.segment.UsesLoader() }

func (segmentCopy) ReadsAllTenants() bool { return true }

func (task segmentCopy) Copy(ctx context.Context, pace func(byteCount int) error) error {
	tracker, state := task.tracker, task.state
	failpoint.Reach("copy/before-chunk")
	var sentBytes int64
	volume, err := task.segment.Copy(ctx, func(byteCount int) error {
		tracker.mutex.Lock()
		sentBytes, state.scanSentBytes = sentBytes+int64(byteCount), state.scanSentBytes+int64(byteCount)
		tracker.mutex.Unlock()
		return pace(byteCount)
	}, task.getRecordSQL)
	if err != nil {
		return fmt.Errorf("copy %s: %w", state.name, err)
	}
	failpoint.Reach("copy/after-chunk")
	isLast := false
	tracker.updateState(func() {
		state.volume.RowCount += volume.RowCount
		state.volume.ByteCount += volume.ByteCount
		state.scanSentBytes -= sentBytes
		state.reorderedRowCount = max(state.reorderedRowCount, task.countReorderedRows(volume))
		if isLast = state.scan != nil && state.scan.GetStatus().IsComplete(); isLast {
			state.scan = nil
			state.setChunkStates(stateVerifying)
			for _, chunk := range state.chunks {
				chunk.copiedAt = tracker.clock
			}
		}
	})
	if !isLast {
		return nil
	}
	if err := tracker.recordScannedChunks(ctx, state); err != nil {
		return fmt.Errorf("record the copy of %s: %w", state.name, err)
	}
	return tracker.finishCopy(ctx, state, true, true)
}

func (task segmentCopy) countReorderedRows(volume transfer.Volume) int64 {
	if task.segment.UsesLoader() {
		return volume.RowCount
	}
	return 0
}

func (task segmentCopy) getRecordSQL(volume transfer.Volume) string {
	return flushStatisticsSQL + task.state.getUpdateSQL(fmt.Sprintf(
		"copied_pages = copied_pages + %s, row_count = row_count + %d, byte_count = byte_count + %d, reordered_row_count = greatest(reordered_row_count, %d)",
		heapscan.FormatPages(task.segment.Ranges), volume.RowCount, volume.ByteCount, task.countReorderedRows(volume)), "chunk_index = 0")
}
