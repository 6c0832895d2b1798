package tile

import (
	"math"
	"slices"
)

const (
	pageBytes = 8192
	// cacheFraction is the part of the target's memory that a load can expect to have. The residents use the rest.
	cacheFraction = 0.7
	// maxSlicedCount bounds the search. Further random indexes are loaded in random order.
	maxSlicedCount = 3
)

var candidateSliceCounts = []float64{1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 24, 32, 48}

// load describes a table's load for the cost model. Sizes are in pages at the end of the load, and count only those that its rows can touch.
type load struct {
	rowCount, segmentCount float64
	// randomPages has the random indexes, the largest first.
	randomPages    []float64
	ascendingPages []float64
	// A miss of bufferPages costs a write, and a miss of memoryPages also a read.
	bufferPages, memoryPages float64
}

// countTouchedPages returns the expected number of different pages among accessCount uniform accesses.
func countTouchedPages(pageCount, accessCount float64) float64 {
	return -pageCount * math.Expm1(-accessCount/max(1, pageCount))
}

// countMisses returns the expected misses per row of an LRU cache, by Che's approximation. Each row accesses one
// page of each of workingSets, and streamedPages per row pass through the cache.
func countMisses(workingSets []float64, streamedPages, cachePages float64) (missCount float64) {
	// A page is evicted after lifetime rows without an access.
	var lifetime float64
	for step := math.Exp2(40); step >= 1; step /= 2 {
		usedPages := streamedPages * (lifetime + step)
		for _, pageCount := range workingSets {
			usedPages += countTouchedPages(pageCount, lifetime+step)
		}
		if usedPages <= cachePages {
			lifetime += step
		}
	}
	for _, pageCount := range workingSets {
		missCount += math.Exp(-lifetime / max(1, pageCount))
	}
	return missCount
}

// getCost returns the page reads and writes per row if the first random indexes have sliceCounts. Without any, that is the direct load.
func (load load) getCost(sliceCounts []float64) float64 {
	// Each visit of a slice loads its pages again.
	var workingSets []float64
	var slicedPages, sweptPages float64
	tileRows := load.rowCount / load.segmentCount
	for position, pageCount := range load.randomPages {
		if position < len(sliceCounts) && sliceCounts[position] > 1 {
			pageCount, tileRows = pageCount/sliceCounts[position], tileRows/sliceCounts[position]
			slicedPages += countTouchedPages(pageCount, tileRows) / tileRows
		}
		workingSets = append(workingSets, pageCount)
	}
	// Each tile sweeps the segment's part of the ascending indexes, of which the earlier tiles have written half on average.
	for _, pageCount := range load.ascendingPages {
		sweptPages += countTouchedPages(pageCount/load.segmentCount/2, tileRows) / tileRows
	}
	return 2*(slicedPages+sweptPages) +
		countMisses(workingSets, sweptPages, cacheFraction*load.bufferPages) + countMisses(workingSets, sweptPages, cacheFraction*load.memoryPages)
}

// chooseSliceCounts returns the cheapest slice counts that start with prefix, and their cost.
func (load load) chooseSliceCounts(prefix []float64) (best []float64, bestCost float64) {
	if len(prefix) == min(maxSlicedCount, len(load.randomPages)) {
		return prefix, load.getCost(prefix)
	}
	bestCost = math.Inf(1)
	for _, count := range candidateSliceCounts {
		if counts, cost := load.chooseSliceCounts(append(slices.Clip(prefix), count)); cost < bestCost {
			best, bestCost = counts, cost
		}
	}
	return best, bestCost
}
