package idrange

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// recordCellLimit lowers CommonLimit to limit, or raises it once every cell has reported a wider one.
func (l *allocationTable) recordCellLimit(entry *allocationEntry, name domain.CellName, limit ordinal) {
	if entry.CommonLimit == 0 || limit <= entry.CommonLimit {
		entry.CommonLimit = limit
		delete(entry.WiderLimits, name)
		return
	}
	if entry.WiderLimits == nil {
		entry.WiderLimits = map[domain.CellName]ordinal{}
	}
	entry.WiderLimits[name] = limit
	if l.hasAllCells(maps.Keys(entry.WiderLimits)) {
		entry.CommonLimit = slices.Min(slices.Collect(maps.Values(entry.WiderLimits)))
		maps.DeleteFunc(entry.WiderLimits, func(_ domain.CellName, wider ordinal) bool { return wider == entry.CommonLimit })
	}
}

// recordAbsentSequences keeps a cell that lacks a sequence from limiting it.
func (l *allocationTable) recordAbsentSequences(current *survey) {
	for key, entry := range l.Sequences {
		if len(entry.WiderLimits) > 0 && !slices.ContainsFunc(current.sequences, func(state *sequence) bool { return state.String() == key }) {
			l.recordCellLimit(entry, current.cellName, math.MaxUint64)
		}
	}
}

// hasAllCells reports whether names includes every registered cell.
func (l *allocationTable) hasAllCells(names iter.Seq[domain.CellName]) bool {
	missing := maps.Clone(l.CellIndexes)
	if l.registeredCells != nil {
		maps.DeleteFunc(missing, func(name domain.CellName, _ int) bool { return l.registeredCells[name] == "" })
	}
	for name := range names {
		delete(missing, name)
	}
	return len(missing) == 0
}

func (e *allocationEntry) hasRoomBelowCommonLimit(state *sequence) bool {
	minRemaining := max(getDistance(state.declared.Start, e.CommonLimit)/guessedLimitDivisor, state.step*minStepCount*maxIDRangeDivisor)
	return getDistance(max(e.High, state.position), e.CommonLimit) > minRemaining
}

// ListSequencesBeyondCommonLimit returns the sequences whose values on the new cell name lie above the limit of another cell,
// which would get no further share. Like PlanJumps, it changes nothing.
func ListSequencesBeyondCommonLimit(ctx context.Context, store Store, name domain.CellName, dsn domain.DSN, schema *tenancy.Schema) (names []string, err error) {
	current, err := readAllocations(ctx, store)
	if err != nil || !current.hasOtherCells(name) {
		return nil, err
	}
	surveyed, err := readSurvey(ctx, name, dsn, schema)
	if err != nil {
		return nil, fmt.Errorf("read sequences on cell %s: %w", name, err)
	}
	for _, state := range surveyed.sequences {
		entry := current.getEntry(state)
		entry.reconcileDeclaredLimits(state)
		if limit := entry.CommonLimit; entry.High < limit && limit < state.getCellLimit() && limit <= max(state.position, state.highestID) {
			names = append(names, state.name)
		}
	}
	return names, nil
}
