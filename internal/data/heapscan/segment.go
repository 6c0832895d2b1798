package heapscan

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// splitFactor is the multiple of the chunk size at which a range is abandoned, because its rows are large or its heap has grown.
	splitFactor = 4
	// minSplitPartCount is the least number of ranges that replace it, if it has the pages.
	minSplitPartCount = 8
)

var errRangeTooLarge = errors.New("the page range exceeds its planned size")

// Segment is the part of a scan that is recorded at once: one range, or the ranges that a Loader reorders together.
type Segment struct {
	Table *transfer.Table
	// Ranges are in one heap.
	Ranges []transfer.PageRange
	// MayBePresent is true if the target is likely to have some of the rows.
	MayBePresent bool

	scan                      *Copy
	usesLoader, isIndivisible bool
	// claimed has the keys that rounds have classified since the segment was opened.
	claimed map[changelog.Key]struct{}
	loads   []*Load
}

// UsesLoader reports whether Copy leaves the segment to the Loader, which takes streams of its own.
func (segment *Segment) UsesLoader() bool { return segment.usesLoader }

// Load is one transaction that writes rows of a segment.
type Load struct {
	segment  *Segment
	admitted []changelog.Key
}

// BeginLoad must be followed by End.
func (segment *Segment) BeginLoad() *Load {
	segment.scan.mutex.Lock()
	defer segment.scan.mutex.Unlock()
	load := &Load{segment: segment}
	segment.loads = append(segment.loads, load)
	return load
}

// Admit reports whether the row with key may be sent. Rounds then defer that key until End.
func (load *Load) Admit(key changelog.Key) bool {
	load.segment.scan.mutex.Lock()
	defer load.segment.scan.mutex.Unlock()
	if _, isClaimed := load.segment.claimed[key]; isClaimed {
		return false
	}
	load.admitted = append(load.admitted, key)
	return true
}

// End must follow the transaction's commit or rollback.
func (load *Load) End() {
	segment := load.segment
	segment.scan.mutex.Lock()
	defer segment.scan.mutex.Unlock()
	segment.loads = slices.DeleteFunc(segment.loads, func(other *Load) bool { return other == load })
}

// ReportPresentRows makes the next ranges look their keys up, because the target had rows of this segment.
func (segment *Segment) ReportPresentRows() {
	segment.scan.mutex.Lock()
	defer segment.scan.mutex.Unlock()
	segment.scan.remainingLookupCount = lookupRangeCount
}

// Copy writes the segment's rows, and commits the statements of getRecordSQL with or after them. It may instead
// return a large range to the scan in parts, with an empty volume. pace is called before each write, and may block.
func (segment *Segment) Copy(ctx context.Context, pace func(byteCount int) error, getRecordSQL func(transfer.Volume) string) (volume transfer.Volume, err error) {
	scan := segment.scan
	if segment.usesLoader {
		if volume, err = scan.loader.LoadSegment(ctx, segment, pace); err == nil {
			err = scan.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, getRecordSQL(volume))
				return err
			})
		}
	} else {
		volume, err = segment.copyRange(ctx, pace, getRecordSQL)
	}
	var parts []pendingRange
	if errors.Is(err, errRangeTooLarge) {
		volume = transfer.Volume{}
		parts, err = segment.splitRange(ctx)
	}
	if err != nil { // The segment stays open, since its outcome is unknown.
		return transfer.Volume{}, err
	}
	scan.closeSegment(segment, volume, parts)
	return volume, nil
}

// copyRange sends the segment's only range straight to the target.
func (segment *Segment) copyRange(ctx context.Context, pace func(byteCount int) error, getRecordSQL func(transfer.Volume) string) (volume transfer.Volume, err error) {
	scan, pages := segment.scan, segment.Ranges[0]
	isPresent, err := segment.lookUpRange(ctx)
	if err != nil {
		return volume, err
	}
	// The cancellation keeps a standby's reader from repeating the range on the primary.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var sentBytes int64
	guardedPace := func(byteCount int) error {
		if sentBytes += int64(byteCount); sentBytes > splitFactor*scan.table.ChunkBytes && !segment.isIndivisible {
			cancel(errRangeTooLarge)
			return errRangeTooLarge
		}
		return pace(byteCount)
	}
	load, isDropped := segment.BeginLoad(), pages.First > 0 && failpoint.IsEnabled("sabotage/drop-first-row")
	admit := func(key changelog.Key) bool {
		isAdmitted := !isDropped && !isPresent[key] && load.Admit(key)
		isDropped = false
		return isAdmitted
	}
	err = scan.applier.CopyPages(ctx, segment.Table, pages, admit, guardedPace, func(sent transfer.Volume) string {
		failpoint.Reach("scan/before-commit")
		volume = sent
		return getRecordSQL(sent)
	})
	if err != nil && !errors.Is(err, errRangeTooLarge) { // Rounds go on deferring the keys, since the commit may be under way.
		return volume, err
	}
	if int64(len(load.admitted)) > volume.RowCount && err == nil { // A conflict has repeated the transfer.
		segment.ReportPresentRows()
	}
	load.End()
	return volume, err
}

// lookUpRange returns the keys of the segment's only range that the target has, if it is likely to have any.
func (segment *Segment) lookUpRange(ctx context.Context) (map[changelog.Key]bool, error) {
	if !segment.MayBePresent {
		return nil, nil
	}
	applier := segment.scan.applier
	keys, err := applier.ListPageKeys(ctx, segment.Table, segment.Ranges[0])
	if err == nil {
		keys, err = applier.ListPresentKeys(ctx, segment.Table, keys)
	}
	if err != nil {
		return nil, fmt.Errorf("look up the keys of a page range: %w", err)
	}
	isPresent := make(map[changelog.Key]bool, len(keys))
	for _, key := range keys {
		isPresent[key] = true
	}
	if len(keys) > 0 {
		segment.ReportPresentRows()
	}
	return isPresent, nil
}

// splitRange divides the segment's only range, by the current size of its heap.
func (segment *Segment) splitRange(ctx context.Context) (parts []pendingRange, err error) {
	scan, whole := segment.scan, segment.Ranges[0]
	if whole.Heap, err = scan.readHeap(ctx, whole.Heap); err != nil {
		return nil, err
	}
	for _, pages := range divideRange(whole, max(1, min(scan.rangePageCount, whole.GetPageCount()/minSplitPartCount))) {
		parts = append(parts, pendingRange{PageRange: pages, isIndivisible: pages.End-pages.First == 1 || whole.GetPageCount() <= 1})
	}
	failpoint.Reach("copy/after-split")
	return parts, nil
}

// closeSegment counts the segment as copied, unless parts replace it.
func (scan *Copy) closeSegment(segment *Segment, volume transfer.Volume, parts []pendingRange) {
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	scan.open = slices.DeleteFunc(scan.open, func(other *Segment) bool { return other == segment })
	if len(parts) == 0 {
		if scan.chunkPageCount = 0; !segment.usesLoader && segment.Ranges[0].End != transfer.NoEnd && volume.ByteCount > 0 {
			scan.chunkPageCount = max(1, segment.Ranges[0].GetPageCount()*scan.table.ChunkBytes/volume.ByteCount)
		}
		for _, pages := range segment.Ranges {
			scan.copiedPageCount += pages.GetPageCount()
		}
		return
	}
	scan.pageCount -= segment.Ranges[0].GetPageCount()
	for _, part := range parts {
		scan.pageCount += part.GetPageCount()
	}
	index, _ := scan.findPending(parts[0].Heap.OID, parts[0].First)
	scan.pending = slices.Insert(scan.pending, index, parts...)
	scan.remainingLookupCount = lookupRangeCount // Rounds have applied the keys of its rows.
}
