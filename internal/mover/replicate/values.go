package replicate

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/data/transfer"
)

func (run *run) prepareApplier(ctx context.Context) error {
	if run.specification.GetIsReverse() {
		run.applier.DeferImmutableCollisions()
	}
	if err := run.applier.Prepare(ctx); err != nil {
		return err
	}
	return run.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		if err := transfer.ReleaseKeptRows(ctx, conn, run.Lease); err != nil {
			return err
		}
		if err := transfer.ConvertAssignments(ctx, conn, run.target.Catalog.Schema, run.Lease.Tenant); err != nil {
			return err
		}
		if err := transfer.DeleteInvalidParentKeys(ctx, conn, run.target.Catalog.Schema, run.Lease.Tenant); err != nil {
			return err
		}
		return transfer.AssignMigratedRows(ctx, conn, run.target.Catalog.Schema, run.Lease.Tenant)
	})
}
