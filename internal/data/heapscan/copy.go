package heapscan

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// ErrUnreadable means that a table cannot be scanned any longer, as after it has gained a foreign partition.
var ErrUnreadable = errors.New("the table cannot be read by page ranges")

// lookupRangeCount is the number of ranges that look their keys up on the target, after one that had a row there.
// A lookup costs the target a tenth of an insertion, and a range that fails without one up to the whole.
const lookupRangeCount = 16

// Loader writes the rows of some tables in another order than that of the source. It is safe for concurrent use.
type Loader interface {
	// ReordersTable reports whether the table gains from the loader, and so should be scanned.
	ReordersTable(ctx context.Context, table Table) (bool, error)
	// GetSegmentPageCount returns the most pages that a segment which starts at remaining.First may have, or 0 to
	// send the next range straight to the target. remaining is the rest of one heap. Other copies wait for the call.
	GetSegmentPageCount(ctx context.Context, table Table, remaining transfer.PageRange) (int64, error)
	// LoadSegment extracts and writes the segment's rows. No other segment of its table starts meanwhile.
	// It holds no stream. countBytes only reports the written bytes as progress.
	LoadSegment(ctx context.Context, segment *Segment, countBytes func(byteCount int) error) (transfer.Volume, error)
}

// CopyOptions configures NewCopy.
type CopyOptions struct {
	// Copied has the recorded ranges. IsResumed is true if an earlier run can have written rows, with or without a record.
	Copied    PageSet
	IsResumed bool
	// Loader may be nil.
	Loader Loader
}

// pendingRange is split if it sends too much, unless that has not helped.
type pendingRange struct {
	transfer.PageRange
	isIndivisible bool
}

// Copy is the scan that copies one table. It is safe for concurrent use. After an error it must be discarded.
type Copy struct {
	table          Table
	applier        *transfer.Applier
	loader         Loader
	rangePageCount int64
	// heapIndexes has the position of each heap in the scan, by its OID.
	heapIndexes map[uint32]int

	// mutex also guards the claims and the loads of the open segments.
	mutex sync.Mutex
	// pending is in the order of the scan.
	pending []pendingRange
	open    []*Segment
	// isTargetEmpty is true until the first segment of a copy that is not resumed.
	isTargetEmpty bool
	// remainingLookupCount is the number of further ranges that look their keys up.
	remainingLookupCount       int
	pageCount, copiedPageCount int64
	// chunkPageCount, unless 0, is the number of pages that had a chunk's bytes in the latest range.
	chunkPageCount int64
	// extensionCounts has, by a heap's OID, how often its last range was divided for the loader.
	extensionCounts map[uint32]int
}

// NewCopy lists the ranges that are left to copy.
func NewCopy(ctx context.Context, applier *transfer.Applier, table Table, options CopyOptions) (*Copy, error) {
	layout, err := readLayout(ctx, applier.Source, table.Source)
	if err != nil {
		return nil, err
	}
	if !layout.isReadable || !table.IsSupported() {
		return nil, ErrUnreadable
	}
	scan := &Copy{
		table: table, applier: applier, loader: options.Loader, heapIndexes: map[uint32]int{}, extensionCounts: map[uint32]int{}, isTargetEmpty: !options.IsResumed,
		rangePageCount: layout.getRangePageCount(table.getRangeRowCount(), table.RowCount, table.ChunkBytes), pageCount: layout.pageCount, copiedPageCount: layout.pageCount,
	}
	if options.IsResumed {
		scan.remainingLookupCount = lookupRangeCount
	}
	for index, heap := range layout.heaps {
		scan.heapIndexes[heap.OID] = index
		for _, gap := range options.Copied.listGaps(heap) {
			scan.copiedPageCount -= gap.GetPageCount()
			for _, pages := range divideRange(gap, scan.rangePageCount) {
				scan.pending = append(scan.pending, pendingRange{PageRange: pages, isIndivisible: pages.End-pages.First == 1})
			}
		}
	}
	return scan, nil
}

// CopyStatus is the progress of a Copy.
type CopyStatus struct {
	// AvailableCount is the number of ranges that can start now, and OpenCount that of the open segments.
	AvailableCount, OpenCount int
	// CopiedFraction is that of the pages.
	CopiedFraction float64
}

// IsComplete reports whether every range is copied.
func (status CopyStatus) IsComplete() bool { return status.AvailableCount+status.OpenCount == 0 }

// GetStatus returns the current progress.
func (scan *Copy) GetStatus() CopyStatus {
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	status := CopyStatus{AvailableCount: len(scan.pending), OpenCount: len(scan.open), CopiedFraction: float64(scan.copiedPageCount) / float64(max(1, scan.pageCount))}
	if slices.ContainsFunc(scan.open, func(segment *Segment) bool { return segment.usesLoader }) {
		status.AvailableCount = 0
	}
	return status
}

// OpenSegment takes the next ranges. It requires an AvailableCount, and one goroutine must make all calls.
func (scan *Copy) OpenSegment(ctx context.Context) (*Segment, error) {
	segmentPageCount, err := scan.planSegment(ctx)
	if err != nil {
		return nil, err
	}
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	segment := &Segment{Table: scan.table.Table, scan: scan, claimed: map[changelog.Key]struct{}{}}
	for _, next := range scan.pending {
		segmentPageCount -= next.GetPageCount()
		if segmentPageCount < 0 || next.End == transfer.NoEnd || next.Heap.OID != scan.pending[0].Heap.OID {
			break
		}
		segment.Ranges, segment.usesLoader = append(segment.Ranges, next.PageRange), true
	}
	if !segment.usesLoader {
		// The tenant's rows can be clustered, or larger on the wire. Each range would then be abandoned once.
		if next := scan.pending[0].PageRange; scan.chunkPageCount > 0 && next.GetPageCount() > 2*scan.chunkPageCount {
			scan.pending = slices.Replace(scan.pending, 0, 1, sliceutil.Map(divideRange(next, scan.chunkPageCount), func(pages transfer.PageRange) pendingRange {
				return pendingRange{PageRange: pages, isIndivisible: pages.End-pages.First == 1}
			})...)
		}
		segment.Ranges, segment.isIndivisible = []transfer.PageRange{scan.pending[0].PageRange}, scan.pending[0].isIndivisible
	}
	// Updates move rows to the end of a heap.
	segment.MayBePresent = scan.remainingLookupCount > 0 || segment.Ranges[0].End == transfer.NoEnd && !scan.isTargetEmpty
	scan.remainingLookupCount = max(0, scan.remainingLookupCount-len(segment.Ranges))
	scan.pending, scan.open, scan.isTargetEmpty = scan.pending[len(segment.Ranges):], append(scan.open, segment), false
	return segment, nil
}

// findPending returns the index of the first pending range that ends after page of the heap with heapOID. It requires scan.mutex.
func (scan *Copy) findPending(heapOID, page uint32) (index int, isInRange bool) {
	heapIndex, isListed := scan.heapIndexes[heapOID]
	if !isListed {
		return 0, false
	}
	return slices.BinarySearchFunc(scan.pending, page, func(pages pendingRange, page uint32) int {
		switch order := scan.heapIndexes[pages.Heap.OID] - heapIndex; {
		case order != 0:
			return order
		case pages.End <= page:
			return -1
		case pages.First > page:
			return 1
		}
		return 0
	})
}

// ClassifyKeys divides the changed keys of a round whose snapshot is open, as the package's comment describes. The others are dropped.
func (scan *Copy) ClassifyKeys(ctx context.Context, keys []changelog.Key) (applicable, deferred []changelog.Key, err error) {
	scan.mutex.Lock()
	isTargetEmpty := scan.isTargetEmpty
	scan.mutex.Unlock()
	if isTargetEmpty || failpoint.IsEnabled("sabotage/drop-scanned-keys") {
		return nil, nil, nil
	}
	locations, err := scan.applier.LocateKeys(ctx, scan.table.Table, keys)
	if err != nil {
		return nil, nil, err
	}
	applicable, deferred, pending := scan.claimKeys(keys, locations)
	present, err := scan.applier.ListPresentKeys(ctx, scan.table.Table, pending)
	return append(applicable, present...), deferred, err
}

// claimKeys returns the keys that are not deferred as pending if their rows are in pending ranges, and otherwise as applicable.
func (scan *Copy) claimKeys(keys []changelog.Key, locations []transfer.KeyLocation) (applicable, deferred, pending []changelog.Key) {
	isAdmitted := make(map[changelog.Key]bool, len(keys))
	for _, location := range locations {
		isAdmitted[location.Key] = false
	}
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	for _, segment := range scan.open {
		for _, load := range segment.loads {
			for _, key := range load.admitted {
				if _, isChanged := isAdmitted[key]; isChanged {
					isAdmitted[key] = true
				}
			}
		}
	}
	for index, location := range locations {
		if isAdmitted[location.Key] {
			deferred = append(deferred, keys[index])
			continue
		}
		for _, segment := range scan.open {
			segment.claimed[location.Key] = struct{}{}
		}
		if _, isPending := scan.findPending(location.HeapOID, location.Page); isPending {
			pending = append(pending, keys[index])
		} else {
			applicable = append(applicable, keys[index])
		}
	}
	return applicable, deferred, pending
}
