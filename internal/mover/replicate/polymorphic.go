package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/preflight"
)

// checkPolymorphicTypes is a cutover gate. No round sees a row of a type that the application has begun to use since the preflight.
// Its reads are not throttled, because they delay the round loop.
func (boundary *boundaryChecker) checkPolymorphicTypes(ctx context.Context) (*waitReason, error) {
	request := cells.NewPreflightRequest(boundary.Lease.Tenant, boundary.source, boundary.target, boundary.specification.GetOnCollision())
	problems, err := preflight.CheckNewTypes(ctx, request)
	if err != nil || len(problems) == 0 {
		return nil, err
	}
	return newWaitReason("the operator to resolve a polymorphic type: %s; %s", problems[0].GetDescription(), problems[0].GetRemedy()), nil
}
