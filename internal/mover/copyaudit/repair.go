package copyaudit

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
)

// PreserveMissingRows stores the rows of compared that the old copy has and the owner lacks, before a repair deletes them.
// They are explained differences, and so survive the purge. No size limit applies, since each record replaces a row.
// After a migration's write that has not restarted the audit yet, it also stores the rows with other values.
func PreserveMissingRows(ctx context.Context, applier *transfer.Applier, pair verify.Pair, compared transfer.TableRange) error {
	audit := &Audit{Applier: applier, precedesRepair: true, precedesDeletion: true}
	writes, err := listMigrationWrites(ctx, applier)
	if err == nil && slices.ContainsFunc(writes, func(write fence.MigrationWrite) bool { return !write.IsReported }) {
		audit.hasUniqueValues, err = readWasServed(ctx, applier)
	}
	if err != nil {
		return err
	}
	return audit.recordDifferences(ctx, pair, compared, true)
}

func listMigrationWrites(ctx context.Context, applier *transfer.Applier) (writes []fence.MigrationWrite, err error) {
	err = applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		writes, err = fence.ListUnauditedMigrationWrites(ctx, conn, applier.Lease.Tenant)
		return err
	})
	return writes, err
}

// readWasServed is false if the target has never served its copy, and so has no data of the tenant for a migration to move into it.
func readWasServed(ctx context.Context, applier *transfer.Applier) (wasServed bool, err error) {
	err = applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		status, err := fence.GetStatus(ctx, conn, applier.Lease.Tenant)
		wasServed = status.HasRetainedRows
		return err
	})
	return wasServed, err
}
