package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// GlobalKind is the type of an operation on a row of a global table.
type GlobalKind uint8

// An insert creates version 0, and an update increments it. Both, and a deletion, run on the home.
const (
	// GlobalInsert can be repeated for one key, as when two people sign up with one address. The unique index refuses all but one.
	GlobalInsert GlobalKind = iota
	GlobalUpdate
	GlobalDelete
	GlobalHomeRead
	// GlobalTenantRead reads the row on the tenant's current cell.
	GlobalTenantRead
	// GlobalReference inserts a row of the tenant with a foreign key ON DELETE CASCADE. Found is false for a violation of that key.
	GlobalReference
)

// GlobalKey identifies a global row. A deleted key is never inserted again.
type GlobalKey int32

// GlobalOperation is one transaction on one global row. Found and Version are set if it was acknowledged.
type GlobalOperation struct {
	Kind       GlobalKind
	Key        GlobalKey
	Tenant     TenantID
	Start, End time.Duration
	Outcome    Outcome
	Found      bool
	Version    int64
}

// GlobalState is the database after all clients have stopped and every replica has caught up.
type GlobalState struct {
	// Versions has the rows of each cell.
	Versions []map[GlobalKey]int64
	// ReferenceCounts has the number of rows that reference each key, on their tenants' owners.
	ReferenceCounts map[GlobalKey]int64
}

// CheckGlobal compares operations with the promises for global rows:
//
//   - Every acknowledged write is present exactly once, on every cell, and a key is inserted once.
//   - A read on the home is never older than an earlier response.
//   - A tenant's read is never older than its earlier reads, also across a move.
//   - A tenant can reference a row as soon as its insertion is acknowledged.
//   - A deletion removes every reference, and nothing else removes one.
func CheckGlobal(operations []GlobalOperation, final GlobalState) *Report {
	report := &Report{OperationCount: int64(len(operations)), ViolationCounts: map[ViolationKind]int64{}}
	rows := map[GlobalKey]*globalHistory{}
	getRow := func(key GlobalKey) *globalHistory {
		if rows[key] == nil {
			rows[key] = &globalHistory{report: report, key: key}
		}
		return rows[key]
	}
	for _, operation := range operations {
		row := getRow(operation.Key)
		row.operations = append(row.operations, operation)
	}
	for _, versions := range final.Versions {
		for key := range versions {
			getRow(key)
		}
	}
	for _, row := range rows {
		row.checkResponses()
		row.checkDeletedReads()
		row.checkFinalState(final)
	}
	report.RowCount = int64(len(rows))
	return report
}

type globalHistory struct {
	report     *Report
	key        GlobalKey
	operations []GlobalOperation
}

func (row *globalHistory) addViolation(kind ViolationKind, format string, arguments ...any) {
	row.report.addViolation(kind, fmt.Sprintf("global row %d ", row.key)+fmt.Sprintf(format, arguments...))
}

// countWrites returns how many operations of kind have certainly taken effect, and how many at most.
func (row *globalHistory) countWrites(kind GlobalKind) (certainCount, possibleCount int64) {
	for _, operation := range row.operations {
		switch {
		case operation.Kind != kind:
		case operation.Outcome == OutcomeAcknowledged && operation.Found:
			certainCount++
			possibleCount++
		case operation.Outcome == OutcomeUnknown:
			possibleCount++
		}
	}
	return certainCount, possibleCount
}

func (row *globalHistory) checkResponses() {
	for _, later := range row.operations {
		if later.Outcome != OutcomeAcknowledged || later.Kind == GlobalInsert {
			continue
		}
		mayBeDeleted := slices.ContainsFunc(row.operations, func(other GlobalOperation) bool {
			return other.Kind == GlobalDelete && other.Outcome != OutcomeRefused && other.Start < later.End
		})
		for _, earlier := range row.operations {
			isSameTenant := earlier.Tenant == later.Tenant && earlier.Kind >= GlobalTenantRead
			if earlier.Outcome != OutcomeAcknowledged || earlier.End >= later.Start || !earlier.Found || later.Kind == GlobalTenantRead && !isSameTenant {
				continue
			}
			switch {
			case !later.Found && !mayBeDeleted:
				row.addViolation(StaleRead, "was absent for %+v after %+v", later, earlier)
			case !later.Found || later.Kind == GlobalReference:
			case earlier.Kind == GlobalDelete || later.Version < earlier.Version || later.Kind == GlobalUpdate && later.Version == earlier.Version:
				row.addViolation(StaleRead, "was older for %+v than for %+v", later, earlier)
			}
		}
	}
}

// checkDeletedReads finds a tenant that reads the row again after it has seen it disappear.
func (row *globalHistory) checkDeletedReads() {
	type sighting struct {
		tenant  TenantID
		isFound bool
	}
	reads := slices.DeleteFunc(slices.Clone(row.operations), func(read GlobalOperation) bool {
		return read.Kind != GlobalTenantRead || read.Outcome != OutcomeAcknowledged
	})
	slices.SortFunc(reads, func(left, right GlobalOperation) int { return cmp.Compare(left.End, right.End) })
	// firstEnds has the end of each tenant's first read that found the row, and of the first later one that did not.
	firstEnds := map[sighting]time.Duration{}
	for _, read := range reads {
		oppositeEnd, hasOpposite := firstEnds[sighting{read.Tenant, !read.Found}]
		followsOpposite := hasOpposite && oppositeEnd < read.Start
		if read.Found && followsOpposite {
			row.addViolation(StaleRead, "was present for %+v after its deletion", read)
		}
		if _, isKnown := firstEnds[sighting{read.Tenant, read.Found}]; !isKnown && (read.Found || followsOpposite) {
			firstEnds[sighting{read.Tenant, read.Found}] = read.End
		}
	}
}

func (row *globalHistory) checkFinalState(final GlobalState) {
	insertCount, possibleInsertCount := row.countWrites(GlobalInsert)
	updateCount, possibleUpdateCount := row.countWrites(GlobalUpdate)
	deleteCount, possibleDeleteCount := row.countWrites(GlobalDelete)
	referenceCount, possibleReferenceCount := row.countWrites(GlobalReference)
	if insertCount > 1 {
		row.addViolation(DuplicateWrite, "was inserted %d times", insertCount)
	}
	version, exists := final.Versions[0][row.key]
	for cell, versions := range final.Versions {
		if other, otherExists := versions[row.key]; other != version || otherExists != exists {
			row.addViolation(CorruptRow, "differs between cells 0 and %d", cell)
		}
	}
	switch count := final.ReferenceCounts[row.key]; {
	case !exists && insertCount > 0 && possibleDeleteCount == 0:
		row.addViolation(MissingRow, "is absent")
	case !exists && count > 0:
		row.addViolation(CorruptRow, "is absent, and has %d dangling references", count)
	case !exists:
	case possibleInsertCount == 0 || version > possibleUpdateCount || count > possibleReferenceCount:
		row.addViolation(UnexplainedState, "has version %d and %d references", version, count)
	case deleteCount > 0 || version < updateCount || count < referenceCount:
		row.addViolation(LostWrite, "has version %d and %d references after %d updates, %d references and %d deletions", version, count, updateCount, referenceCount, deleteCount)
	}
}
