package controller

import (
	"context"
	"fmt"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/textformat"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

// maxCapacityFraction leaves room for the error of the estimates, and for the cell's growth during the move.
const maxCapacityFraction = 0.9

func (c *controller) setCapacity(ctx context.Context, name string, capacityBytes int64) error {
	_, err := c.store.Cells.Update(ctx, name, func(record *authorityv1.Cell) error {
		if record.GetState() == authorityv1.CellState_CELL_STATE_UNSPECIFIED {
			return authority.NewError(authority.ErrNotFound, "cell %s is not registered", name)
		}
		record.CapacityBytes = capacityBytes
		return nil
	})
	return err
}

// addCapacityCheck compares what plan needs with the target's capacity. The result is a warning, because both sides are estimates.
func (c *controller) addCapacityCheck(plan *cellshiftv1.Plan, planned authority.Tenant, target string) {
	if plan.GetTargetBytes() == 0 {
		return
	}
	cell, view := c.describeCells()[target], c.scheduler.NewStatusView()
	plan.TargetCapacityBytes, plan.TargetUsedBytes = cell.GetCapacityBytes(), cell.GetSizeBytes()+cell.GetRetainedWalBytes()
	for _, tenant := range c.fleet.ListTenantsWithJob() {
		if job := tenant.GetJob(); job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD && job.GetTarget() == target && tenant.Key != planned.Key {
			// The other tenant has the same schema, and so about the same share of indexes.
			progress := view.GetMove(tenant, false).GetProgress()
			plan.TargetUsedBytes += int64(float64(max(0, progress.GetBytesEstimated()-progress.GetBytesCopied())) * float64(plan.GetTargetBytes()) / float64(max(1, plan.GetBytes())))
		}
	}
	neededBytes := plan.GetTargetBytes() + plan.GetTargetPeakWalBytes()
	if capacity := plan.GetTargetCapacityBytes(); capacity > 0 && float64(plan.GetTargetUsedBytes()+neededBytes) > maxCapacityFraction*float64(capacity) {
		plan.Problems = append(plan.Problems, &cellshiftv1.Problem{
			Check: "capacity",
			Description: fmt.Sprintf("the move needs about %s with its WAL, which fills cell %s to %.0f%% of its capacity of %s", textformat.FormatBytes(neededBytes), target,
				100*float64(plan.GetTargetUsedBytes()+neededBytes)/float64(capacity), textformat.FormatBytes(capacity)),
			Remedy: "choose another target, purge its old copies, or enlarge its disk and repeat `cellshift cell add` with --capacity",
		})
	}
}
