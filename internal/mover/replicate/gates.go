package replicate

import (
	"context"
	"fmt"
	"log/slog"
	"time"
)

// waitReason says why a move cannot proceed yet. A nil *waitReason means that it can.
type waitReason struct {
	// description completes "waiting for" in the move's status.
	description string
}

func newWaitReason(format string, arguments ...any) *waitReason {
	return &waitReason{description: fmt.Sprintf(format, arguments...)}
}

// isScanWait reports whether reason only stands for a check in progress.
func (reason *waitReason) isScanWait() bool {
	return reason == referenceCheckScanWait || reason == indexScanWait || reason == orphanScanWait
}

// gateName identifies a gate in the status and the log. docs/internals/cutover.md lists the names.
type gateName string

// gate is a precondition of a cutover. To add one, write its check in a file of its own, and add it to listCutoverGates.
type gate struct {
	name gateName
	// check returns nil if the precondition holds. An error ends the run, and fails the move if it is transfer.ErrUnmovable.
	check func(context.Context) (*waitReason, error)
}

// runStep is work that needs a run's connections. Its error has the same effect as a gate's.
type runStep func(context.Context) error

// listStartSteps returns the steps that run in order at the start of every run, forward or reverse, when the export and the
// import have begun and run.applier exists. The chunks are loaded afterwards.
func (run *run) listStartSteps() []runStep {
	return []runStep{
		run.prepareApplier,
		run.cellChecks.discardFormerRequests,
		run.cellChecks.ensureExemption,
		run.sharedRows.scanSharedRows,
	}
}

// listCutoverGates returns the steps that run in order on the round loop, before a cutover attempt, when every chunk is verified and a cutover is
// allowed. They may be slow: rounds stay at their background interval until all have passed, and further rounds follow them.
// If one returns a reason, all run again after gateRetryDelay. A reverse job reaches them only in a revert.
func (run *run) listCutoverGates() []gate {
	return []gate{
		{"vacuum", run.maintainer.vacuumTarget},
		{"statistics", run.maintainer.retryAnalyses},
		{"cache-warming", run.maintainer.warmTargetCache},
		{"immutable-rows", run.sharedRows.requireImmutableRows},
		{"references", run.boundary.checkReferenceBoundary},
		{"catalogs", run.cellChecks.refreshCatalogs},
		{"index-entries", run.maintainer.checkIndexEntries},
		{"orphans", run.boundary.checkOrphans},
		{"standbys", run.cellChecks.checkStandbys},
		{"chunk-records", run.checkChunkRecords},
		{"definitions", run.cellChecks.checkDefinitionsAndSequences},
		{"supported-schema", run.cellChecks.checkSupportedSchema},
		{"event-triggers", run.cellChecks.checkEventTriggers},
		{"materialized-views", run.maintainer.refreshViews},
		{"roles", run.cellChecks.checkRoles},
		{"logins", run.cellChecks.checkLogins},
		{"global-tables", run.cellChecks.checkGlobalTables},
		{"polymorphic-types", run.boundary.checkPolymorphicTypes},
		{"boundary-writes", run.boundary.checkBoundaryWrites},
		{"null-owners", run.boundary.checkNullOwners},
		{"created-rows", run.sharedRows.requestCreatedRows},
		{"open-removals", run.boundary.checkOpenRemovals},
		{"unchanged-catalogs", run.cellChecks.checkCatalogsUnchanged},
		{"referenced-rows", run.boundary.checkReferencedRows},
	}
}

// listDrainChecks returns the steps that run inside the pause, concurrently with each other and with the final round. Each should take
// one round trip, on a pooled connection. An error aborts the attempt; errNotDrained does so without ending the run.
func (run *run) listDrainChecks() []runStep {
	return []runStep{
		run.cellChecks.checkCatalogsInPause,
		run.maintainer.checkSequences,
		run.cellChecks.checkDefinitionVersions,
		run.boundary.checkReferencedRowsInPause,
		run.boundary.checkBoundaryWritesInPause,
	}
}

// evaluateGates returns the reason of the first gate that does not pass, whose name stays in the status. Between the gates it samples the tenant's writers.
func (loop *roundLoop) evaluateGates(ctx context.Context) (*waitReason, error) {
	gates := loop.listCutoverGates()
	durations := make([]slog.Attr, 0, len(gates))
	defer func() { loop.Logger.Info("evaluated the cutover's gates", slog.GroupAttrs("gate", durations...)) }()
	for _, gate := range gates {
		loop.Status.SetGate(string(gate.name))
		start := time.Now()
		reason, err := gate.check(ctx)
		durations = append(durations, slog.Duration(string(gate.name), time.Since(start).Round(time.Millisecond)))
		if reason != nil || err != nil {
			return reason, err
		}
		if !loop.rounds.changeRate.isIdle(time.Now()) {
			if _, err := loop.sampleWriters(ctx); err != nil {
				return nil, err
			}
		}
	}
	loop.Status.SetGate("")
	return nil, nil
}
