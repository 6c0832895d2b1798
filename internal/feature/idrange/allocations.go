package idrange

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
)

const allocationsVersion = 1

// A sequence with more than minWideSpace values left is wide: it can afford a new share for
// each move. The others are narrow, and get fractions of what is left.
const (
	minWideSpace       = 1 << 48
	minWideIDRangeSize = 1 << 32
	maxWideIDRangeSize = 1 << 40
	minWideStepCount   = 1 << 24
	minWideGap         = 1 << 33
	maxWideGap         = 1 << 40
	// wideGapFactor sizes the gap below the shares, into which remap shifts existing IDs.
	wideGapFactor = 16

	// minOrderedSpace is half of the int4 range.
	minOrderedSpace = 1 << 30

	narrowGapDivisor        = 32
	minNarrowIDRangeDivisor = 256
	maxIDRangeDivisor       = 8
	// A sequence with less than 1/exhaustionDivisor of its range left is exhausted for a cell that has no range of it.
	exhaustionDivisor = 64
	// knownCellExhaustionDivisor applies to a registered cell, which can no longer be refused, and would repeat the others' IDs.
	knownCellExhaustionDivisor = 1 << 16
	// A guessed limit applies while more than 1/guessedLimitDivisor of its range is left, and moves may use all but 1/guessedOrderDivisor.
	guessedLimitDivisor = 1024
	guessedOrderDivisor = 16
	// A share is replaced when less than 1/reserveDivisor of it is left.
	reserveDivisor = 4
	// urgentReserveDivisor gives the reserve below which a grant may block nextval for longer.
	urgentReserveDivisor = 8
	minStepCount         = 8
)

// allocationTable is the authority's record. Its size is independent of the number of moves.
type allocationTable struct {
	Version int `json:"version"`
	// CellIndexes select the range in which a new sequence starts, before it has a share.
	CellIndexes map[domain.CellName]int     `json:"cell_indexes"`
	Sequences   map[string]*allocationEntry `json:"sequences"`
	// Sources has the cells whose IDs a move or its reverse replication may have copied.
	Sources map[domain.CellName]sourceHistory `json:"sources,omitempty"`
	// RemovedCells has each cell that `cell remove` has released. If it is added again, its IDs can be those of its shares.
	RemovedCells []domain.CellName `json:"removed_cells,omitempty"`

	// registeredCells, unless it is nil, has the authority's cells. CellIndexes also has those that were unreachable at their removal.
	registeredCells map[domain.CellName]domain.DSN
	// entriesByColumn is the index of the entries' Columns, which recordColumns builds.
	entriesByColumn map[columnKey][]*allocationEntry
}

type allocationEntry struct {
	// Base is above every known ID that was not issued from a share. Shares below it are invalid.
	Base ordinal `json:"base"`
	// RemapBase is Base before the raises that only the IDs of shares have caused, or zero if there was none. A remap shifts the IDs below it.
	RemapBase ordinal `json:"remap_base,omitempty"`
	// High is the end of the highest range ever granted.
	High ordinal `json:"high"`
	// The latest grant, which is repeated for a concurrent or retried request.
	GrantRequest uint64  `json:"grant_request,omitempty"`
	GrantFirst   ordinal `json:"grant_first,omitempty"`
	// HasRecoveryGap is true once High has skipped the ranges of the cells that the ledger lacked.
	HasRecoveryGap bool `json:"has_recovery_gap,omitempty"`
	// Declared has the widest limits that the application has declared on any cell, and Lowest is the start of the lowest known share.
	Declared *limits `json:"declared,omitempty"`
	Lowest   ordinal `json:"lowest,omitempty"`
	// Columns has each column that a sequence of this name supplies, with the first cell on which it did.
	Columns map[columnKey]domain.CellName `json:"columns,omitempty"`
	// FormerName is the name from which a cell has renamed the sequence, and which the other cells may still use.
	FormerName string `json:"former_name,omitempty"`
	// RenamedCells has the cells that have renamed the sequence from FormerName.
	RenamedCells []domain.CellName `json:"renamed_cells,omitempty"`
	// CommonLimit is the last value that every cell accepts. WiderLimits has the cells that accept more, as during a migration.
	CommonLimit ordinal                     `json:"common_limit,omitempty"`
	WiderLimits map[domain.CellName]ordinal `json:"wider_limits,omitempty"`
}

// allocation is what the ledger decided for one cell.
type allocation struct {
	cellIndex int
	grants    []grant
	// orderedNames are the sequences whose shares ascend with a move, which CheckOrder compares.
	orderedNames []string
	// decreasingNames are the sequences that stay behind those of the preceding cell, the source of a move.
	decreasingNames []string
	// exhaustedNames are the sequences that need a share and cannot get one.
	exhaustedNames []string
	// hasOtherCells makes an exhausted sequence keep its limits, since the values beyond them are those of other cells.
	hasOtherCells bool
	// overflowingNames are the sequences whose new share is close to their guessed limit, or beyond it.
	overflowingNames []string
	// retained has the sequences that keep their valid share.
	retained []*sequence
}

type grant struct {
	sequence  *sequence
	cellRange cellRange
}

func parseAllocations(stored []byte) (*allocationTable, error) {
	current := &allocationTable{Version: allocationsVersion, CellIndexes: map[domain.CellName]int{}, Sequences: map[string]*allocationEntry{}, Sources: map[domain.CellName]sourceHistory{}}
	if err := decodeAllocations(stored, current); err != nil {
		return nil, err
	}
	if current.Version != allocationsVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", current.Version, allocationsVersion)
	}
	return current, nil
}

func updateAllocations(ctx context.Context, store Store, change func(*allocationTable)) error {
	err := store.Update(ctx, func(stored []byte) ([]byte, error) {
		current, err := parseAllocations(stored)
		if err != nil {
			return nil, err
		}
		change(current)
		return encodeAllocations(current)
	})
	if err != nil {
		return fmt.Errorf("update sequence ledger: %w", err)
	}
	return nil
}

// allocateIDRanges returns one allocation per survey. Each cell's ordered sequences end up above
// those of the cells before it. invalidatedIDRanges is true if a Base passed a granted range.
func (l *allocationTable) allocateIDRanges(surveys []*survey) (allocations []allocation, invalidatedIDRanges bool) {
	for _, current := range surveys {
		current.holder = l.recordServerStart(current)
		invalidatedIDRanges = l.recordColumns(current) || invalidatedIDRanges
		l.recordRenamings(current)
		_, isKnownCell := l.CellIndexes[current.cellName]
		if !isKnownCell && slices.ContainsFunc(current.sequences, (*sequence).hasRange) {
			l.recordSource(current) // A lost ledger can have recorded a move.
		}
		for _, state := range current.sequences {
			entry := l.getEntry(state)
			entry.reconcileDeclaredLimits(state)
			state.isIDRangeCurrent = state.rangeOwner == current.holder
			state.isKnownCell, state.isRemovedCell = isKnownCell, slices.Contains(l.RemovedCells, current.cellName)
			l.recordCellLimit(entry, current.cellName, state.getCellLimit())
			// A lost ledger has granted the share of an unknown cell, and this one may have granted that range again.
			if entry.recordSequence(state, !isKnownCell && state.cellRange != cellRange{} && state.cellRange.first <= entry.High) {
				invalidatedIDRanges = true
			}
			if state.hasAppliedLimits && state.cellRange == (cellRange{}) && !entry.hasGrants() {
				entry.reserveInitialRanges(state, l.countCellsAfter(current.cellIndex))
			}
			l.synchronizeEntries(state)
		}
		l.recordAbsentSequences(current)
	}
	lowerBounds, columnBounds := map[sequenceKey]ordinal{}, map[columnKey]ordinal{}
	for _, current := range surveys {
		previousColumnBounds := maps.Clone(columnBounds)
		result := allocation{cellIndex: l.getCellIndex(current.cellName), hasOtherCells: l.hasOtherCells(current.cellName)}
		for _, state := range current.sequences {
			entry := l.getEntry(state)
			precedingBound := lowerBounds[state.sequenceKey]
			for _, column := range state.columns {
				precedingBound = max(precedingBound, previousColumnBounds[column])
			}
			var lowerBound ordinal
			if !entry.canPreserveOrder(state, state.position) && state.position < precedingBound {
				result.decreasingNames = append(result.decreasingNames, state.name)
			} else if !current.skipsOrder {
				lowerBound = precedingBound
			}
			owned := state.cellRange
			needsGrant := !entry.isIDRangeValid(state, lowerBound) || state.hasReserveBelow(reserveDivisor) || entry.canMeetDemand(state)
			if !needsGrant {
				result.retained = append(result.retained, state)
			} else if !state.isBlocked {
				if l.lacksKnownCells(current) {
					entry.skipUnknownRanges(state)
				}
				if granted, isGranted := entry.grantIDRange(state, lowerBound, hashRequest(current, state)); isGranted {
					owned = granted
					l.synchronizeEntries(state)
					result.grants = append(result.grants, grant{state, granted})
					if state.guessedLimit < entry.getKnownLimit(state) && entry.isNearGuessedLimit(state, state.position) {
						result.overflowingNames = append(result.overflowingNames, state.name)
					}
				} else {
					result.exhaustedNames = append(result.exhaustedNames, state.name)
				}
			}
			if !slices.Contains(result.exhaustedNames, state.name) && entry.canPreserveOrder(state, max(state.position, owned.first)) {
				result.orderedNames = append(result.orderedNames, state.name)
			}
			lowerBounds[state.sequenceKey] = max(owned.last, state.position, state.highestID)
			for _, column := range state.columns {
				columnBounds[column] = max(columnBounds[column], lowerBounds[state.sequenceKey])
			}
		}
		allocations = append(allocations, result)
	}
	return allocations, invalidatedIDRanges
}

func (l *allocationTable) getEntry(state *sequence) *allocationEntry {
	key := state.String()
	if l.Sequences[key] == nil {
		l.Sequences[key] = &allocationEntry{}
	}
	return l.Sequences[key]
}

func (l *allocationTable) getCellIndex(name domain.CellName) int {
	index, isKnown := l.CellIndexes[name]
	if !isKnown {
		used := slices.Collect(maps.Values(l.CellIndexes))
		for slices.Contains(used, index) {
			index++
		}
		l.CellIndexes[name] = index
	}
	return index
}

// countCellsAfter returns the number of cell indexes that follow index, unused ones included.
func (l *allocationTable) countCellsAfter(index int) (cellCount int) {
	for _, otherIndex := range l.CellIndexes {
		cellCount = max(cellCount, otherIndex-index)
	}
	return cellCount
}

// hashRequest identifies a request to replace one particular share of one database. A server that is restored to that share has another start time.
func hashRequest(current *survey, state *sequence) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, current.holder, current.serverStart, state.cellRange)
	return hash.Sum64()
}

// reconcileDeclaredLimits records the limits that the application has declared, or gives them to a sequence that has come from a cell's schema dump.
func (e *allocationEntry) reconcileDeclaredLimits(state *sequence) {
	if state.cellRange != (cellRange{}) {
		e.recordLowest(state.cellRange.first)
	}
	switch {
	case e.Declared == nil:
		e.Declared = new(state.declared)
	case state.declared.Last <= e.High && (e.Lowest != 0 && e.Lowest <= state.declared.First && e.Declared.First < e.Lowest ||
		// A migration's initial range lies below Lowest, as does a share that is older than the entry.
		state.canHaveDumpedLimits() && state.declared.Last < e.Declared.Last):
		if !state.isCalled && state.position == state.actual.Start {
			state.position = e.Declared.Start
		}
		state.declared, state.hasDumpedLimits = *e.Declared, true
	default:
		*e.Declared = limits{min(e.Declared.First, state.declared.First), max(e.Declared.Last, state.declared.Last), min(e.Declared.Start, state.declared.Start)}
	}
}

// lacksDeclaredLimits is true if only the other cells can show whether the limits of a sequence of current are those of a schema dump.
func (l *allocationTable) lacksDeclaredLimits(current *survey) bool {
	return l.hasOtherCells(current.cellName) && slices.ContainsFunc(current.sequences, func(state *sequence) bool {
		entry := l.Sequences[state.String()]
		return state.canHaveDumpedLimits() && (entry == nil || entry.Declared == nil)
	})
}

func (l *allocationTable) hasOtherCells(name domain.CellName) bool {
	_, isKnownCell := l.CellIndexes[name]
	return len(l.CellIndexes) > 1 || len(l.CellIndexes) == 1 && !isKnownCell
}

func (e *allocationEntry) recordLowest(first ordinal) {
	if e.Lowest == 0 || first < e.Lowest {
		e.Lowest = first
	}
}

// recordSequence raises the entry above everything that the cell has issued or holds. It
// returns true if that invalidates a granted range.
func (e *allocationEntry) recordSequence(state *sequence, isIDRangeContested bool) bool {
	// A ledger that was restored from a backup learns of later grants here.
	e.raiseBase(state.cellRange.base, state.cellRange.remapBase)
	e.raiseHigh(state.cellRange.last)

	// Rows of other cells' shares arrive by moves, so a high ID alone does not prove an explicit one.
	var unmanaged ordinal
	hasRenamedShare := state.hasRenamedShare() && state.actual.Last <= e.High
	if isIDRangeContested || !state.cellRange.contains(state.position) && !hasRenamedShare {
		unmanaged = state.position
	}
	if isIDRangeContested || state.highestID > e.High || state.isIDRangeOccupied || state.cellRange == (cellRange{}) && !hasRenamedShare {
		unmanaged = max(unmanaged, state.highestID)
	}
	if unmanaged == 0 {
		return false
	}

	hadGrants := e.hasGrants()
	previousBase := e.Base
	isFromShares := hadGrants && !state.isIDRangeOccupied && (unmanaged <= e.High && (state.hasRange() || state.isRemovedCell) || !state.isKnownCell && state.hasRange())
	e.raiseHigh(unmanaged)
	remaining := getDistance(unmanaged, e.getLimit(state))
	gap := remaining / narrowGapDivisor
	if remaining > minWideSpace {
		gap = max(minWideGap, min(getDistance(state.declared.Start, unmanaged), maxWideGap/wideGapFactor)*wideGapFactor)
	}
	if unmanaged+gap/2 > e.Base {
		remapBase := unmanaged + gap
		if isFromShares {
			remapBase = 0
		}
		e.raiseBase(unmanaged+gap, remapBase)
		e.High = max(e.High, e.Base)
	}
	return hadGrants && e.Base > previousBase
}

// reserveInitialRanges raises Base above the ranges that a migration gives the laterCellCount cells after that of state.
// The gap of recordSequence can be smaller, since only the ledger knows the integer columns that reference a bigint one.
func (e *allocationEntry) reserveInitialRanges(state *sequence, laterCellCount int) {
	size, maxSize := state.actual.Last-state.actual.First+1, getDistance(state.actual.Last, state.getLimit())/narrowGapDivisor
	base := state.actual.Last + min(min(size, maxWideIDRangeSize)*ordinal(laterCellCount), maxSize)
	e.raiseBase(base, base)
	e.raiseHigh(e.Base)
}

func (e *allocationEntry) hasGrants() bool { return e.High > e.Base }

func (e *allocationEntry) getRemapBase() ordinal { return cmp.Or(e.RemapBase, e.Base) }

// raiseBase lowers neither value.
func (e *allocationEntry) raiseBase(base, remapBase ordinal) {
	e.Base, e.RemapBase = max(e.Base, base), max(e.getRemapBase(), remapBase)
	if e.RemapBase >= e.Base {
		e.RemapBase = 0
	}
}

// raiseHigh also ends the repetition of the latest grant, whose range ends at High.
func (e *allocationEntry) raiseHigh(high ordinal) {
	if high > e.High {
		e.High, e.GrantRequest = high, 0
	}
}

// getKnownLimit ignores the guessed limit, and an inferred one that existing IDs already contradict.
func (e *allocationEntry) getKnownLimit(state *sequence) ordinal {
	if max(e.High, state.position) <= state.inferredLimit {
		return state.getCellLimit()
	}
	return min(state.getLimit(), state.getDependentLimit())
}

// getLimit also applies the guessed limit and that of the other cells, until shortly before they would deny a share.
func (e *allocationEntry) getLimit(state *sequence) ordinal {
	limit := e.getKnownLimit(state)
	if e.hasRoomBelowGuessedLimit(state, guessedLimitDivisor) {
		limit = min(limit, state.guessedLimit)
	}
	if e.hasRoomBelowCommonLimit(state) {
		limit = min(limit, e.CommonLimit)
	}
	return limit
}

func (e *allocationEntry) hasRoomBelowGuessedLimit(state *sequence, divisor ordinal) bool {
	return getDistance(max(e.High, state.position), state.guessedLimit) > getDistance(state.declared.Start, state.guessedLimit)/divisor
}

func (e *allocationEntry) isNearGuessedLimit(state *sequence, position ordinal) bool {
	return position <= state.guessedLimit && !e.hasRoomBelowGuessedLimit(state, guessedOrderDivisor)
}

func (e *allocationEntry) getRemaining(state *sequence) ordinal {
	return getDistance(e.High, e.getLimit(state))
}

func (e *allocationEntry) isWide(state *sequence) bool {
	return e.getRemaining(state) > minWideSpace
}

// canPreserveOrder also admits an int4 sequence, or an int8 one with an inferred limit, for the first quarter of that range.
// No move takes a sequence at position past a guessed limit, since the column that it stems from would overflow.
func (e *allocationEntry) canPreserveOrder(state *sequence, position ordinal) bool {
	if e.isNearGuessedLimit(state, position) {
		return false
	}
	limit := e.getKnownLimit(state)
	return getDistance(e.High, state.getLimit()) > minOrderedSpace &&
		getDistance(e.High, limit) > min(minWideSpace, getDistance(state.declared.Start, limit)/4*3)
}

func (e *allocationEntry) isIDRangeValid(state *sequence, lowerBound ordinal) bool {
	return state.isIDRangeCurrent && !state.isIDRangeOccupied && state.cellRange.contains(state.position) &&
		state.position > max(e.Base, lowerBound)
}

// grantIDRange takes the next range. It returns false if the sequence is exhausted.
func (e *allocationEntry) grantIDRange(state *sequence, lowerBound ordinal, request uint64) (cellRange, bool) {
	if e.GrantRequest == request && e.GrantFirst > max(e.Base, lowerBound, state.position) {
		return cellRange{e.GrantFirst, e.High, e.Base, e.getRemapBase()}, true
	}
	limit := e.getKnownLimit(state)
	remaining := getDistance(e.High, limit)
	// A cell with ample room of its own is not made to overflow early because of another cell's IDs.
	divisor := ordinal(exhaustionDivisor)
	if state.isKnownCell {
		divisor = knownCellExhaustionDivisor
	}
	isExhausted := !state.hasRange() && remaining < getDistance(state.declared.Start, limit)/divisor && remaining < getDistance(state.position, limit)/2
	size := e.getIDRangeSize(state)
	if (isExhausted && !e.isWide(state)) || size/state.step < minStepCount {
		return cellRange{}, false
	}
	granted := cellRange{e.High + 1, e.High + size, e.Base, e.getRemapBase()}
	e.GrantRequest, e.GrantFirst = request, granted.first
	if state.cellRange.last == e.High && e.isIDRangeValid(state, lowerBound) {
		granted.first = state.cellRange.first
		e.GrantRequest, e.GrantFirst = 0, 0
	}
	e.High = granted.last
	e.recordLowest(granted.first)
	return granted, true
}

// canMeetDemand requires a larger share, or else a job that reloads a table all the time would use up the sequence.
func (e *allocationEntry) canMeetDemand(state *sequence) bool {
	return state.demand > 0 && e.getIDRangeSize(state) > state.cellRange.last-state.cellRange.first+1
}

// getIDRangeSize returns twice the cell's recent consumption, within bounds.
func (e *allocationEntry) getIDRangeSize(state *sequence) ordinal {
	consumed := getDistance(state.declared.Start, state.position)
	if state.cellRange.contains(state.position) {
		consumed = state.position - state.cellRange.first
	} else if state.hasAppliedLimits {
		consumed = getDistance(state.actual.First, state.position)
	}
	doubled := 2 * min(max(consumed, state.demand), maxWideIDRangeSize/2)
	remaining := e.getRemaining(state)
	minSize := remaining / minNarrowIDRangeDivisor
	if e.isWide(state) {
		minSize = max(minWideIDRangeSize, min(state.step, maxWideIDRangeSize/minWideStepCount)*minWideStepCount)
	}
	return min(max(doubled, minSize, state.step*minStepCount), remaining/maxIDRangeDivisor)
}
