package links

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

type eventKind string

const (
	beginReadCommitted  eventKind = "BEGIN"
	beginRepeatableRead eventKind = "BEGIN ISOLATION LEVEL REPEATABLE READ"
	executeOperation    eventKind = "execute"
	commitTransaction   eventKind = "COMMIT"
	waitForRounds       eventKind = "wait for rounds"
	// changeMoves is the batch's event of the moves, such as their start or a restart of the mover.
	changeMoves eventKind = "change the moves"
)

// event is one step of a schedule, which all histories of a batch share.
type event struct {
	kind                             eventKind
	transactionIndex, operationIndex int
}

func (e event) String() string {
	switch e.kind {
	case waitForRounds, changeMoves:
		return fmt.Sprintf("[%s]", e.kind)
	case executeOperation:
		return fmt.Sprintf("[T%d: operation %d]", e.transactionIndex, e.operationIndex+1)
	default:
		return fmt.Sprintf("[T%d: %s]", e.transactionIndex, e.kind)
	}
}

// generateSchedule returns transactions that commit in order. Most begin, and write or only take their snapshot, before the previous one commits.
func generateSchedule(random *rand.Rand, operationCount int, changesMoves bool) []event {
	var schedule, openEvents []event
	overlapShare := chooseItem(random, 0.0, 0.7, 1, 1)
	if changesMoves {
		overlapShare = 1
	}
	for operationIndex := 0; operationIndex < operationCount; {
		transactionIndex := operationIndex
		events := []event{{kind: chooseItem(random, beginReadCommitted, beginReadCommitted, beginRepeatableRead), transactionIndex: transactionIndex}}
		for isLast := false; !isLast; operationIndex++ {
			events = append(events, event{executeOperation, transactionIndex, operationIndex})
			isLast = operationIndex == operationCount-1 || random.IntN(6) > 0
		}
		earlyCount := 0
		if random.Float64() < overlapShare {
			earlyCount = len(events)
			if events[0].kind == beginRepeatableRead {
				earlyCount = chooseItem(random, 1, 1, earlyCount)
			}
		}
		schedule = slices.Concat(schedule, events[:earlyCount], openEvents)
		if len(openEvents) > 0 && random.Float64() < 0.3+0.6*overlapShare {
			schedule = append(schedule, event{kind: waitForRounds})
		}
		openEvents = slices.Concat(events[earlyCount:], []event{{kind: commitTransaction, transactionIndex: transactionIndex}})
	}
	schedule = append(schedule, openEvents...)
	if changesMoves {
		schedule = slices.Insert(schedule, 2+random.IntN(len(schedule)-2), event{kind: changeMoves})
	}
	return schedule
}
