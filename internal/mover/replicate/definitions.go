package replicate

import (
	"context"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"
	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/preflight"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schemadiff"
)

// definitionState is what the gates have established about the target.
type definitionState struct {
	comparison schemadiff.Result
	views      viewState
	// tenantSequences has the quoted names of the sequences that move with the tenant.
	tenantSequences []string
	// hasNewSequences is true if the target has a sequence of the tenant that the source has yet to get.
	hasNewSequences bool
	// hasEventTriggers is true if the source had the event triggers at the last gate.
	hasEventTriggers atomic.Bool
}

func newComparedCell(endpoint *cells.Endpoint) schemadiff.Cell {
	return schemadiff.Cell{Name: endpoint.Name, Pool: endpoint.DefinitionChecks, Schema: endpoint.Catalog.Schema}
}

// checkDefinitions waits instead of failing the move, since a migration reaches one cell before the other.
func (run *run) checkDefinitions(ctx context.Context) (*waitReason, error) {
	result, err := run.target.Comparisons.Compare(ctx, newComparedCell(run.source), newComparedCell(run.target))
	if pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return newWaitReason("a migration to release its locks: %v", err), nil
	} else if err != nil {
		return nil, err
	}
	if blocking := result.ListBlocking(); len(blocking) > 0 {
		return newWaitReason("the cells' schemas to become equal; difference 1 of %d: %s; remedy: %s",
			len(blocking), blocking[0].Description, schemadiff.GetRemedy(run.source.Name, run.target.Name, blocking[0], blocking)), nil
	}
	run.definitions.comparison = result
	failpoint.Reach("gate/after-definitions")
	return nil, nil
}

// checkSupportedSchema repeats preflight's checks of the catalogs, which a migration can have changed since.
func (run *run) checkSupportedSchema(ctx context.Context) (*waitReason, error) {
	request := cells.NewPreflightRequest(run.Lease.Tenant, run.source, run.target, run.specification.GetOnCollision())
	problems, err := preflight.CheckCatalogs(ctx, request, run.mapping)
	if err != nil || len(problems) == 0 {
		return nil, err
	}
	return newWaitReason("a schema that can be moved: %s; remedy: %s", problems[0].GetDescription(), problems[0].GetRemedy()), nil
}

// checkDefinitionVersions fails if a definition has changed since checkDefinitions.
func (run *run) checkDefinitionVersions(ctx context.Context) error {
	var group errgroup.Group
	compared := run.definitions.comparison
	for endpoint, expected := range map[*cells.Endpoint]schemadiff.Version{run.source: compared.SourceVersion, run.target: compared.TargetVersion} {
		group.Go(func() error {
			version, err := schemadiff.ReadVersion(ctx, endpoint.DefinitionChecks)
			if err == nil && version != expected {
				return fmt.Errorf("%w: a definition on cell %s has changed since the cells were compared", errNotDrained, endpoint.Name)
			}
			return err
		})
	}
	return group.Wait()
}

// checkLogins keeps a cutover from sending the tenant's clients to a cell that refuses them.
func (run *run) checkLogins(ctx context.Context) (*waitReason, error) {
	response, err := run.Authority.CheckLogins(ctx, &cellshiftv1.CheckLoginsRequest{Lease: run.JobLease})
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
