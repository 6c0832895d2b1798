package mover

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
)

// preserveUnauditedRows precedes the deletion of a copy. It stores the rows that differ from the owner's if a
// migration has written the copy since its last audit, or if hasLostWrites says that an owner has lost commits.
func (job *job) preserveUnauditedRows(ctx context.Context, target *cells.Endpoint, deletion cleanup.Purge, hasLostWrites bool) error {
	if err := fence.RecordUnfencedTables(ctx, target.Control, deletion.Schema); err != nil {
		return err
	}
	writes, err := fence.ListUnauditedMigrationWrites(ctx, target.Control, job.lease.Tenant)
	if err != nil || len(writes) == 0 && !hasLostWrites {
		return err
	}
	if err := target.CheckDefinitions(ctx); err != nil { // The writes can be in a new table.
		return err
	}
	current := job.assignment.Load()
	owner, err := job.openEndpoint(ctx, current.GetSource(), current.tenancyFile)
	if err != nil {
		return fmt.Errorf("a migration has written the copy, or an owner has lost commits, so the copy is kept until it can be compared with the owner: %w", err)
	}
	defer owner.Close()
	err = copyaudit.DeletionAudit{
		Applier:     &transfer.Applier{Lease: job.lease, Target: target.Writes},
		Pair:        verify.Pair{Source: verify.View{Pool: owner.Reads}, Target: verify.View{Pool: target.Reads}},
		OwnerSchema: owner.Catalog.Schema, CopySchema: target.Catalog.Schema, Throttle: deletion.Throttle, ListSelections: deletion.ListSelections,
	}.PreserveRows(ctx)
	if err != nil {
		return err
	}
	return transfer.UseLease(ctx, target.Writes, job.lease, func(conn *pgx.Conn) error {
		return fence.MarkMigrationWritesAudited(ctx, conn, job.lease.Tenant, writes)
	})
}

// reportPreservedRows follows the deletion of a copy. It also covers the rows that an earlier try has preserved.
func (job *job) reportPreservedRows(ctx context.Context, target *cells.Endpoint) error {
	keyCount, err := copyaudit.CountUnauditedKeys(ctx, target.Control, job.lease)
	if keyCount > 0 {
		job.logger.Warn("cellshift.copy_audit_difference preserves rows of the deleted copy", "cell", target.Name, "keys", keyCount)
		job.status.SetPreservedCount(target.Name, keyCount)
	}
	return err
}
