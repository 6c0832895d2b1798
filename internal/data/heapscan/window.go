package heapscan

import (
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/data/verify"
)

// cell selects the source or the target in the arrays of a sweep.
type cell int

const (
	cellSource cell = iota
	cellTarget
	cellCount
)

func (current cell) getOther() cell { return cellTarget - current }

// location is the position of a row in the heap with heapIndex.
type location struct {
	heapIndex uint32
	verify.Position
}

// unmatchedRows has the rows of one cell whose hashes the other has not yielded, in two generations.
type unmatchedRows struct {
	older, newer map[uint64]location
	// expired rows are no longer matched.
	expired []location
	// ageRowCount is the number of rows that could have matched since the last rotation.
	ageRowCount int64
}

// window cancels equal hashes of the two cells. It keeps an unmatched row until the other cell has yielded between rowCount and twice that many rows.
type window struct {
	rowCount int64
	cells    [cellCount]unmatchedRows
}

func newWindow(rowCount int64) *window {
	created := &window{rowCount: rowCount}
	for current := range cellCount {
		created.cells[current] = unmatchedRows{older: map[uint64]location{}, newer: map[uint64]location{}}
	}
	return created
}

// countUnmatched is lower for the cell that is behind.
func (window *window) countUnmatched(current cell) int {
	return len(window.cells[current].older) + len(window.cells[current].newer)
}

// addRows takes rows of the heap with heapIndex on one cell. isOtherExhausted is true if the other cell has no rows left.
func (window *window) addRows(current cell, heapIndex uint32, rows []verify.RowHash, isOtherExhausted bool) {
	own, other := &window.cells[current], &window.cells[current.getOther()]
	for _, row := range rows {
		if other.remove(row.Hash) {
			continue
		}
		// A row that has moved can be read twice, and a deferrable constraint can have a duplicate.
		if duplicate, isDuplicate := own.newer[row.Hash]; isDuplicate {
			own.expired = append(own.expired, duplicate)
		}
		own.newer[row.Hash] = location{heapIndex, row.Position}
	}
	other.ageRowCount += int64(len(rows))
	if isOtherExhausted {
		own.ageRowCount += int64(len(rows))
	}
}

func (rows *unmatchedRows) remove(hash uint64) (isRemoved bool) {
	for _, generation := range [...]map[uint64]location{rows.newer, rows.older} {
		if _, isPresent := generation[hash]; isPresent {
			delete(generation, hash)
			return true
		}
	}
	return false
}

// isRotationDue reports whether the cell's older generation has waited long enough.
func (window *window) isRotationDue(current cell) bool {
	return window.cells[current].ageRowCount >= window.rowCount
}

// rotate returns the cell's expired rows, including its older generation. Only rows from since the previous call remain.
func (window *window) rotate(current cell) (expired []location) {
	rows := &window.cells[current]
	expired = slices.AppendSeq(rows.expired, maps.Values(rows.older))
	*rows = unmatchedRows{older: rows.newer, newer: map[uint64]location{}}
	return expired
}
