package heapscan

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
)

// newFilledReader returns a reader whose page N has the row with hashes[N].
func newFilledReader(current cell, hashes []uint64) *hashReader {
	const rangePageCount = 50
	heap := transfer.Heap{FileNode: 1, PageCount: uint32(len(hashes))}
	reader := &hashReader{cell: current, cursor: map[uint32]uint32{}, ranges: divideRange(transfer.PageRange{Heap: heap, End: heap.PageCount}, rangePageCount)}
	reader.heapIndexes, reader.results = make([]uint32, len(reader.ranges)), make(chan chan []verify.RowHash, len(reader.ranges))
	for _, pages := range reader.ranges {
		var rows []verify.RowHash
		for page := pages.First; page < pages.End; page++ {
			rows = append(rows, verify.RowHash{Hash: hashes[page], Position: verify.Position{Page: page}})
		}
		result := make(chan []verify.RowHash, 1)
		result <- rows
		reader.results <- result
	}
	return reader
}

func TestSortedWindowLeavesOnlyTheRowsThatDiffer(t *testing.T) {
	t.Parallel()
	const segmentRowCount = 1000
	random := rand.New(rand.NewPCG(1, 2))
	var hashes [cellCount][]uint64
	var expected [cellCount][]uint64
	// The first segment is shorter, so no pass ends with a segment.
	for _, rowCount := range []int{400, segmentRowCount, segmentRowCount, segmentRowCount, segmentRowCount, 700} {
		segment := make([]uint64, rowCount)
		for index := range segment {
			segment[index] = random.Uint64()
		}
		hashes[cellSource] = append(hashes[cellSource], segment...)
		random.Shuffle(rowCount, func(left, right int) { segment[left], segment[right] = segment[right], segment[left] })
		// The target lacks three rows, has one with other values, and has one twice.
		expected[cellSource] = append(expected[cellSource], segment[:4]...)
		extra := []uint64{random.Uint64(), segment[4]}
		hashes[cellTarget], expected[cellTarget] = slices.Concat(hashes[cellTarget], segment[4:], extra), append(expected[cellTarget], extra...)
	}
	resolver := &resolver{steps: make(chan step, 100)}
	window := &sortedWindow{
		rowCount: segmentRowCount, spills: &spill.Store{Directory: t.TempDir(), LimitBytes: spill.DefaultLimitBytes}, resolver: resolver,
		readers: [cellCount]*hashReader{newFilledReader(cellSource, hashes[cellSource]), newFilledReader(cellTarget, hashes[cellTarget])},
	}
	require.NoError(t, window.matchRows(t.Context()))
	close(resolver.steps)

	var actual [cellCount][]uint64
	var cursors [cellCount]uint32
	var last step
	for next := range resolver.steps {
		require.False(t, last.isLast)
		for _, row := range next.rows {
			require.GreaterOrEqual(t, row.Page, cursors[next.cell], "an earlier step's progress has passed an unmatched row")
			actual[next.cell] = append(actual[next.cell], hashes[next.cell][row.Page])
		}
		cursors[next.cell], last = next.progress.Cursors[next.cell][1], next
	}
	require.True(t, last.isLast)
	for current := range cellCount {
		require.ElementsMatch(t, expected[current], actual[current])
		require.EqualValues(t, len(hashes[current]), cursors[current])
	}
}
