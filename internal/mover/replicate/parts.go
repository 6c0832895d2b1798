package replicate

import (
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/feature/assignment"
)

// runParts divides the work of a run. Each part has the state that only it changes.
type runParts struct {
	boundary   *boundaryChecker
	sharedRows *sharedRowCopier
	auditor    *auditor
	maintainer *targetMaintainer
	cellChecks *cellChecker
}

func newRunParts(run *run) runParts {
	return runParts{
		boundary: &boundaryChecker{run}, sharedRows: &sharedRowCopier{run: run}, auditor: &auditor{run}, cellChecks: &cellChecker{run: run},
		maintainer: &targetMaintainer{run: run, refreshLock: refreshLock{requests: make(chan []string, 1)}},
	}
}

// boundaryChecker checks that no reference or write crosses the tenant's boundary.
type boundaryChecker struct{ *run }

// sharedRowCopier assigns and copies the rows of shared and immutable tables.
type sharedRowCopier struct {
	*run
	// assignmentWait belongs to the round loop.
	assignmentWait assignment.Wait
}

// auditor compares an old copy with the owner, and preserves and restores its rows.
type auditor struct{ *run }

// targetMaintainer prepares the target's space, statistics, caches, sequences, indexes and materialized views for the tenant.
type targetMaintainer struct {
	*run
	isTargetVacuumed atomic.Bool
	refreshLock      refreshLock
	// analysisDeadline belongs to the round loop. It is zero until the gates first run.
	analysisDeadline time.Time
}

// cellChecker checks the definitions, roles, standbys and global tables of both cells, before and during a cutover.
type cellChecker struct {
	*run
	exemption exemptionState
}
