package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/preflight"
)

// checkNullOwners is a cutover gate. It finds the rows that were written between the preflight and the export, and those that a migration has left without an owner.
func (run *run) checkNullOwners(ctx context.Context) (*waitReason, error) {
	request := cells.NewPreflightRequest(run.Lease.Tenant, run.source, run.target, run.specification.GetOnCollision())
	request.IsRevert = run.specification.GetIsReverse() || run.specification.GetIsRevert()
	problems, err := preflight.CheckNullOwners(ctx, request)
	if err != nil || len(problems) == 0 {
		return nil, err
	}
	return newWaitReason("the operator to resolve rows that the cutover could lose: %s; remedy: %s", problems[0].GetDescription(), problems[0].GetRemedy()), nil
}
