package heapscan

import (
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// PageSet has the bounds of the ranges of an int8multirange, in order. The high half of a bound is a file node, and the low half a page.
type PageSet [][]int64

func getBound(heap transfer.Heap, page uint32) int64 {
	return int64(int32(heap.FileNode))<<32 | int64(page) //nolint:gosec // The sign does not affect the order of one heap's pages.
}

// FormatPages returns the int8multirange that covers ranges.
func FormatPages(ranges []transfer.PageRange) string {
	return "'{" + strings.Join(sliceutil.Map(ranges, func(pages transfer.PageRange) string {
		return fmt.Sprintf("[%d,%d)", getBound(pages.Heap, pages.First), getBound(pages.Heap, pages.End))
	}), ",") + "}'::int8multirange"
}

// listGaps returns the ranges of heap that the set lacks.
func (set PageSet) listGaps(heap transfer.Heap) (gaps []transfer.PageRange) {
	origin, next := getBound(heap, 0), uint32(0)
	for _, bounds := range set {
		if bounds[0]>>32 != origin>>32 {
			continue
		}
		if first := uint32(bounds[0]); first > next { //nolint:gosec // It takes the low half.
			gaps = append(gaps, transfer.PageRange{Heap: heap, First: next, End: first})
		}
		next = uint32(bounds[1]) //nolint:gosec // The same.
	}
	if next != transfer.NoEnd {
		gaps = append(gaps, transfer.PageRange{Heap: heap, First: next, End: transfer.NoEnd})
	}
	return gaps
}
