package replicate

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/util/errgroup"
)

// checkForeignKeys precedes the first transfer. An orphan changes its cell's catalog, and so ends the run.
func (run *run) checkForeignKeys(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return run.checkCellForeignKeys(ctx, run.source) })
	group.Go(func() error { return run.checkCellForeignKeys(ctx, run.target) })
	return group.Wait()
}

func (run *run) checkCellForeignKeys(ctx context.Context, endpoint *cells.Endpoint) error {
	var hasRead atomic.Bool
	cell := refcheck.Cell{Name: endpoint.Name, Schema: endpoint.Catalog.Schema, Pool: endpoint.Reads}
	search := refcheck.OrphanSearch{Cell: cell, Limiter: func(ctx context.Context, read func() error) error {
		hasRead.Store(true)
		run.Status.SetWaitingFor(fmt.Sprintf("the first search for rows of cell %s that violate a foreign key", endpoint.Name))
		return run.throttle.RunRead(ctx, read)
	}}
	violated, err := search.CheckEnforcedLinks(ctx)
	if hasRead.Load() {
		run.Status.SetWaitingFor("")
	}
	if err == nil && violated != nil {
		run.Logger.Warn("a row violates a validated foreign key, so the cell no longer relies on its foreign keys", "cell", endpoint.Name, "reference", violated.String())
		err = endpoint.CheckCatalog(ctx)
	}
	if err != nil {
		return fmt.Errorf("check the foreign keys of cell %s: %w", endpoint.Name, err)
	}
	return nil
}
