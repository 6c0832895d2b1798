package history

import (
	"fmt"
	"slices"
	"time"
)

// maxErrorMessages bounds the memory of RecordErrorMessage.
const maxErrorMessages = 200_000

// outageClasses are the SQLSTATE classes that a failed server, router or connection can cause. The empty one is that of
// ErrorCode's zero value. Class 40 is absent: no outage explains a refusal of a tenant that has not moved.
var outageClasses = []string{"\x00\x00", "08", "53", "57", "58"}

// outage is a period in which an injected fault can make a cell unavailable to its clients.
type outage struct {
	cell       CellIndex
	start, end time.Duration
}

// BeginOutage notes a fault of cells, or of a router or network in front of them. Until endOutage is called, it
// explains the connection errors of their neighbours. A fault of a mover or a controller is no outage.
func (log *Log) BeginOutage(cells ...CellIndex) (endOutage func()) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	first := len(log.outages)
	for _, cell := range cells {
		log.outages = append(log.outages, outage{cell: cell, start: log.GetTime(), end: endOfHistory})
	}
	return func() {
		log.mutex.Lock()
		defer log.mutex.Unlock()
		for index := range cells {
			log.outages[first+index].end = log.GetTime()
		}
	}
}

// RecordErrorMessage keeps the message of the failed request that began at start, for the report.
func (log *Log) RecordErrorMessage(start time.Duration, message string) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.errorMessages) < maxErrorMessages {
		log.errorMessages[start] = message
	}
}

// GetErrorMessage returns what RecordErrorMessage has kept for the request that began at start, or "".
func (log *Log) GetErrorMessage(start time.Duration) string {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.errorMessages[start]
}

// checkNeighbourErrors requires an outage for each failed operation of a tenant that no move concerns.
func (checker *checker) checkNeighbourErrors(tableName string, operations []Operation) {
	for _, operation := range operations {
		tenant := operation.Key.Tenant
		if operation.Outcome == OutcomeAcknowledged || checker.database.IsMovingTenant(tenant) || len(checker.log.moves[tenant]) > 0 {
			continue
		}
		cell := checker.initialOwners[tenant]
		isExplained := slices.Contains(outageClasses, string(operation.Error[:2])) && slices.ContainsFunc(checker.log.outages, func(candidate outage) bool {
			return candidate.cell == cell && candidate.start <= operation.End && operation.Start <= candidate.end
		})
		if isExplained {
			checker.report.addCount(&checker.report.ExplainedErrorCount, 1)
			continue
		}
		checker.report.addViolation(NeighbourError, fmt.Sprintf("table %s %v on cell %d failed with %s between %s and %s: %s", tableName, operation.Key, cell, operation.Error,
			checker.log.formatTime(operation.Start), checker.log.formatTime(operation.End), checker.log.errorMessages[operation.Start]))
	}
}

// formatTime returns an operation's time as the servers' logs show it.
func (log *Log) formatTime(offset time.Duration) string {
	return log.origin.Add(offset).UTC().Format("15:04:05.000")
}
