package replicate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// catalogWatch ends a run after DDL that affects its copy, and repeats the gates after any other. See journal/ddl-during-a-move.md.
type catalogWatch struct {
	source, target followedCell
	// isAuditOutdated is true if the run of an audit has continued through a rewrite.
	isAuditOutdated atomic.Bool
}

type followedCell struct {
	follower *cells.CatalogFollower
	// compared is the revision that the gates have read. The round loop assigns it, and the attempt that follows the gates reads it.
	compared *cells.Revision
}

func newCatalogWatch(unused unusedTableSearch) *catalogWatch {
	watch := &catalogWatch{}
	source, target := cells.NewCatalogFollowers(unused.source, unused.target, func(ctx context.Context, schema *tenancy.Schema, tableOIDs []uint32) bool {
		watch.isAuditOutdated.Store(unused.isAudit)
		return unused.areTablesUnused(ctx, schema, tableOIDs)
	})
	watch.source = followedCell{follower: source, compared: &cells.Revision{Endpoint: unused.source}}
	watch.target = followedCell{follower: target, compared: &cells.Revision{Endpoint: unused.target}}
	return watch
}

// checkAuditedCells precedes the record of a difference. It also fails after the rewrite of a table without the tenant's rows,
// since the audit's earlier snapshots can have had some. Equal chunks need no such check.
func (watch *catalogWatch) checkAuditedCells(ctx context.Context) error {
	if err := watch.checkCells(ctx); err != nil || !watch.isAuditOutdated.Load() {
		return err
	}
	return fmt.Errorf("%w: a table was truncated or rewritten during the copy audit, which has found a difference", catalog.ErrChanged)
}

// visitCells calls visit for both cells at once.
func (watch *catalogWatch) visitCells(visit func(*followedCell) error) error {
	var group errgroup.Group
	group.Go(func() error { return visit(&watch.source) })
	group.Go(func() error { return visit(&watch.target) })
	return group.Wait()
}

// watchCells returns only with an error, such as catalog.ErrChanged.
func (watch *catalogWatch) watchCells(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return watch.source.follower.Watch(ctx) })
	group.Go(func() error { return watch.target.follower.Watch(ctx) })
	return group.Wait()
}

// checkCells fails with catalog.ErrChanged if the run must restart.
func (watch *catalogWatch) checkCells(ctx context.Context) error {
	return watch.visitCells(func(cell *followedCell) error {
		_, err := cell.follower.Refresh(ctx)
		return err
	})
}

// getComparedCells returns the endpoints with which a gate after refreshCatalogs must read definitions.
func (watch *catalogWatch) getComparedCells() (source, target *cells.Endpoint) {
	return watch.source.compared.Endpoint, watch.target.compared.Endpoint
}

// setPhase records READY only after a check of the catalogs. The periodic check can lag, and its restart would wait for the writers that began since READY.
func (loop *roundLoop) setPhase(ctx context.Context, phase cellshiftv1.Phase) error {
	if phase == cellshiftv1.Phase_PHASE_READY && phase != loop.phase {
		if err := loop.catalogs.checkCells(ctx); err != nil {
			return err
		}
	}
	return loop.Replication.setPhase(ctx, phase)
}

// refreshCatalogs is a cutover gate. After DDL that has not ended the run, it repeats the checks of the run's start.
func (cellChecks *cellChecker) refreshCatalogs(ctx context.Context) (*waitReason, error) {
	if err := cellChecks.catalogs.visitCells(func(cell *followedCell) error {
		revision, err := cell.follower.Refresh(ctx)
		cell.compared = cmp.Or(revision, cell.compared)
		return err
	}); err != nil {
		return nil, err
	}
	source, target := cellChecks.catalogs.getComparedCells()
	if source == cellChecks.source && target == cellChecks.target {
		return nil, nil
	}
	if err := checkSchemas(ctx, source, target); err != nil {
		return newWaitReason("a schema that can be moved: %v", err), context.Cause(ctx)
	}
	return nil, nil
}

// checkCatalogsUnchanged is a late cutover gate. It spares the tenant a pause that checkCatalogsInPause would abort.
func (cellChecks *cellChecker) checkCatalogsUnchanged(ctx context.Context) (*waitReason, error) {
	err := cellChecks.checkCatalogsInPause(ctx)
	if errors.Is(err, cells.ErrOutdatedRevision) {
		return catalogChangeWait, nil
	}
	return nil, err
}

var catalogChangeWait = newWaitReason("the cutover's checks to pass without a change of either cell's schema")

// checkCatalogsInPause is a drain check. It fails after any DDL since refreshCatalogs, except for plain partitions that both cells have gained.
func (cellChecks *cellChecker) checkCatalogsInPause(ctx context.Context) error {
	added := map[*followedCell]*catalog.NewPartitions{&cellChecks.catalogs.source: new(catalog.NewPartitions), &cellChecks.catalogs.target: new(catalog.NewPartitions)}
	err := cellChecks.catalogs.visitCells(func(cell *followedCell) (err error) {
		*added[cell], err = cell.follower.CheckRevision(ctx, cell.compared)
		return err
	})
	if err == nil && *added[&cellChecks.catalogs.source] != *added[&cellChecks.catalogs.target] {
		err = fmt.Errorf("%w: they have gained different partitions", cells.ErrOutdatedRevision)
	}
	if errors.Is(err, cells.ErrOutdatedRevision) {
		return fmt.Errorf("%w: %w", errNotDrained, err)
	}
	return err
}

// checkSchemas returns a transfer.BlockedError unless both cells have equal tables, each with a rule and a current fence.
func checkSchemas(ctx context.Context, source, target *cells.Endpoint) error {
	if differences := tenancy.CompareSchemas(source.Catalog.Schema, target.Catalog.Schema); len(differences) > 0 {
		return &transfer.BlockedError{Cause: fmt.Errorf("the cells' schemas must become equal: %s", differences[0])}
	}
	var group errgroup.Group
	for _, endpoint := range []*cells.Endpoint{source, target} {
		group.Go(func() error {
			schema := endpoint.Catalog.Schema
			if len(schema.Unclassified) > 0 {
				return fmt.Errorf("table %s on %s needs a rule in the tenancy file", schema.Unclassified[0], endpoint.Name)
			}
			if err := endpoint.Preflights.Use(ctx, func(conn *pgx.Conn) error { return endpoint.FenceCheck.CheckInstalled(ctx, conn, schema) }); err != nil {
				return fmt.Errorf("cell %s: %w", endpoint.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return &transfer.BlockedError{Cause: err}
	}
	return nil
}
