package idrange

import (
	"math"
	"slices"
)

// ordinal is a sequence value, transformed so that it increases in the sequence's direction
// and differences cannot overflow.
type ordinal uint64

const signBit = 1 << 63

// sequenceKey identifies a sequence across cells, as does each columnKey of it.
type sequenceKey struct {
	// name is schema-qualified and quoted.
	name         string
	isDescending bool
}

func (k sequenceKey) String() string {
	if k.isDescending {
		return k.name + " (descending)"
	}
	return k.name
}

func (k sequenceKey) toOrdinal(value int64) ordinal {
	if k.isDescending {
		value = ^value
	}
	return ordinal(value) ^ signBit
}

func (k sequenceKey) toValue(position ordinal) int64 {
	value := int64(position ^ signBit)
	if k.isDescending {
		return ^value
	}
	return value
}

// getBound returns the position at a distance of magnitude from zero, in the sequence's direction.
func (k sequenceKey) getBound(magnitude int64) ordinal {
	if k.isDescending {
		return k.toOrdinal(-magnitude)
	}
	return k.toOrdinal(magnitude)
}

// cellRange is a cell's inclusive range of one sequence.
type cellRange struct {
	first, last ordinal
	// base and remapBase are the ledger's when the share was granted.
	base, remapBase ordinal
}

func (s cellRange) contains(position ordinal) bool {
	return s.first <= position && position <= s.last
}

// limits has the options MINVALUE, MAXVALUE and START of a sequence. First is the limit at which it begins.
type limits struct {
	First ordinal `json:"first"`
	Last  ordinal `json:"last"`
	Start ordinal `json:"start"`
}

func (k sequenceKey) newLimits(minValue, maxValue, startValue int64) limits {
	return limits{min(k.toOrdinal(minValue), k.toOrdinal(maxValue)), max(k.toOrdinal(minValue), k.toOrdinal(maxValue)), k.toOrdinal(startValue)}
}

// sequence is the state of one sequence on one cell.
type sequence struct {
	sequenceKey
	step ordinal
	// declared has the application's options, and actual the sequence's current ones.
	declared, actual limits
	// hasAppliedLimits is true if Cellshift has set actual.
	hasAppliedLimits bool
	// hasDumpedLimits is true if the cell takes some cell's share, as a schema dump has it, for the declared limits. declared is then the ledger's.
	hasDumpedLimits bool
	// columnLimit is the last value that the columns that the sequence fills can hold.
	columnLimit ordinal
	// inferredLimit is the last value that other columns, which hold copies of the IDs, can hold.
	inferredLimit ordinal
	// guessedLimit is inferredLimit if the columns that name no table hold such copies too.
	guessedLimit ordinal
	// columns are the columns that the sequence supplies.
	columns []columnKey
	// carriers has the columns that hold its values, with true for those that it supplies.
	carriers map[columnReference]bool
	// dependents are the objects that use the carriers.
	dependents []dependent
	// probes are the columns whose highest value is cheap to read.
	probes []probe

	position ordinal
	isCalled bool
	// highestID is the highest value in probes, outliers excluded; zero if there is none.
	highestID ordinal
	// cellRange is the zero value if the cell has none.
	cellRange  cellRange
	rangeOwner string
	// firstUsable is the first value of share that no purged tenant can have.
	firstUsable ordinal
	// demand is the number of values that DemandMeter has recorded, or zero.
	demand ordinal
	// isIDRangeCurrent is false if the share was granted to another cell, database or timeline.
	isIDRangeCurrent bool
	// isIDRangeOccupied is true if a row has an ID in the unissued part of the share.
	isIDRangeOccupied bool
	// isMarkedExhausted is sequence_limit.is_exhausted.
	isMarkedExhausted bool
	// grantedName is the name that the sequence had when it got its current share, or empty.
	grantedName string
	// isKnownCell and isRemovedCell say whether the ledger has the cell under CellIndexes and RemovedCells.
	isKnownCell, isRemovedCell bool
	// isBlocked is true if transactions prevent a change of the limits, so that a granted range would be wasted.
	isBlocked bool
}

// getLimit returns the last value that the sequence and the columns that it fills can hold.
func (s *sequence) getLimit() ordinal { return min(s.declared.Last, s.columnLimit) }

// getCellLimit returns the last value that everything on the cell accepts.
func (s *sequence) getCellLimit() ordinal {
	return min(s.getLimit(), s.getDependentLimit(), s.inferredLimit)
}

// hasRenamedShare is true if the sequence still has the share that it got under another name.
func (s *sequence) hasRenamedShare() bool {
	return s.hasAppliedLimits && s.grantedName != "" && s.grantedName != s.name
}

func (s *sequence) hasIDRangeLimits() bool {
	return s.hasAppliedLimits && !s.hasDumpedLimits && s.actual.First >= s.firstUsable && s.actual.Last == min(s.cellRange.last, s.declared.Last)
}

// hasRange is true if the cell has a share or an initial range of the sequence.
func (s *sequence) hasRange() bool { return s.cellRange != cellRange{} || s.hasAppliedLimits }

// canHaveDumpedLimits is true if Cellshift has never limited the sequence on this cell, and its last value is not that of a type.
func (s *sequence) canHaveDumpedLimits() bool {
	return !s.hasRange() && !slices.ContainsFunc([]int64{math.MaxInt16, math.MaxInt32, math.MaxInt64}, func(maxValue int64) bool {
		return s.declared.Last == sequenceKey{}.toOrdinal(maxValue) // The minimum of a descending sequence has the same ordinal.
	})
}

type probe struct {
	relation, column string
}

// getDistance returns to - from, or zero if to is not above from.
func getDistance(from, to ordinal) ordinal {
	return to - min(from, to)
}
