package heapscan

import (
	"context"
	"slices"

	"github.com/cellshift/cellshift/internal/data/transfer"
)

// maxExtensionCount bounds the segments of one heap's new pages. Each has the rows that were written during the previous one.
const maxExtensionCount = 2

// planSegment returns the most pages that the loader takes next, which can be 0. One stream copies a heap's last range, and
// that has every row which was written during a long load. So a loader gets all pages that the heap has by then.
func (scan *Copy) planSegment(ctx context.Context) (pageCount int64, err error) {
	if scan.loader == nil {
		return 0, nil
	}
	if isReordered, err := scan.loader.ReordersTable(ctx, scan.table); !isReordered {
		return 0, err
	}
	scan.mutex.Lock()
	remaining := scan.pending[0].PageRange
	scan.mutex.Unlock()
	if oid := remaining.Heap.OID; remaining.End == transfer.NoEnd && remaining.GetPageCount() == 0 && scan.extensionCounts[oid] < maxExtensionCount {
		scan.extensionCounts[oid]++
		if remaining.Heap, err = scan.readHeap(ctx, remaining.Heap); err != nil {
			return 0, err
		}
	}
	scan.divideLastRange(remaining.Heap)
	remaining.End = transfer.NoEnd
	return scan.loader.GetSegmentPageCount(ctx, scan.table, remaining)
}

// readHeap returns heap with its current size.
func (scan *Copy) readHeap(ctx context.Context, heap transfer.Heap) (transfer.Heap, error) {
	layout, err := readLayout(ctx, scan.applier.Source, scan.table.Source)
	if err != nil {
		return heap, err
	}
	index := slices.IndexFunc(layout.heaps, func(listed transfer.Heap) bool { return listed.FileNode == heap.FileNode })
	if index < 0 {
		return heap, transfer.ErrRewritten
	}
	return layout.heaps[index], nil
}

// divideLastRange leaves in the last range of heap, if that is pending, only the pages that are added later.
func (scan *Copy) divideLastRange(heap transfer.Heap) {
	scan.mutex.Lock()
	defer scan.mutex.Unlock()
	index, isPending := scan.findPending(heap.OID, transfer.NoEnd-1)
	if !isPending || scan.pending[index].First >= heap.PageCount {
		return
	}
	last := scan.pending[index]
	if addedCount := int64(heap.PageCount) - int64(last.First) - last.GetPageCount(); addedCount > 0 {
		// Updates move rows to the end of a heap, and rounds have applied some of them.
		scan.pageCount, scan.remainingLookupCount = scan.pageCount+addedCount, lookupRangeCount
	}
	var parts []pendingRange
	for _, pages := range divideRange(transfer.PageRange{Heap: heap, First: last.First, End: heap.PageCount}, scan.rangePageCount) {
		parts = append(parts, pendingRange{PageRange: pages, isIndivisible: pages.End-pages.First == 1})
	}
	parts = append(parts, pendingRange{PageRange: transfer.PageRange{Heap: heap, First: heap.PageCount, End: transfer.NoEnd}})
	scan.pending = slices.Replace(scan.pending, index, index+1, parts...)
}
