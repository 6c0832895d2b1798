package cutover

import (
	"context"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
)

// SealedStep is work of an attempt that needs the sealed source and the complete target.
type SealedStep struct {
	// Name prefixes its error, and names its failpoints.
	Name string
	// Run aborts the attempt with an error. Its context ends at the drain's timeout, unless HasOwnTimeout.
	Run           func(context.Context, domain.Attempt) error
	HasOwnTimeout bool
}

func (cutover *Cutover) runSealedSteps(ctx, drainContext context.Context) error {
	if len(cutover.SealedSteps) == 0 {
		return nil
	}
	for _, step := range cutover.SealedSteps {
		stepContext := drainContext
		if step.HasOwnTimeout {
			stepContext = ctx
		}
		if err := runStep(step.Name, new(float64), func() error { return step.Run(stepContext, cutover.attempt) }); err != nil {
			return explainTimeout(stepContext, err)
		}
	}
	// A step with its own timeout can outlast drainContext.
	ctx, cancel := context.WithTimeout(ctx, cutover.Limits.GetDrainTimeout())
	defer cancel()
	return fence.ClearPendingSteps(ctx, cutover.Target, cutover.Lease.Tenant, cutover.attempt)
}
