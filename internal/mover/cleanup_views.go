package mover

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/schemadiff"
)

const (
	viewLockTryCount   = 20
	viewLockRetryDelay = 250 * time.Millisecond
)

// removeCopyFromViews refreshes the materialized views that can hold the deleted rows. A view that cannot be refreshed
// keeps them until the application refreshes it, and must not keep the tenant's fenced state on the cell.
func (job *job) removeCopyFromViews(ctx context.Context, target *cells.Endpoint) error {
	views, err := schemadiff.ListDerivedViews(ctx, schemadiff.Cell{Name: target.Name, Pool: target.DefinitionChecks, Schema: target.Catalog.Schema})
	if err != nil {
		return err
	}
	defer job.status.SetWaitingFor("")
	for _, view := range views {
		job.status.SetWaitingFor(fmt.Sprintf("%s on cell %s", view.GetRefreshSQL(), target.Name))
		for range viewLockTryCount {
			if _, err = view.Refresh(ctx, target.Snapshots, job.lease.Tenant); !pg.HasCode(err, pgerrcode.LockNotAvailable) || pg.Sleep(ctx, viewLockRetryDelay) != nil {
				break
			}
		}
		if ctx.Err() != nil || pg.IsOutage(err) {
			return fmt.Errorf("refresh materialized view %s: %w", view.Name, cmp.Or(context.Cause(ctx), err))
		}
		if err != nil {
			job.logger.Warn("a materialized view keeps the tenant's rows until its next refresh", "cell", target.Name, "view", view.Name, "error", err)
		}
	}
	return nil
}
