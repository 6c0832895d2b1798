package history

import (
	"fmt"
	"strings"
	"sync"
)

// ViolationKind names a broken guarantee.
type ViolationKind string

// The violations that Check detects.
const (
	LostWrite        ViolationKind = "lost write"        // An acknowledged write is absent.
	DuplicateWrite   ViolationKind = "duplicate write"   // A write took effect twice.
	RefusedWrite     ViolationKind = "refused write"     // A refused write took effect.
	UnexplainedState ViolationKind = "unexplained state" // No set of the recorded writes yields a row's state.
	StaleRead        ViolationKind = "stale read"        // A response was older than an earlier response.
	TwoOwners        ViolationKind = "two owners"        // A cell accepted a write while another cell owned the tenant.
	MissingRow       ViolationKind = "missing row"       // A row that no client deleted is absent.
	CorruptRow       ViolationKind = "corrupt row"       // A row has wrong column values, or exists twice.
	NeighbourError   ViolationKind = "neighbour error"   // A request of a tenant that stays failed, and no outage explains it.
)

const maxExamplesPerKind = 5

// Report is the result of Check.
type Report struct {
	OperationCount int64
	RowCount       int64 // Rows checked on their tenant's owner.
	// ForeignRowCount counts rows on a cell that does not own them, such as the copy
	// that a source keeps until the purge. They are not violations.
	ForeignRowCount int64
	// UnresolvedGapCount counts the cases in which a row had too many writes of unknown
	// outcome to determine which ones committed. Only their number was checked.
	UnresolvedGapCount int64
	// ExplainedErrorCount counts the neighbours' operations that failed during an outage.
	ExplainedErrorCount int64
	ViolationCounts     map[ViolationKind]int64
	Examples            []string // The first violations of each kind.

	mutex sync.Mutex
}

// GetError returns nil if the history is correct, and otherwise describes the violations.
func (report *Report) GetError() error {
	if len(report.ViolationCounts) == 0 {
		return nil
	}
	return fmt.Errorf("history has violations %v:\n  %s", report.ViolationCounts, strings.Join(report.Examples, "\n  "))
}

func (report *Report) addViolation(kind ViolationKind, description string) {
	report.mutex.Lock()
	defer report.mutex.Unlock()
	report.ViolationCounts[kind]++
	if report.ViolationCounts[kind] <= maxExamplesPerKind {
		report.Examples = append(report.Examples, string(kind)+": "+description)
	}
}

func (report *Report) addCount(counter *int64, count int64) {
	report.mutex.Lock()
	defer report.mutex.Unlock()
	*counter += count
}
