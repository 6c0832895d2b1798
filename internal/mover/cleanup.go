package mover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/indexbuild"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// logReleaseTimeout ends the wait for a dropped connection. The deletion of a large spool continues in the next try.
const logReleaseTimeout = 2 * time.Minute

// cleanUp is one try of an abort or a purge. In an abort, neither cell waits for the other.
func (job *job) cleanUp(ctx context.Context, current *assignment) error {
	if current.GetPaused() {
		return job.waitWhilePaused(ctx)
	}
	var exportErr error
	if current.GetCleanup().GetEndExport() {
		exportErr = job.endExport(ctx, domain.DSN(current.GetSource().GetDsn()), false)
	}
	// An owner that was destroyed, or restored to a time before the flip, leaves the old copy as the only one.
	if exportErr != nil && current.GetCleanup().GetRequiresOwner() {
		return fmt.Errorf("the old copy is kept until cell %s confirms that it owns the tenant: %w", current.GetSource().GetName(), exportErr)
	}
	hasLostWrites := false
	if current.GetCleanup().GetRequiresOwner() {
		if err := useBothCells(ctx, current, func(ctx context.Context, owner, oldCopy *pgx.Conn) (err error) {
			hasLostWrites, err = job.checkOwnerHasCopy(ctx, current, owner, oldCopy)
			return err
		}); err != nil {
			return err
		}
	}
	if err := errors.Join(exportErr, job.endImport(ctx, current, hasLostWrites)); err != nil || !current.GetCleanup().GetEndExport() {
		return err
	}
	if !current.GetCleanup().GetDeleteRows() {
		if err := useBothCells(ctx, current, func(ctx context.Context, owner, oldCopy *pgx.Conn) error {
			return checkpoint.RecordCoverage(ctx, owner, oldCopy, job.lease)
		}); err != nil {
			return err
		}
	}
	// By now the replication job's reader has disconnected.
	return job.endExport(ctx, domain.DSN(current.GetSource().GetDsn()), true)
}

func useBothCells(ctx context.Context, current *assignment, work func(ctx context.Context, owner, oldCopy *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(ctx, cells.HealthTimeout)
	defer cancel()
	owner, err := pg.Connect(ctx, domain.DSN(current.GetSource().GetDsn()))
	if err != nil {
		return err
	}
	defer pg.Close(owner)
	oldCopy, err := pg.Connect(ctx, domain.DSN(current.GetTarget().GetDsn()))
	if err != nil {
		return err
	}
	defer pg.Close(oldCopy)
	return work(ctx, owner, oldCopy)
}

// checkOwnerHasCopy fails if the old copy has writes that the owner lacks, or would lack after a failover.
// If the owner lacks some and no audit can run, as for the copy of an earlier move, it returns true instead.
func (job *job) checkOwnerHasCopy(ctx context.Context, current *assignment, owner, oldCopy *pgx.Conn) (hasLostWrites bool, err error) {
	if err := checkOwnerStandbys(ctx, owner, current); err != nil {
		return false, err
	}
	checkpointID, err := checkpoint.FindLostCheckpoint(ctx, owner, oldCopy, job.lease.Tenant)
	if err != nil || checkpointID == "" {
		return false, err
	}
	response, err := job.mover.config.Authority.ReportLostLedger(ctx, &cellshiftv1.ReportLostLedgerRequest{Lease: job.jobLease, LedgerId: string(checkpointID)})
	if err == nil && response.GetIsAuditRunning() {
		return true, fmt.Errorf("cell %s has lost commits that the old copy has, so the copy audit starts again", current.GetSource().GetName())
	}
	return true, err
}

// checkOwnerStandbys fails unless every standby in the owner's DSN has the tenant. A promotion of any other would leave the old copy as the only one.
func checkOwnerStandbys(ctx context.Context, conn *pgx.Conn, current *assignment) error {
	name, dsn := current.GetSource().GetName(), domain.DSN(current.GetSource().GetDsn())
	address, err := pg.FindHostWithoutCommits(ctx, conn, dsn, current.GetCleanup().GetSourcePrimaryHosts(), true)
	if err != nil || address == "" {
		return err
	}
	return fmt.Errorf("the old copy is kept until host %s of cell %s confirms that it has received the tenant; "+
		"if it will not be promoted, run `cellshift cell add %[2]s` with a DSN that omits it", address, name)
}

func (job *job) endExport(ctx context.Context, dsn domain.DSN, releasesLog bool) error {
	healthContext, cancel := context.WithTimeout(ctx, cells.HealthTimeout)
	defer cancel()
	conn, err := pg.Connect(healthContext, dsn)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	failpoint.Reach("cleanup/before-end-export")
	if err := fence.EndExport(healthContext, conn, job.lease); err != nil {
		return fmt.Errorf("end export: %w", err)
	}
	failpoint.Reach("cleanup/after-end-export")
	if !releasesLog {
		return nil
	}
	ctx, cancel = context.WithTimeout(ctx, logReleaseTimeout)
	defer cancel()
	return pg.RunOnPrimary(ctx, dsn, conn, func(ctx context.Context, _ pg.Identity) error { return job.releaseLog(ctx, conn) })
}

func (job *job) releaseLog(ctx context.Context, conn *pgx.Conn) error {
	if err := cleanup.ClearRecords(ctx, conn, job.lease.Tenant); err != nil {
		return err
	}
	// An import's reverse job needs the slot from before its cutover. The coordinator drops a slot that no job needs.
	slotUsers, err := fence.ListStatuses(ctx, conn, fence.StateExporting, fence.StateImporting)
	if err != nil || len(slotUsers) > 0 {
		return err
	}
	return changelog.DropIdleSlot(ctx, conn)
}

func (job *job) endImport(ctx context.Context, current *assignment, hasLostWrites bool) error {
	release, err := job.waitForCapacity(ctx, current, current.GetTarget())
	if err != nil {
		return err
	}
	defer release()
	target, err := job.openEndpoint(ctx, current.GetTarget(), current.tenancyFile)
	if err != nil {
		return err
	}
	defer target.Close()
	defer target.ReleaseOrigins()
	if err := job.crashes.beginRun(ctx, target); err != nil {
		return err
	}
	start := time.Now()
	err = pg.RunOnPrimary(ctx, target.DSN, target.Control, func(ctx context.Context, _ pg.Identity) error {
		return job.takeOverAndRemoveCopy(ctx, target, current, hasLostWrites)
	})
	job.crashes.endRun(runOutcome{err: err, duration: time.Since(start), stepCount: job.status.RowsDeleted.Load()})
	return err
}

func (job *job) takeOverAndRemoveCopy(ctx context.Context, target *cells.Endpoint, current *assignment, hasLostWrites bool) error {
	status, err := fence.GetStatus(ctx, target.Control, job.lease.Tenant)
	if err != nil {
		return err
	}
	if status.State == fence.StateForeign {
		// Nothing was imported, so no row here is the move's to delete. Taking the
		// generation stops a delayed import, unless that has just begun.
		if err := fence.EndImport(ctx, target.Control, job.lease, false); err != nil {
			return fmt.Errorf("end import: %w", err)
		}
		return nil
	}
	hasRetainedRows, err := fence.BeginImport(ctx, target.Control, job.lease)
	if err != nil {
		return fmt.Errorf("take over import: %w", err)
	}
	group, ctx := errgroup.WithContext(ctx)
	ctx, cancel := context.WithCancel(ctx)
	group.Go(func() error {
		if err := target.WatchCatalog(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	})
	group.Go(func() error {
		defer cancel()
		return job.removeCopy(ctx, target, current.GetCleanup().GetDeleteRows(), hasRetainedRows, hasLostWrites)
	})
	return group.Wait()
}

func (job *job) removeCopy(ctx context.Context, target *cells.Endpoint, deletesRows, hasRetainedRows, hasLostWrites bool) error {
	deletion := cleanup.Purge{Lease: job.lease, Schema: target.Catalog.Schema, Pool: target.Writes, Throttle: job.startThrottle(target), RowsDeleted: &job.status.RowsDeleted}
	deletion.JobID, deletion.CellName, deletion.WasServed = job.jobLease.GetJobId(), target.Name, hasRetainedRows
	deletion.DSN, deletion.HasLockWaiter = target.DSN, target.HasTableLockWaiter
	if hasRetainedRows {
		if err := checkpoint.KeepMarker(ctx, target.Control, job.lease); err != nil {
			return fmt.Errorf("keep the marker of the old copy: %w", err)
		}
	}
	if err := deletion.ForgetChunks(ctx); err != nil {
		return err
	}
	job.status.SetWaitingFor("")
	if deletesRows {
		if hasRetainedRows {
			if err := target.WaitForOldReaders(ctx, job.lease.Tenant, job.status.SetWaitingFor); err != nil {
				return err
			}
			if err := idrange.ExcludeIssuedValues(ctx, target.Name, target.DSN, target.Catalog.Schema, func(cause error) {
				job.status.SetWaitingFor(fmt.Sprintf("transactions on %s to end: %v", target.Name, cause))
			}); err != nil {
				return err
			}
			job.status.SetWaitingFor("")
			if err := fence.RecordPurge(ctx, target.Control, job.lease); err != nil {
				return err
			}
		}
		if _, err := fence.ClearCascadedChanges(ctx, target.Control, job.lease); err != nil {
			return err
		}
		if err := target.CheckDefinitions(ctx); err != nil { // The cleared changes can be in a new table.
			return err
		}
		if err := job.preserveUnauditedRows(ctx, target, deletion, hasLostWrites); err != nil {
			return err
		}
		if err := deletion.DeleteRows(ctx); err != nil {
			return err
		}
		if err := deletion.DeletePreservedRows(ctx); err != nil {
			return err
		}
		if err := job.reportPreservedRows(ctx, target); err != nil {
			return err
		}
		if err := job.removeCopyFromViews(ctx, target); err != nil {
			return err
		}
	} else if err := deletion.DeleteDanglingRows(ctx); err != nil {
		return err
	}
	if err := indexbuild.Build(ctx, target.Reads, deletion.Throttle); err != nil {
		// Unlike a move, a cleanup cannot fail: it retries, so the cause is not wrapped.
		return fmt.Errorf("build deferred indexes: %s", err.Error())
	}
	if err := cleanup.ClearRecords(ctx, target.Control, job.lease.Tenant); err != nil {
		return err
	}
	failpoint.Reach("cleanup/before-end-import")
	var err error
	if deletesRows {
		err = fence.EndDeletedImport(ctx, target.Control, job.lease)
	} else {
		err = fence.EndImport(ctx, target.Control, job.lease, true)
	}
	if err != nil {
		return fmt.Errorf("end import: %w", err)
	}
	failpoint.Reach("cleanup/after-end-import")
	return nil
}
