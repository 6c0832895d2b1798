package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

type acceptedWrite struct {
	start, end time.Duration
	cell       CellIndex
}

// checkOwnership looks for times of the recorded moves such that every write overlaps
// a period in which its cell was the only owner. It delays each move until its deadline
// passes or a write requires it. A later move leaves more options for the remaining
// writes, so if these times fail, all times do.
func checkOwnership(report *Report, tenant TenantID, owner CellIndex, moves []move, writes []acceptedWrite) {
	slices.SortFunc(writes, func(a, b acceptedWrite) int { return cmp.Compare(a.end, b.end) })
	ownedUntil := map[CellIndex]time.Duration{}
	applyNextMove := func(at time.Duration) {
		ownedUntil[owner] = at
		owner, moves = moves[0].target, moves[1:]
	}
	for _, write := range writes {
		for len(moves) > 0 && moves[0].deadline < write.end {
			applyNextMove(moves[0].deadline)
		}
		if until, wasOwner := ownedUntil[write.cell]; write.cell == owner || wasOwner && write.start <= until {
			continue
		}
		if !slices.ContainsFunc(moves, func(next move) bool { return next.target == write.cell }) {
			report.addViolation(TwoOwners, fmt.Sprintf("cell %d accepted a write of tenant %d between %v and %v, when cell %d was the owner",
				write.cell, tenant, write.start, write.end, owner))
			continue
		}
		for owner != write.cell {
			applyNextMove(write.end)
		}
	}
}
