package idrange

import (
	"slices"

	"github.com/cellshift/cellshift/internal/domain"
)

// A recovery's gap has room for 8,192 wide shares, or 34 narrow ones, of the smallest size.
const (
	wideRecoveryGap          = 1 << 45
	narrowRecoveryGapDivisor = 8
)

// lacksKnownCells is true if the ledger has not seen a cell that the cell of current has recorded, as in the middle of a recovery.
func (l *allocationTable) lacksKnownCells(current *survey) bool {
	return slices.ContainsFunc(current.knownCells, func(name domain.CellName) bool {
		_, isKnownCell := l.CellIndexes[name]
		return !isKnownCell && name != current.cellName && !slices.Contains(l.RemovedCells, name)
	})
}

// skipUnknownRanges precedes a grant that cannot wait for the missing cells, whose shares can follow High.
func (e *allocationEntry) skipUnknownRanges(state *sequence) {
	if e.HasRecoveryGap || !e.hasGrants() {
		return
	}
	e.HasRecoveryGap = true
	e.raiseHigh(e.High + min(wideRecoveryGap, e.getRemaining(state)/narrowRecoveryGapDivisor))
}
