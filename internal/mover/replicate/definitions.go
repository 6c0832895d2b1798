package replicate

import (
	"context"
	"fmt"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// definitionState is what the gates have established about the target.
type definitionState struct {
	comparison schemadiff.Result
	views      viewState
	// tenantSequences has the quoted names of the sequences that move with the tenant.
	tenantSequences []string
}

// getDefinitionCells returns the cells with the tables that refreshCatalogs has found.
func (watch *catalogWatch) getDefinitionCells() (source, target schemadiff.Cell) {
	newCell := func(revision *cells.Revision) schemadiff.Cell {
		return schemadiff.Cell{Name: revision.Name, Pool: revision.DefinitionChecks, Schema: revision.Catalog.Schema}
	}
	return newCell(watch.source.compared), newCell(watch.target.compared)
}

// checkDefinitions waits instead of failing the move, since a migration reaches one cell before the other.
func (cellChecks *cellChecker) checkDefinitions(ctx context.Context) (*waitReason, error) {
	source, target := cellChecks.catalogs.getDefinitionCells()
	result, err := cellChecks.target.Comparisons.Compare(ctx, source, target)
	if pg.HasCode(err, pgerrcode.LockNotAvailable) {
		return newWaitReason("a migration to release its locks: %v", err), nil
	} else if err != nil {
		return nil, err
	}
	if blocking := result.ListBlocking(); len(blocking) > 0 {
		return newWaitReason("the cells' schemas to become equal; difference 1 of %d: %s; remedy: %s",
			len(blocking), blocking[0].Description, schemadiff.GetRemedy(cellChecks.source.Name, cellChecks.target.Name, blocking[0], blocking)), nil
	}
	cellChecks.definitions.comparison = result
	failpoint.Reach("gate/after-definitions")
	return nil, nil
}

// checkDefinitionVersions fails if a definition has changed since checkDefinitions.
func (cellChecks *cellChecker) checkDefinitionVersions(ctx context.Context) error {
	var group errgroup.Group
	compared := cellChecks.definitions.comparison
	for endpoint, expected := range map[*cells.Endpoint]schemadiff.CellVersion{cellChecks.source: compared.SourceVersion, cellChecks.target: compared.TargetVersion} {
		group.Go(func() error {
			isOutdated, err := expected.IsOutdated(ctx, endpoint.DefinitionChecks)
			if err == nil && isOutdated {
				return fmt.Errorf("%w: a definition on cell %s has changed since the cells were compared", errNotDrained, endpoint.Name)
			}
			return err
		})
	}
	return group.Wait()
}
