package replicate

import (
	"context"
	"fmt"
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
	return reason == closureScanWait || reason == indexScanWait
}

// gate is a condition of a cutover. It returns nil if the condition holds. An error
// ends the run, and fails the move if it is transfer.ErrUnmovable.
type gate func(*run, context.Context) (*waitReason, error)

// runStep is work that needs a run's connections. Its error has the same effect as a gate's.
type runStep func(*run, context.Context) error

// startSteps run in order at the start of every run, forward or reverse, when the export and the
// import have begun and run.applier exists. The chunks are loaded afterwards.
var startSteps = []runStep{
	(*run).prepareApplier,
	(*run).discardFormerRequests,
	(*run).ensureExemption,
	(*run).scanSharedRows,
}

// cutoverGates run in order on the round loop, before a cutover attempt, when every chunk is verified and a cutover is
// allowed. They may be slow: rounds stay at their background interval until all have passed, and further rounds follow them.
// If one returns a reason, all run again after gateRetryDelay. A reverse job reaches them only in a revert.
var cutoverGates = []gate{
	(*run).vacuumTarget,
	(*run).warmTargetCache,
	(*run).requireCreatedRows,
	(*run).checkClosure,
	(*run).checkIndexEntries,
	(*run).checkStandbys,
	(*run).checkChunkRecords,
	(*run).checkDefinitionsAndSequences,
	(*run).checkSupportedSchema,
	(*run).checkOpenMigrations,
	(*run).refreshViews,
	(*run).checkLogins,
	(*run).checkGlobalTables,
	(*run).checkPolymorphicTypes,
	(*run).checkBoundaryWrites,
	(*run).checkNullOwners,
	(*run).requestCreatedRows,
	(*run).checkOpenRemovals,
	(*run).checkReferencedRows,
}

// drainChecks run inside the pause, concurrently with each other and with the final round. Each should take
// one round trip, on a pooled connection. An error aborts the attempt; errNotDrained does so without ending the run.
var drainChecks = []runStep{
	(*run).checkSourceCatalog,
	func(run *run, ctx context.Context) error { return run.target.CheckCatalog(ctx) },
	(*run).checkSequences,
	(*run).checkDefinitionVersions,
	(*run).checkReferencedRowsInPause,
	(*run).checkBoundaryWritesInPause,
}
