// Package cleanup deletes a tenant's rows from a cell that does not own it: the target of
// an aborted move, or the source of a finished one.
//
// Every transaction first checks that the cell is importing the tenant under the caller's
// lease, so a purge cannot run on the owning cell. Its sessions are in replica role, so
// no foreign key cascades into a neighbour's rows. That role also skips the foreign keys'
// checks, so each transaction itself searches for rows that reference the deleted ones.
package cleanup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/consumers"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/refcheck"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/remap"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// deletedChunkBytes is less than a copy's chunk, because one DELETE writes several times its rows' size in WAL.
const deletedChunkBytes = chunk.DefaultChunkBytes / 4

// Purge is one run of a deletion. A new run resumes an interrupted one, since the
// remaining rows are its only state.
type Purge struct {
	Lease fence.Lease
	// JobID is also that of the replication job which the deletion has replaced, if there was one.
	JobID  string
	Schema *tenancy.Schema
	// Pool has the sessions of transfer.SetUpWriteSession.
	Pool        *pg.Pool
	Throttle    *throttle.Throttle
	RowsDeleted *atomic.Int64
	CellName    domain.CellName
	// WasServed is true for the copy of a former owner, and false for that of an aborted import.
	WasServed bool
	// DSN and HasLockWaiter serve the vacuum. HasLockWaiter reports whether the application may be queuing behind a migration.
	DSN           domain.DSN
	HasLockWaiter func(context.Context) bool

	// walCompression is the result of selectWALCompression.
	walCompression string
}

// ForgetChunks deletes the record of what was copied and verified, and the key mapping that it was copied with.
func (purge Purge) ForgetChunks(ctx context.Context) error {
	for _, table := range []string{"target_ledger", "chunk", "inherited_import"} {
		if err := purge.deleteRecords(ctx, table); err != nil {
			return err
		}
	}
	return transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		return remap.Discard(ctx, conn, purge.Lease.Tenant, remap.Job{ID: purge.JobID, Epoch: purge.Lease.Epoch})
	})
}

func (purge Purge) deleteRecords(ctx context.Context, table string) error {
	return transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DELETE FROM cellshift."+table+" WHERE tenant = $1", purge.Lease.Tenant)
		return err
	})
}

// DeleteRows deletes the tenant's rows, and the shared rows that only its import needed.
func (purge Purge) DeleteRows(ctx context.Context) error {
	if err := transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) (err error) {
		if err := purge.checkSlots(ctx, conn); err != nil {
			return err
		}
		if purge.walCompression, err = selectWALCompression(ctx, conn); err != nil {
			return err
		}
		if err := transfer.ReleaseKeptRows(ctx, conn, purge.Lease); err != nil {
			return err
		}
		if err := transfer.ConvertAssignments(ctx, conn, purge.Schema, purge.Lease.Tenant); err != nil {
			return err
		}
		return transfer.DeleteInvalidParentKeys(ctx, conn, purge.Schema, purge.Lease.Tenant)
	}); err != nil {
		return err
	}
	if err := purge.checkReferrers(ctx); err != nil {
		return err
	}
	for depth, level := range slices.Backward(purge.getLevels()) {
		if depth == 0 { // The shared tables are in this level, and their descendants are gone.
			if err := purge.releaseAdoptedRows(ctx); err != nil {
				return err
			}
		}
		if err := purge.deleteLevel(ctx, level); err != nil {
			return err
		}
	}
	var remainderTables []*tenancy.Table
	// Each pass can turn the next generation into orphans, or leave a shared row unreferenced.
	for _, pass := range []func(context.Context, transfer.Side) (int64, error){purge.deleteOrphans, purge.deleteSharedRows} {
		for isDone := false; !isDone; {
			isDone = true
			for _, table := range purge.Schema.Tables {
				rowCount, err := pass(ctx, transfer.Side{Table: table, Tenant: purge.Lease.Tenant})
				if err != nil {
					return fmt.Errorf("delete from %s: %w", table.Name, err)
				}
				if rowCount > 0 {
					isDone, remainderTables = false, append(remainderTables, table)
				}
			}
		}
	}
	if err := purge.reclaimSpace(ctx, remainderTables); err != nil {
		return err
	}
	if err := purge.restoreAdoptedRows(ctx); err != nil {
		return err
	}
	if err := purge.releaseDeletedRows(ctx); err != nil {
		return err
	}
	if err := purge.deleteSharedRowRecords(ctx); err != nil {
		return err
	}
	for _, table := range []string{"row_creator", "checked_reference", "removed_edge", "detached_parent", "shared_table_copy", "released_ledger", "covered_ledger"} {
		if err := purge.deleteRecords(ctx, table); err != nil {
			return err
		}
	}
	return transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DELETE FROM cellshift.migrated_copy WHERE tenant = $1 AND is_audited", purge.Lease.Tenant)
		return err
	})
}

// checkSlots precedes the deletion, and follows each DELETE in its transaction, since a consumer can start at any time.
func (purge Purge) checkSlots(ctx context.Context, conn *pgx.Conn) error {
	return consumers.CheckSlots(ctx, conn, purge.CellName, purge.Schema)
}

// checkMigrationWrites follows a DELETE in its transaction, and so sees the record of every migration whose rows that has deleted.
func (purge Purge) checkMigrationWrites(ctx context.Context, conn *pgx.Conn) error {
	writes, err := fence.ListUnauditedMigrationWrites(ctx, conn, purge.Lease.Tenant)
	if len(writes) > 0 {
		return errors.New("a migration has written the copy during its deletion")
	}
	return err
}

// deleteSharedRowRecords keeps the records of the immutable rows that an abort leaves, so that an import from the same owner refreshes them.
func (purge Purge) deleteSharedRowRecords(ctx context.Context) error {
	keptTables := []string{}
	for _, table := range purge.Schema.Tables {
		if table.Sharing == tenancy.SharingImmutable && !purge.WasServed {
			keptTables = append(keptTables, table.Name.String())
		}
	}
	return transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, `WITH deleted AS (DELETE FROM cellshift.imported_shared_row WHERE tenant = $1 AND relation <> ALL ($2::text[]))
			UPDATE cellshift.imported_shared_row SET kept_epoch = $3 WHERE tenant = $1 AND relation = ANY ($2::text[]) AND kept_epoch IS NULL`, purge.Lease.Tenant, keptTables, purge.Lease.Epoch)
		return err
	})
}

// deleteLevel deletes in physical order where the tenant has rows on many pages. A concurrent update or rewrite
// can move a row to a page that has been passed, so the key ranges of such a table follow, when its vacuum has made them cheap.
func (purge Purge) deleteLevel(ctx context.Context, level []*tenancy.Table) error {
	for tables, allowsPageRanges := level, true; len(tables) > 0; allowsPageRanges = false {
		pagedTables, err := purge.deleteTables(ctx, tables, allowsPageRanges)
		if err != nil {
			return err
		}
		// The searches that follow would set the deleted rows' hint bits, which logs an image of every page once more.
		if allowsPageRanges {
			if err := purge.reclaimSpace(ctx, tables); err != nil {
				return err
			}
		}
		tables = pagedTables
	}
	return nil
}

// deleteTables returns those of tables that it has deleted by page ranges.
func (purge Purge) deleteTables(ctx context.Context, tables []*tenancy.Table, allowsPageRanges bool) (pagedTables []*tenancy.Table, err error) {
	streams, streamContext := purge.Throttle.NewGroup(ctx)
	pruner := &pruner{pool: purge.Pool}
	for _, table := range tables {
		side := transfer.Side{Table: table, Tenant: purge.Lease.Tenant}
		var pageRanges []string
		keyRanges, _, err := chunk.PlanRanges(streamContext, purge.Pool, side, deletedChunkBytes)
		if err == nil && allowsPageRanges && len(keyRanges) > 1 {
			pageRanges, err = purge.planPageRanges(streamContext, side)
		}
		if err != nil {
			return nil, streams.Abort(err)
		}
		if len(pageRanges) > 0 {
			pagedTables, keyRanges = append(pagedTables, table), nil
		}
		for index := range len(keyRanges) + len(pageRanges) {
			if err := streams.Acquire(streamContext); err != nil {
				return nil, streams.Abort(err)
			}
			streams.Go(func() error {
				if len(keyRanges) > 0 {
					return purge.deleteRange(streamContext, side, side.GetRangeSQL(keyRanges[index]), false)
				}
				if err := purge.deleteRange(streamContext, side, pageRanges[index]+" AND "+getOwnerCheckSQL(side), true); err != nil {
					return err
				}
				return pruner.addRange(streamContext, pageRanges[index])
			})
		}
	}
	if err := streams.Wait(); err != nil {
		return nil, err
	}
	return pagedTables, pruner.finishRanges(ctx)
}

// deleteRange deletes the rows of fromSQL in one transaction, and waits until the throttle has covered them.
// A page range is small and its writes are sequential, so it need not pace itself. It is charged for all of its pages.
func (purge Purge) deleteRange(ctx context.Context, side transfer.Side, fromSQL string, isPageRange bool) error {
	table, start := side.Table, time.Now()
	// In a cycle, rows outlive their parents, and are found as orphans afterwards.
	isCyclic := slices.ContainsFunc(table.Children, func(link *tenancy.ParentLink) bool {
		return slices.Index(purge.Schema.Tables, link.Child) <= slices.Index(purge.Schema.Tables, table)
	})
	rowCount, err := purge.runDelete(ctx, table, func(resultSQL string) string {
		pacingSQL := purge.Throttle.GetPacingSQL(table.OID, transfer.Alias)
		if isPageRange {
			pacingSQL = "true"
		}
		if isCyclic {
			return side.GetDeleteSQL(fromSQL+" AND "+pacingSQL, resultSQL)
		}
		return pg.FormatSQL("WITH deleted AS (DELETE @range@ RETURNING @columns@, @pacing@ AS cellshift_is_paced) SELECT @result@ FROM deleted @alias@", pg.Operands{
			"range": fromSQL, "columns": table.GetStoredColumnsSQL(transfer.Alias), "alias": transfer.Alias, "result": resultSQL, "pacing": pacingSQL,
		})
	})
	if err != nil {
		return fmt.Errorf("delete from %s: %w", table.Name, err)
	}
	if isPageRange {
		return purge.Throttle.PaceWrite(ctx, start, deletedChunkBytes)
	}
	return purge.Throttle.PaceWrite(ctx, start, int(rowCount*table.GetEstimatedBytes()/max(table.GetEstimatedRows(), rowCount, 1)))
}

func (purge Purge) runDelete(ctx context.Context, table *tenancy.Table, getDeleteSQL func(resultSQL string) string) (rowCount int64, err error) {
	failpoint.Reach("cleanup/before-delete")
	err = transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		// The durable commit that ends the import flushes this one. reclaimSpace needs the count of dead rows at once.
		if _, err := conn.Exec(ctx, purge.getCompressionSQL("LOCAL")+"SET LOCAL synchronous_commit = off; SELECT pg_stat_force_next_flush()"); err != nil {
			return err
		}
		var violations []refcheck.Violation
		rowCount, violations, err = purge.getReferrers().DeleteUnreferenced(ctx, conn, table, getDeleteSQL)
		if err != nil {
			return err
		}
		if err := (transfer.Side{Table: table}).CheckDeletionTriggers(ctx, conn); err != nil {
			return err
		}
		if err := purge.checkMigrationWrites(ctx, conn); err != nil {
			return err
		}
		if len(violations) > 0 || rowCount == 0 {
			return newReferrerError(violations)
		}
		return purge.checkSlots(ctx, conn)
	})
	if err != nil {
		return 0, err
	}
	purge.RowsDeleted.Add(rowCount)
	failpoint.Reach("cleanup/after-delete")
	return rowCount, nil
}

func (purge Purge) deleteOrphans(ctx context.Context, table transfer.Side) (total int64, err error) {
	for _, link := range table.Parents {
		if err := purge.Throttle.RunRead(ctx, func() error {
			rowCount, err := purge.runDelete(ctx, table.Table, func(resultSQL string) string { return table.GetDeleteSQL(table.GetOrphanSQL(link), resultSQL) })
			total += rowCount
			return err
		}); err != nil {
			return 0, err
		}
	}
	return total, nil
}

func (purge Purge) deleteSharedRows(ctx context.Context, table transfer.Side) (rowCount int64, err error) {
	// A move that began in format version 2 has copied the rows of assigned tables in the same way.
	if table.Kind != tenancy.KindShared && !table.IsAssigned {
		return 0, nil
	}
	// A cell keeps its immutable rows, the copied ones too: a neighbour or another move that has just read one may be about to
	// reference it. Only a copy whose own referenced row has not arrived is deleted, since no later move would complete it.
	predicate := "true"
	if table.Sharing == tenancy.SharingImmutable {
		if predicate = getDanglingPredicate(table.Table, func(*tenancy.Table) bool { return true }); predicate == "" {
			return 0, nil
		}
	}
	err = transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		rowCount, err = transfer.DeleteUnreferencedRows(ctx, conn, table, "("+predicate+")")
		if err != nil || rowCount == 0 {
			return err
		}
		return purge.checkSlots(ctx, conn)
	})
	return rowCount, err
}
