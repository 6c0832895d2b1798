package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	deletedVersion = math.MaxInt64 // Absence is the last state of a row.
	endOfHistory   = time.Duration(math.MaxInt64)
	maxSearchSteps = 1 << 22
)

// rowHistory is everything known about one row.
type rowHistory struct {
	report     *Report
	tableName  string
	key        RowKey
	operations []Operation
	isSeeded   bool
	final      *RowState // nil if the owner has no such row.
}

func (row *rowHistory) addViolation(kind ViolationKind, format string, arguments ...any) {
	row.report.addViolation(kind, fmt.Sprintf("table %s %v: ", row.tableName, row.key)+fmt.Sprintf(format, arguments...))
}

func (row *rowHistory) checkHistory() {
	var acknowledged, unknown []*Operation
	for index := range row.operations {
		switch operation := &row.operations[index]; {
		case operation.Outcome == OutcomeAcknowledged:
			acknowledged = append(acknowledged, operation)
		case operation.Outcome == OutcomeUnknown && (operation.Kind == KindInsert || operation.Kind == KindUpdate):
			unknown = append(unknown, operation)
		}
	}
	row.checkRealTimeOrder(acknowledged)
	row.checkExistence(acknowledged)
	row.checkVersions(slices.DeleteFunc(acknowledged, func(operation *Operation) bool { return !operation.Found }), unknown)
}

// checkRealTimeOrder requires each response to be at least as new as every response
// that any client had received before the request began.
func (row *rowHistory) checkRealTimeOrder(acknowledged []*Operation) {
	byEnd := slices.SortedFunc(slices.Values(acknowledged), func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	slices.SortFunc(acknowledged, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	var newestVersion int64
	for _, operation := range acknowledged {
		for ; len(byEnd) > 0 && byEnd[0].End < operation.Start; byEnd = byEnd[1:] {
			newestVersion = max(newestVersion, byEnd[0].State.Version)
			if !byEnd[0].Found || byEnd[0].Kind == KindDelete {
				newestVersion = deletedVersion
			}
		}
		if !operation.Found || operation.State.Version >= newestVersion {
			continue
		}
		newest := fmt.Sprintf("version %d", newestVersion)
		if newestVersion == deletedVersion {
			newest = "its deletion"
		}
		row.addViolation(StaleRead, "cell %d returned version %d to a request that began at %v, after a client had seen %s",
			operation.Cell, operation.State.Version, operation.Start, newest)
	}
}

// checkExistence requires a delete for every absence, and absence after every delete.
func (row *rowHistory) checkExistence(acknowledged []*Operation) {
	firstDeleteStart, absenceKind := endOfHistory, MissingRow
	for _, operation := range row.operations {
		switch {
		case operation.Kind != KindDelete:
		case operation.Outcome == OutcomeUnknown, operation.isAcknowledgedWrite():
			firstDeleteStart = min(firstDeleteStart, operation.Start)
		case operation.Outcome == OutcomeRefused:
			absenceKind = RefusedWrite
		}
	}
	hasExisted, isDeleted := row.isSeeded, false
	for _, operation := range acknowledged {
		hasExisted = hasExisted || operation.Found
		if operation.isAcknowledgedWrite() && absenceKind == MissingRow {
			absenceKind = LostWrite
		}
		if !operation.Found && operation.End < firstDeleteStart {
			row.addViolation(StaleRead, "a request that ended at %v found no row, and no delete had begun", operation.End)
		} else if !operation.Found || operation.Kind == KindDelete {
			isDeleted = true
		}
	}
	if row.final != nil && isDeleted {
		row.addViolation(LostWrite, "the owner has the row after its deletion")
	}
	if row.final == nil && hasExisted && firstDeleteStart == endOfHistory {
		row.addViolation(absenceKind, "the owner lacks the row, and no delete can have committed")
	}
}

// checkVersions replays the responses in version order. Each state must follow from the
// previous one by the response's own write and by writes of unknown outcome, none twice.
func (row *rowHistory) checkVersions(responses, unknown []*Operation) {
	slices.SortFunc(responses, func(a, b *Operation) int {
		// KindRead is the lowest kind, so a write precedes the reads of its version.
		return cmp.Or(cmp.Compare(a.State.Version, b.State.Version), cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.End, b.End))
	})
	// The most recent candidates are the most likely to fill a gap.
	slices.SortFunc(unknown, func(a, b *Operation) int { return cmp.Compare(b.Start, a.Start) })
	if row.final != nil {
		responses = append(responses, &Operation{Kind: KindRead, State: *row.final, End: endOfHistory})
	}
	var current RowState
	isDeleted := false
	for _, response := range responses {
		previous := response.State
		if response.Kind != KindRead {
			previous = RowState{Version: previous.Version - 1, Checksum: previous.Checksum - response.Token}
		}
		switch {
		case isDeleted && response.End != endOfHistory:
			row.addViolation(LostWrite, "cell %d returned version %d, which follows the deletion", response.Cell, response.State.Version)
		case previous.Version < current.Version && response.End == endOfHistory:
			row.addViolation(LostWrite, "the owner has version %d, but a client saw version %d", previous.Version, current.Version)
		case previous.Version < current.Version:
			row.addViolation(LostWrite, "two acknowledged writes created version %d, one on cell %d at %v", current.Version, response.Cell, response.End)
		case previous != current:
			unknown = row.fillGap(current, previous, response.End, unknown)
		}
		current, isDeleted = response.State, isDeleted || response.Kind == KindDelete
	}
}

// fillGap finds the writes of unknown outcome that began by deadline and lead from one
// state to the other. It returns the writes that remain.
func (row *rowHistory) fillGap(from, to RowState, deadline time.Duration, unknown []*Operation) []*Operation {
	candidates := slices.DeleteFunc(slices.Clone(unknown), func(operation *Operation) bool { return operation.Start > deadline })
	count, sum := to.Version-from.Version, to.Checksum-from.Checksum
	search := subsetSearch{remainingSteps: maxSearchSteps}
	switch {
	case search.findSubset(candidates, count, sum):
		return slices.DeleteFunc(unknown, func(operation *Operation) bool { return slices.Contains(search.subset, operation) })
	case search.remainingSteps <= 0:
		row.report.addCount(&row.report.UnresolvedGapCount, 1)
	default:
		row.addViolation(row.classifyGap(count, sum), "no writes of unknown outcome lead from state %+v to %+v", from, to)
	}
	return unknown
}

func (row *rowHistory) classifyGap(count, sum int64) ViolationKind {
	for _, operation := range row.operations {
		if count != 1 || operation.Kind == KindRead || operation.Token != sum {
			continue
		}
		if operation.Outcome == OutcomeRefused {
			return RefusedWrite
		}
		return DuplicateWrite
	}
	return UnexplainedState
}

// subsetSearch solves subset sum by backtracking, with a limit on its steps.
type subsetSearch struct {
	remainingSteps int
	subset         []*Operation
}

// findSubset tries all subsets of a prefix of candidates before it extends the prefix.
func (search *subsetSearch) findSubset(candidates []*Operation, count, sum int64) bool {
	if count == 0 || sum <= 0 {
		return count == 0 && sum == 0
	}
	for last := count - 1; last < int64(len(candidates)) && search.remainingSteps > 0; last++ {
		search.remainingSteps--
		if search.findSubset(candidates[:last], count-1, sum-candidates[last].Token) {
			search.subset = append(search.subset, candidates[last])
			return true
		}
	}
	return false
}
