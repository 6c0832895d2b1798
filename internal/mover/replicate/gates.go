package replicate

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
)

// waitReason says why a move cannot proceed yet. A nil *waitReason means that it can.
type waitReason struct {
	// description completes "waiting for" in the move's status.
	description string
}

func newWaitReason(format string, arguments ...any) *waitReason {
	return &waitReason{description: fmt.Sprintf(format, arguments...)}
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
	(*run).scanSharedRows,
}

// cutoverGates run in order on the round loop, before each cutover attempt, when every chunk is verified and
// a cutover is allowed. They may be slow: changes are spooled meanwhile, and another round follows them.
// If one returns a reason, all run again after gateRetryDelay. A reverse job reaches them only in a revert.
var cutoverGates = []gate{
	(*run).checkClosure,
	(*run).checkStandbys,
	(*run).checkChunkRecords,
	(*run).checkDefinitions,
	(*run).refreshViews,
	(*run).checkLogins,
}

// drainChecks run inside the pause, concurrently with each other and with the final round. Each should take
// one round trip, on a pooled connection. An error aborts the attempt; errNotDrained does so without ending the run.
var drainChecks = []runStep{
	func(run *run, ctx context.Context) error { return run.source.CheckCatalog(ctx) },
	func(run *run, ctx context.Context) error { return run.target.CheckCatalog(ctx) },
	(*run).checkSequences,
	(*run).checkDefinitionVersions,
}

// checkStandbys exists because the pause waits only for streaming standbys. Another one, if promoted, would know nothing of the cutover.
func (run *run) checkStandbys(ctx context.Context) (*waitReason, error) {
	for _, endpoint := range []*cells.Endpoint{run.source, run.target} {
		address, err := pg.FindDetachedStandby(ctx, endpoint.DSN)
		if err != nil {
			return nil, err
		}
		if address != "" {
			return newWaitReason("standby %s of %s to stream from its primary, or to be stopped", address, endpoint.Name), nil
		}
	}
	return nil, nil
}
