package cutover

import (
	"context"
	"log/slog"
)

// SealedStep is work of an attempt that needs the sealed source and the complete target.
type SealedStep struct {
	// Name prefixes its error, and names its failpoints.
	Name string
	// Run aborts the attempt with an error. Its context ends at the drain's timeout, unless HasOwnTimeout.
	Run           func(context.Context) error
	HasOwnTimeout bool
	// Finish can be nil. It follows the activation or precedes the unsealing, also if Run was not called.
	// Its error cannot change the attempt's outcome, so whatever Run holds must also end with its session.
	Finish func(ctx context.Context, isActivated bool) error
}

func (cutover *Cutover) runSealedSteps(ctx, drainContext context.Context) error {
	for _, step := range cutover.SealedSteps {
		stepContext := drainContext
		if step.HasOwnTimeout {
			stepContext = ctx
		}
		if err := runStep(step.Name, new(float64), func() error { return step.Run(stepContext) }); err != nil {
			return explainTimeout(stepContext, err)
		}
	}
	return nil
}

func (cutover *Cutover) finishSealedSteps(ctx context.Context, isActivated bool) {
	for _, step := range cutover.SealedSteps {
		if step.Finish == nil {
			continue
		}
		if err := step.Finish(ctx, isActivated); err != nil {
			slog.WarnContext(ctx, "a step of the cutover did not finish", "tenant", cutover.Lease.Tenant, "step", step.Name, "error", err)
		}
	}
}
