package replicate

import (
	"context"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/preflight"
)

// checkSupportedSchema repeats preflight's checks of the catalogs, which a migration can have changed since.
func (cellChecks *cellChecker) checkSupportedSchema(ctx context.Context) (*waitReason, error) {
	source, target := cellChecks.catalogs.getComparedCells()
	request := cells.NewPreflightRequest(cellChecks.Lease.Tenant, source, target, cellChecks.specification.GetOnCollision())
	request.IsRevert = cellChecks.GetSpecification().GetIsReverse() || cellChecks.GetSpecification().GetIsRevert()
	problems, err := preflight.CheckCatalogs(ctx, request, cellChecks.mapping)
	if err != nil || len(problems) == 0 {
		return nil, err
	}
	return newWaitReason("a schema that can be moved: %s; remedy: %s", problems[0].GetDescription(), problems[0].GetRemedy()), nil
}
