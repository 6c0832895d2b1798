package heapscan

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// maxMemoryRowCount bounds a window in memory, at about 50 bytes per row.
	maxMemoryRowCount = 2 << 20
	// maxStepRowCount bounds the unmatched rows in memory.
	maxStepRowCount = 64 << 10
	hashRecordBytes = 20
	// SpillBytesPerRow is the space that a sweep needs for each row of its window: two passes, each with the hashes of both cells and those carried over.
	SpillBytesPerRow = 2 * 4 * (spill.HeaderBytes + 8 + hashRecordBytes)
)

// hashRecord is a row in a spill.
type hashRecord struct {
	hash uint64
	location
	cell cell
	// isCarried is true if an earlier pass has not matched the row.
	isCarried bool
}

// sortedWindow is a window on disk. Each pass reads rowCount rows of both cells, and sorts their hashes with those that the previous pass has left.
type sortedWindow struct {
	rowCount int64
	spills   *spill.Store
	readers  [cellCount]*hashReader
	resolver *resolver

	// pending has the records of the next pass, of which carriedCounts are carried over.
	pending       *spill.Spill
	writer        *spill.Writer
	carriedCounts [cellCount]int64
	// steps collects the rows that two passes have not matched.
	steps  [cellCount]step
	buffer []byte
}

// newSortedWindow returns nil if a window in memory is large enough, or larger than the spills' space permits.
func (sweep Sweep) newSortedWindow(readers [cellCount]*hashReader, resolver *resolver) *sortedWindow {
	rowCount := min(sweep.ReorderedRowCount, sweep.Spills.GetCapacityBytes()/SpillBytesPerRow)
	if rowCount <= maxMemoryRowCount && (rowCount == 0 || !failpoint.IsEnabled("sweep/always-spill")) {
		return nil
	}
	return &sortedWindow{rowCount: rowCount, spills: sweep.Spills, readers: readers, resolver: resolver}
}

// matchRows is like Sweep.matchRows.
func (window *sortedWindow) matchRows(ctx context.Context) error {
	if err := window.createSpill(); err != nil {
		return err
	}
	defer func() { window.pending.Close() }()
	getProgress := func() [cellCount]SweepProgress {
		return [cellCount]SweepProgress{window.readers[cellSource].getProgress(), window.readers[cellTarget].getProgress()}
	}
	for current, progress := range getProgress() {
		window.steps[current] = step{cell: cell(current), progress: progress}
	}
	for isLast := false; !isLast; {
		// After this pass, only rows that it has read can be unmatched.
		progress := getProgress()
		if err := window.readRows(ctx); err != nil {
			return err
		}
		if isLast = window.readers[cellSource].isExhausted() && window.readers[cellTarget].isExhausted(); isLast {
			progress = getProgress()
		}
		if err := window.runPass(ctx, isLast); err != nil {
			return err
		}
		for current := range cellCount {
			window.steps[current].progress, window.steps[current].isLast = progress[current], isLast && current == cellTarget
			if err := window.sendStep(ctx, current); err != nil {
				return err
			}
		}
	}
	return nil
}

func (window *sortedWindow) createSpill() error {
	// A cell can exceed rowCount by one range.
	created, err := window.spills.Create((window.rowCount + maxRangeRowCount) * SpillBytesPerRow / 2)
	if err == nil {
		window.pending, window.writer, window.carriedCounts = created, created.NewWriter(), [cellCount]int64{}
	}
	return err
}

// readRows reads less of the cell that is ahead, which is the one with more unmatched rows.
func (window *sortedWindow) readRows(ctx context.Context) error {
	counts := window.carriedCounts
	limit := window.rowCount + min(counts[cellSource], counts[cellTarget])
	for {
		isDue := func(current cell) bool { return counts[current] < limit && !window.readers[current].isExhausted() }
		current := cellSource
		if !isDue(cellSource) || isDue(cellTarget) && counts[cellTarget] < counts[cellSource] {
			current = cellTarget
		}
		if !isDue(current) {
			return window.writer.Commit()
		}
		heapIndex, rows, err := window.readers[current].takeRows(ctx)
		for index := 0; index < len(rows) && err == nil; index++ {
			err = window.addRecord(hashRecord{hash: rows[index].Hash, location: location{heapIndex, rows[index].Position}, cell: current})
		}
		if err != nil {
			return err
		}
		counts[current] += int64(len(rows))
	}
}

func (window *sortedWindow) addRecord(record hashRecord) error {
	value := binary.BigEndian.AppendUint64(window.buffer[:0], record.hash)
	value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(value, record.heapIndex), record.Page)
	window.buffer = append(binary.BigEndian.AppendUint16(value, record.Item), byte(record.cell), 0)
	if record.isCarried {
		window.buffer[hashRecordBytes-1] = 1
		window.carriedCounts[record.cell]++
	}
	return window.writer.Add(window.buffer[:8], window.buffer)
}

func decodeHashRecord(value []byte) hashRecord {
	return hashRecord{
		hash: binary.BigEndian.Uint64(value), cell: cell(value[18]), isCarried: value[19] == 1,
		location: location{binary.BigEndian.Uint32(value[8:]), verify.Position{Page: binary.BigEndian.Uint32(value[12:]), Item: binary.BigEndian.Uint16(value[16:])}},
	}
}

// runPass cancels the pending records that have equal hashes on both cells.
func (window *sortedWindow) runPass(ctx context.Context, isLast bool) error {
	sorted := window.pending
	defer sorted.Close()
	reader, err := sorted.NewReader()
	if err == nil {
		err = window.createSpill()
	}
	// unmatched has records of one hash and one cell.
	var unmatched []hashRecord
	var value []byte
	for err == nil {
		var record hashRecord
		if value, err = reader.AppendValue(value[:0]); err == nil {
			record = decodeHashRecord(value)
		}
		if len(unmatched) > 0 && (err != nil || unmatched[0].hash != record.hash) {
			if err := window.keepRecords(ctx, unmatched, isLast); err != nil {
				return err
			}
			unmatched = unmatched[:0]
		}
		if len(unmatched) > 0 && unmatched[0].cell != record.cell {
			unmatched = unmatched[:len(unmatched)-1]
		} else {
			unmatched = append(unmatched, record)
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// keepRecords carries records over to the next pass once, and then leaves them to the resolver.
func (window *sortedWindow) keepRecords(ctx context.Context, records []hashRecord, isLast bool) (err error) {
	for _, record := range records {
		if step := &window.steps[record.cell]; !record.isCarried && !isLast {
			record.isCarried = true
			err = window.addRecord(record)
		} else if step.rows = append(step.rows, record.location); len(step.rows) == maxStepRowCount {
			err = window.sendStep(ctx, record.cell)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (window *sortedWindow) sendStep(ctx context.Context, current cell) error {
	err := window.resolver.addStep(ctx, window.steps[current])
	window.steps[current].rows = nil
	return err
}
