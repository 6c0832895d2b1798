package idrange

import (
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
)

const ledgerVersion = 1

// A sequence with more than minWideSpace values left is wide: it can afford a new share for
// each move. The others are narrow, and get fractions of what is left.
const (
	minWideSpace     = 1 << 48
	minWideShareSize = 1 << 32
	maxWideShareSize = 1 << 40
	minWideStepCount = 1 << 24
	minWideGap       = 1 << 33
	maxWideGap       = 1 << 40
	// wideGapFactor sizes the gap below the shares, into which remap shifts existing IDs.
	wideGapFactor = 16

	// minOrderedSpace is half of the int4 range.
	minOrderedSpace = 1 << 30

	narrowGapDivisor      = 32
	minNarrowShareDivisor = 256
	maxShareDivisor       = 8
	// A sequence with less than 1/exhaustionDivisor of its range left is exhausted.
	exhaustionDivisor = 64
	// A guessed limit applies while more than 1/guessedLimitDivisor of its range is left.
	guessedLimitDivisor = 16
	// A share is replaced when less than 1/reserveDivisor of it is left.
	reserveDivisor = 4
	minStepCount   = 8
)

// ledger is the authority's record. Its size is independent of the number of moves.
type ledger struct {
	Version int `json:"version"`
	// CellIndexes select the range in which a new sequence starts, before it has a share.
	CellIndexes map[domain.CellName]int `json:"cell_indexes"`
	Sequences   map[string]*ledgerEntry `json:"sequences"`
	// Sources has the cells whose IDs a move or its reverse replication may have copied.
	Sources map[domain.CellName]sourceHistory `json:"sources,omitempty"`

	// entriesByColumn is the index of the entries' Columns, which recordColumns builds.
	entriesByColumn map[columnKey][]*ledgerEntry
}

type ledgerEntry struct {
	// Base is above every known ID that was not issued from a share. Shares below it are invalid.
	Base ordinal `json:"base"`
	// High is the end of the highest range ever granted.
	High ordinal `json:"high"`
	// The latest grant, which is repeated for a concurrent or retried request.
	GrantRequest uint64  `json:"grant_request,omitempty"`
	GrantFirst   ordinal `json:"grant_first,omitempty"`
	// Columns has each column that a sequence of this name supplies, with the first cell on which it did.
	Columns map[columnKey]domain.CellName `json:"columns,omitempty"`
}

// allocation is what the ledger decided for one cell.
type allocation struct {
	cellIndex int
	grants    []grant
	// orderedNames are the sequences whose shares ascend with a move, which CheckOrder compares.
	orderedNames []string
	// exhaustedNames are the sequences that need a share and cannot get one.
	exhaustedNames []string
	// enforced has the other sequences.
	enforced []enforcedSequence
}

type grant struct {
	sequence *sequence
	share    share
}

func parseLedger(stored []byte) (*ledger, error) {
	current := &ledger{Version: ledgerVersion, CellIndexes: map[domain.CellName]int{}, Sequences: map[string]*ledgerEntry{}, Sources: map[domain.CellName]sourceHistory{}}
	if err := decodeLedger(stored, current); err != nil {
		return nil, err
	}
	if current.Version != ledgerVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", current.Version, ledgerVersion)
	}
	return current, nil
}

func updateLedger(ctx context.Context, store Store, change func(*ledger)) error {
	err := store.Update(ctx, func(stored []byte) ([]byte, error) {
		current, err := parseLedger(stored)
		if err != nil {
			return nil, err
		}
		change(current)
		return encodeLedger(current)
	})
	if err != nil {
		return fmt.Errorf("update sequence ledger: %w", err)
	}
	return nil
}

// allocateShares returns one allocation per survey. Each cell's ordered sequences end up above
// those of the cells before it. invalidatedShares is true if a Base passed a granted range.
func (l *ledger) allocateShares(surveys []*survey) (allocations []allocation, invalidatedShares bool) {
	for _, current := range surveys {
		current.holder = l.recordServerStart(current)
		invalidatedShares = l.recordColumns(current) || invalidatedShares
		_, isKnownCell := l.CellIndexes[current.cellName]
		for _, state := range current.sequences {
			entry := l.getEntry(state)
			state.isShareCurrent = state.shareHolder == current.holder
			// A lost ledger has granted the share of an unknown cell, and this one may have granted that range again.
			if entry.recordSequence(state, !isKnownCell && state.share != share{} && state.share.first <= entry.High) {
				invalidatedShares = true
			}
			l.synchronizeEntries(state)
		}
	}
	lowerBounds, columnBounds := map[sequenceKey]ordinal{}, map[columnKey]ordinal{}
	for _, current := range surveys {
		previousColumnBounds := maps.Clone(columnBounds)
		result := allocation{cellIndex: l.getCellIndex(current.cellName)}
		for _, state := range current.sequences {
			entry := l.getEntry(state)
			var lowerBound ordinal
			if entry.canPreserveOrder(state) && !current.hasStaleCache {
				lowerBound = lowerBounds[state.sequenceKey]
				for _, column := range state.columns {
					lowerBound = max(lowerBound, previousColumnBounds[column])
				}
			}
			held := state.share
			if !entry.isShareValid(state, lowerBound) || state.needsLargerShare || getDistance(state.position, held.last) < (held.last-held.first)/reserveDivisor {
				if granted, isGranted := entry.grantShare(state, lowerBound, hashRequest(current, state)); isGranted {
					held = granted
					l.synchronizeEntries(state)
					result.grants = append(result.grants, grant{state, granted})
				} else {
					result.exhaustedNames = append(result.exhaustedNames, state.name)
				}
			}
			if !slices.Contains(result.exhaustedNames, state.name) {
				result.enforced = append(result.enforced, enforcedSequence{sequenceKey: state.sequenceKey})
				if entry.canPreserveOrder(state) {
					result.orderedNames = append(result.orderedNames, state.name)
				}
			}
			lowerBounds[state.sequenceKey] = max(held.last, state.position, state.highestID)
			for _, column := range state.columns {
				columnBounds[column] = max(columnBounds[column], lowerBounds[state.sequenceKey])
			}
		}
		allocations = append(allocations, result)
	}
	for _, result := range allocations {
		for index, state := range result.enforced {
			result.enforced[index].high = l.Sequences[state.String()].High
		}
	}
	return allocations, invalidatedShares
}

func (l *ledger) getEntry(state *sequence) *ledgerEntry {
	key := state.String()
	if l.Sequences[key] == nil {
		l.Sequences[key] = &ledgerEntry{}
	}
	return l.Sequences[key]
}

func (l *ledger) getCellIndex(name domain.CellName) int {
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

// hashRequest identifies a request to replace one particular share of one database.
func hashRequest(current *survey, state *sequence) uint64 {
	hash := fnv.New64a()
	fmt.Fprint(hash, current.holder, state.share)
	return hash.Sum64()
}

// recordSequence raises the entry above everything that the cell has issued or holds. It
// returns true if that invalidates a granted range.
func (e *ledgerEntry) recordSequence(state *sequence, isShareContested bool) bool {
	// A ledger that was restored from a backup learns of later grants here.
	e.Base = max(e.Base, state.share.base)
	e.raiseHigh(state.share.last)

	// Rows of other cells' shares arrive by moves, so a high ID alone does not prove an explicit one.
	var unmanaged ordinal
	if isShareContested || !state.share.contains(state.position) && !e.isInLatestGrant(state) {
		unmanaged = state.position
	}
	if isShareContested || state.highestID > e.High || state.isShareOccupied || (state.share == share{} && !e.isInLatestGrant(state)) {
		unmanaged = max(unmanaged, state.highestID)
	}
	if unmanaged == 0 {
		return false
	}

	hadGrants := e.hasGrants()
	previousBase := e.Base
	e.raiseHigh(unmanaged)
	remaining := getDistance(unmanaged, e.getLimit(state))
	gap := remaining / narrowGapDivisor
	if remaining > minWideSpace {
		gap = max(minWideGap, min(getDistance(state.start, unmanaged), maxWideGap/wideGapFactor)*wideGapFactor)
	}
	if unmanaged+gap/2 > e.Base {
		e.Base = unmanaged + gap
		e.High = max(e.High, e.Base)
	}
	return hadGrants && e.Base > previousBase
}

func (e *ledgerEntry) hasGrants() bool { return e.High > e.Base }

// raiseHigh also ends the repetition of the latest grant, whose range ends at High.
func (e *ledgerEntry) raiseHigh(high ordinal) {
	if high > e.High {
		e.High, e.GrantRequest = high, 0
	}
}

// isInLatestGrant recognises a cell whose setval took effect before its share row committed.
// Its position is then at the very start of the granted range.
func (e *ledgerEntry) isInLatestGrant(state *sequence) bool {
	return e.GrantFirst != 0 && state.position >= e.GrantFirst && state.position-e.GrantFirst <= 2*state.step
}

// getKnownLimit ignores the guessed limit, and an inferred one that existing IDs already contradict.
func (e *ledgerEntry) getKnownLimit(state *sequence) ordinal {
	if max(e.High, state.position) <= state.inferredLimit {
		return min(state.limit, state.inferredLimit)
	}
	return state.limit
}

// getLimit also applies the guessed limit, until shortly before it would deny a share.
func (e *ledgerEntry) getLimit(state *sequence) ordinal {
	limit, highest := e.getKnownLimit(state), max(e.High, state.position)
	if getDistance(highest, state.guessedLimit) > getDistance(state.start, state.guessedLimit)/guessedLimitDivisor {
		limit = min(limit, state.guessedLimit)
	}
	return limit
}

func (e *ledgerEntry) getRemaining(state *sequence) ordinal {
	return getDistance(e.High, e.getLimit(state))
}

func (e *ledgerEntry) isWide(state *sequence) bool {
	return e.getRemaining(state) > minWideSpace
}

// canPreserveOrder also admits an int4 sequence, or an int8 one with an inferred limit, for the first quarter of that range.
// A guessed limit only reduces the size of the shares.
func (e *ledgerEntry) canPreserveOrder(state *sequence) bool {
	limit := e.getKnownLimit(state)
	return getDistance(e.High, state.limit) > minOrderedSpace &&
		getDistance(e.High, limit) > min(minWideSpace, getDistance(state.start, limit)/4*3)
}

func (e *ledgerEntry) isShareValid(state *sequence, lowerBound ordinal) bool {
	return state.isShareCurrent && !state.isShareOccupied && state.share.contains(state.position) &&
		state.position > max(e.Base, lowerBound)
}

// grantShare takes the next range. It returns false if the sequence is exhausted.
func (e *ledgerEntry) grantShare(state *sequence, lowerBound ordinal, request uint64) (share, bool) {
	if e.GrantRequest == request && e.GrantFirst > max(e.Base, lowerBound, state.position) {
		return share{e.GrantFirst, e.High, e.Base}, true
	}
	remaining, limit := e.getRemaining(state), e.getLimit(state)
	// A cell with ample room of its own is not made to overflow early because of another cell's IDs.
	isExhausted := remaining < getDistance(state.start, limit)/exhaustionDivisor && remaining < getDistance(state.position, limit)/2
	size := e.getShareSize(state)
	if (isExhausted && !e.isWide(state)) || size/state.step < minStepCount {
		return share{}, false
	}
	granted := share{e.High + 1, e.High + size, e.Base}
	e.GrantRequest, e.GrantFirst = request, granted.first
	if state.share.last == e.High && state.skippedCount == 0 && e.isShareValid(state, lowerBound) {
		granted.first = state.share.first
		e.GrantRequest, e.GrantFirst = 0, 0
	}
	e.High = granted.last
	return granted, true
}

// getShareSize returns twice the cell's recent consumption, within bounds.
func (e *ledgerEntry) getShareSize(state *sequence) ordinal {
	consumed := getDistance(state.start, state.position)
	if state.needsLargerShare {
		consumed = state.share.last - state.share.first
	} else if state.share.contains(state.position) {
		consumed = state.position - state.share.first - state.skippedCount
	}
	doubled := 2 * min(consumed, maxWideShareSize/2)
	remaining := e.getRemaining(state)
	minSize := remaining / minNarrowShareDivisor
	if e.isWide(state) {
		minSize = max(minWideShareSize, min(state.step, maxWideShareSize/minWideStepCount)*minWideStepCount)
	}
	return min(max(doubled, minSize, state.step*minStepCount), remaining/maxShareDivisor)
}
