package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/preflight"
)

// checkNullOwners is a cutover gate. It finds the rows that were written between the preflight and the export, and those that a migration has left without an owner.
func (boundary *boundaryChecker) checkNullOwners(ctx context.Context) (*waitReason, error) {
	request := cells.NewPreflightRequest(boundary.Lease.Tenant, boundary.source, boundary.target, boundary.specification.GetOnCollision())
	request.IsRevert = boundary.specification.GetIsReverse() || boundary.specification.GetIsRevert()
	problems, err := preflight.CheckNullOwners(ctx, request)
	if err != nil || len(problems) == 0 {
		return nil, err
	}
	return newWaitReason("the operator to resolve rows that the cutover could lose: %s; remedy: %s", problems[0].GetDescription(), problems[0].GetRemedy()), nil
}
