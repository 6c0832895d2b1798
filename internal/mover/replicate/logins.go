package replicate

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// checkLogins keeps a cutover from sending the tenant's clients to a cell that refuses them.
func (cellChecks *cellChecker) checkLogins(ctx context.Context) (*waitReason, error) {
	response, err := cellChecks.Authority.CheckLogins(ctx, &cellshiftv1.CheckLoginsRequest{Lease: cellChecks.JobLease})
	switch {
	case connect.CodeOf(err) == connect.CodeAborted:
		return newWaitReason("the routers to log in to the target: %v", err), nil
	case err != nil:
		return nil, fmt.Errorf("check the routers' logins: %w", err)
	case response.GetFailure() != "":
		return newWaitReason("the routers to log in to the target: %s", response.GetFailure()), nil
	default:
		return nil, nil
	}
}
