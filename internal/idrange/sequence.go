package idrange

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

// share is a cell's inclusive range of one sequence.
type share struct {
	first, last ordinal
	// base is the ledger's Base when the share was granted.
	base ordinal
}

func (s share) contains(position ordinal) bool {
	return s.first <= position && position <= s.last
}

// getResetPosition returns the start of the share's last fifth, to which the fence's list_reset_sequences advances a sequence.
func (s share) getResetPosition() ordinal {
	return s.last - (s.last-s.first)/5
}

// sequence is the state of one sequence on one cell.
type sequence struct {
	sequenceKey
	step      ordinal
	cacheSize int64
	start     ordinal
	// limit is the last value that the sequence and the columns that it fills can hold.
	limit ordinal
	// inferredLimit is the last value that other columns, which hold copies of the IDs, can hold.
	inferredLimit ordinal
	// guessedLimit is inferredLimit if the columns that name no table hold such copies too.
	guessedLimit ordinal
	// columns are the columns that the sequence supplies.
	columns []columnKey
	// probes are the columns whose highest value is cheap to read.
	probes []probe

	position ordinal
	// highestID is the highest value in probes, outliers excluded; zero if there is none.
	highestID ordinal
	// share is the zero value if the cell has none.
	share       share
	shareHolder string
	// isShareCurrent is false if the share was granted to another cell, database or timeline.
	isShareCurrent bool
	// isShareOccupied is true if a row has an ID in the unissued part of the share.
	isShareOccupied bool
	// skippedCount is the distance that the fence has advanced the sequence inside the share after a reset, as far as the rows show.
	skippedCount ordinal
	// needsLargerShare is true if a transaction has restarted the sequence, exceeded the share and rolled back.
	needsLargerShare bool
}

type probe struct {
	relation, column string
}

// getDistance returns to - from, or zero if to is not above from.
func getDistance(from, to ordinal) ordinal {
	return to - min(from, to)
}
