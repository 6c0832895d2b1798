package replicate

import (
	"context"
	"fmt"

	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/verify"
)

// checkForeignKeys precedes the first transfer. An orphan changes its cell's catalog, and so ends the run.
func (run *run) checkForeignKeys(ctx context.Context) error {
	for _, endpoint := range []*cells.Endpoint{run.source, run.target} {
		hasRead := false
		check := verify.ForeignKeyCheck{Pool: endpoint.Reads, Schema: endpoint.Catalog.Schema, RunRead: func(ctx context.Context, read func() error) error {
			hasRead = true
			run.Status.SetWaitingFor(fmt.Sprintf("the first search for rows of cell %s that violate a foreign key", endpoint.Name))
			return run.throttle.RunRead(ctx, read)
		}}
		description, err := check.CheckLinks(ctx)
		if hasRead {
			run.Status.SetWaitingFor("")
		}
		if err == nil && description != "" {
			run.Logger.Warn("a row violates a validated foreign key, so the cell no longer relies on its foreign keys", "cell", endpoint.Name, "row", description)
			err = endpoint.CheckCatalog(ctx)
		}
		if err != nil {
			return fmt.Errorf("check the foreign keys of cell %s: %w", endpoint.Name, err)
		}
	}
	return nil
}
