package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/preflight"
)

// checkRoles is a cutover gate. It finds a role that has gained access to tenants' tables since the preflight, and so could read the old copy.
func (cellChecks *cellChecker) checkRoles(ctx context.Context) (*waitReason, error) {
	if !cellChecks.GetSpecification().GetChecksRoles() {
		return nil, nil
	}
	problems, err := preflight.CheckRoles(ctx, cells.NewPreflightRequest(cellChecks.Lease.Tenant, cellChecks.source, cellChecks.target, cellChecks.specification.GetOnCollision()))
	if err != nil || len(problems) == 0 {
		return nil, err
	}
	return newWaitReason("every role to be guarded or declared unguarded: %s; remedy: %s", problems[0].GetDescription(), problems[0].GetRemedy()), nil
}
