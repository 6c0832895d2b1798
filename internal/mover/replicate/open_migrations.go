package replicate

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/fence"
)

// checkOpenMigrations is a cutover gate. The rows of a table that is created in an open transaction would stay on the source.
func (run *run) checkOpenMigrations(ctx context.Context) (reason *waitReason, err error) {
	err = run.source.Reads.Use(ctx, func(conn *pgx.Conn) error {
		description, hasEventTriggers, err := fence.FindOpenCreation(ctx, conn)
		run.definitions.hasEventTriggers.Store(hasEventTriggers)
		if description != "" {
			reason = newWaitReason("a migration on %s that has created a table: %s", run.source.Name, fence.AddRemedy(description))
		}
		return err
	})
	return reason, err
}

// checkSourceCatalog is a drain check. The catalog is read last, so that it has a migration which has just committed.
func (run *run) checkSourceCatalog(ctx context.Context) error {
	if !run.definitions.hasEventTriggers.Load() {
		if reason, err := run.checkOpenMigrations(ctx); err != nil {
			return err
		} else if reason != nil {
			return fmt.Errorf("%w: waiting for %s", errNotDrained, reason.description)
		}
	}
	return run.source.CheckCatalog(ctx)
}
