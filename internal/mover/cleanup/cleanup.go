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

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/closure"
	"github.com/cellshift/cellshift/internal/mover/throttle"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/remap"
	"github.com/cellshift/cellshift/internal/tenancy"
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
		// The searches that follow would set the deleted rows' hint bits, which logs an image of every page once more.
		if err := purge.reclaimSpace(ctx, level); err != nil {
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
	for _, table := range []string{"row_creator", "checked_reference", "removed_edge", "detached_parent", "released_ledger", "covered_ledger"} {
		if err := purge.deleteRecords(ctx, table); err != nil {
			return err
		}
	}
	return transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		_, err := conn.Exec(ctx, "DELETE FROM cellshift.migrated_copy WHERE tenant = $1 AND is_audited", purge.Lease.Tenant)
		return err
	})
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

// getLevels groups the owned tables so that each follows its parents, except in a cycle.
func (purge Purge) getLevels() [][]*tenancy.Table {
	var levels [][]*tenancy.Table
	depths := map[*tenancy.Table]int{}
	for _, table := range purge.Schema.Tables {
		if table.Kind != tenancy.KindOwned {
			continue
		}
		depth := 0
		for _, link := range table.Parents {
			if parentDepth, precedes := depths[link.Parent]; precedes {
				depth = max(depth, parentDepth+1)
			}
		}
		depths[table] = depth
		if depth == len(levels) {
			levels = append(levels, nil)
		}
		levels[depth] = append(levels[depth], table)
	}
	return levels
}

func (purge Purge) deleteLevel(ctx context.Context, level []*tenancy.Table) error {
	streams, ctx := purge.Throttle.NewGroup(ctx)
	for _, table := range level {
		side := transfer.Side{Table: table, Tenant: purge.Lease.Tenant}
		ranges, _, err := chunk.PlanRanges(ctx, purge.Pool, side, deletedChunkBytes)
		if err != nil {
			return streams.Abort(err)
		}
		// In a cycle, rows outlive their parents, and are found as orphans afterwards.
		isCyclic := slices.ContainsFunc(table.Children, func(link *tenancy.ParentLink) bool {
			return slices.Index(purge.Schema.Tables, link.Child) <= slices.Index(purge.Schema.Tables, table)
		})
		for _, keyRange := range ranges {
			getDeleteSQL := func(resultSQL string) string {
				pacingSQL := purge.Throttle.GetPacingSQL(table.OID, transfer.Alias)
				if isCyclic {
					return side.GetDeleteSQL(side.GetRangeSQL(keyRange)+" AND "+pacingSQL, resultSQL)
				}
				return pg.FormatSQL("WITH deleted AS (DELETE @range@ RETURNING @alias@.*, @pacing@ AS cellshift_is_paced) SELECT @result@ FROM deleted @alias@", pg.Operands{
					"range": side.GetRangeSQL(keyRange), "alias": transfer.Alias, "result": resultSQL, "pacing": pacingSQL,
				})
			}
			if err := streams.Acquire(ctx); err != nil {
				return streams.Abort(err)
			}
			streams.Go(func() error {
				start := time.Now()
				rowCount, err := purge.runDelete(ctx, table, getDeleteSQL)
				if err != nil {
					return fmt.Errorf("delete from %s: %w", table.Name, err)
				}
				if err := purge.Throttle.PaceRead(ctx, start); err != nil {
					return err
				}
				return purge.Throttle.Pace(ctx, int(rowCount*table.GetEstimatedBytes()/max(table.GetEstimatedRows(), rowCount, 1)))
			})
		}
	}
	return streams.Wait()
}

func (purge Purge) runDelete(ctx context.Context, table *tenancy.Table, getDeleteSQL func(resultSQL string) string) (rowCount int64, err error) {
	failpoint.Reach("cleanup/before-delete")
	err = transfer.UseLease(ctx, purge.Pool, purge.Lease, func(conn *pgx.Conn) error {
		// The durable commit that ends the import flushes this one. reclaimSpace needs the count of dead rows at once.
		if _, err := conn.Exec(ctx, purge.getCompressionSQL("LOCAL")+"SET LOCAL synchronous_commit = off; SELECT pg_stat_force_next_flush()"); err != nil {
			return err
		}
		var violations []closure.Violation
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
		return newReferrerError(violations)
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
		return err
	})
	return rowCount, err
}
