package replicate

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/catalog"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	// auditPollInterval is the delay between two tests of a condition that the copy audit waits for.
	auditPollInterval = 50 * time.Millisecond
	// auditDelay, from the run's start, leaves a busy tenant's new owner to the requests that have waited for the flip, and to their first plans.
	auditDelay = 3 * time.Second
)

// getAuditBaseline leaves out what changes no stored value: the key mapping, the operator's requests, constraints, and the names of columns.
func (auditor *auditor) getAuditBaseline(owner, oldCopy *cells.Endpoint, checkpointID checkpoint.ID) copyaudit.Baseline {
	baseline := copyaudit.Baseline{}
	getColumnVersion := func(table *transfer.Table, column tenancy.Column) string {
		return owner.Catalog.Storage[table.Source.OID].Columns[column.Name] + "/" + oldCopy.Catalog.Storage[table.Target.OID].Columns[column.Name]
	}
	for _, table := range transfer.NewCatalog(owner.Catalog.Schema, oldCopy.Catalog.Schema, auditor.Lease.Tenant).Owned {
		version := copyaudit.TableVersion{Columns: map[string]string{}}
		getSignature := func(getStorageVersion func(catalog.StorageVersion) string) chunk.Signature {
			return hashDependencies(table, fmt.Sprintln(owner.Identity, oldCopy.Identity, checkpointID), func(dependency *transfer.Table) string {
				// These columns decide which rows are the tenant's, and how the log names them.
				return fmt.Sprintln(getStorageVersion(owner.Catalog.Storage[dependency.Source.OID]), getStorageVersion(oldCopy.Catalog.Storage[dependency.Target.OID]),
					transfer.JoinColumns(slices.Concat(dependency.Source.Key, dependency.Source.OwnerColumns), func(column tenancy.Column) string { return getColumnVersion(dependency, column) }))
			})
		}
		version.Signature = getSignature(func(storage catalog.StorageVersion) string { return storage.Table })
		version.RowsSignature = getSignature(func(storage catalog.StorageVersion) string { return storage.Rows })
		for _, column := range table.Source.Columns {
			version.Columns[column.Name] = getColumnVersion(table, column)
		}
		baseline[table.GetName()] = version
	}
	return baseline
}

// protectOldCopy precedes openCheckpoint. If the owner has lost commits that the old copy has, as after a restore or an
// asynchronous failover, it fails until a new audit is assigned. It then stores the rows that differ, since the
// audit needs rounds, and those replace every row whose key or unique value the owner has written.
func (auditor *auditor) protectOldCopy(ctx context.Context) error {
	if audit := auditor.specification.GetCopyAudit(); audit != nil {
		if err := copyaudit.AdvanceRecords(ctx, auditor.applier, domain.Epoch(audit.GetEpoch())); err != nil {
			return err
		}
	}
	checkpointID, err := checkpoint.FindLostCheckpoint(ctx, auditor.source.Control, auditor.target.Control, auditor.Lease.Tenant)
	if err != nil || checkpointID == "" {
		return err
	}
	if string(checkpointID) != auditor.specification.GetCopyAudit().GetLostLedgerId() {
		response, err := auditor.Authority.ReportLostLedger(ctx, &cellshiftv1.ReportLostLedgerRequest{Lease: auditor.JobLease, LedgerId: string(checkpointID)})
		if err != nil {
			return err
		}
		if response.GetIsAuditRunning() {
			return fmt.Errorf("cell %s has lost commits that the old copy has, so the copy audit starts again", auditor.source.Name)
		}
	}
	auditor.Status.SetWaitingFor("a comparison of the old copy, which has writes that an owner has lost")
	defer auditor.Status.SetWaitingFor("")
	return auditor.runWithKeepalive(ctx, func() error { return auditor.preserveDifferingRows(ctx) })
}

// preserveDifferingRows compares the old copy with the owner, without rounds.
func (auditor *auditor) preserveDifferingRows(ctx context.Context) error {
	comparison := copyaudit.DeletionAudit{
		Applier: auditor.applier, Request: auditor.specification.GetCopyAudit().GetRequest(),
		Pair:        verify.Pair{Source: verify.View{Pool: auditor.source.Reads}, Target: verify.View{Pool: auditor.target.Reads}},
		OwnerSchema: auditor.source.Catalog.Schema, CopySchema: auditor.target.Catalog.Schema, Throttle: auditor.throttle,
		ListSelections: cleanup.Purge{Pool: auditor.target.Reads}.ListSelections,
	}
	return comparison.PreserveRows(ctx)
}

// prepareCopyAudit sets run.copyAudit if the target is an old copy under audit. It precedes the loading of the chunks.
func (auditor *auditor) prepareCopyAudit(ctx context.Context, checkpointID checkpoint.ID) error {
	request := auditor.specification.GetCopyAudit()
	if request == nil {
		return nil
	}
	// A catalog from the middle of an upgrade would become the baseline, and the rest of the upgrade would explain every difference.
	if err := auditor.catalogs.checkCells(ctx); err != nil {
		return err
	}
	tables, err := copyaudit.ListContinuousTables(ctx, auditor.applier, auditor.getAuditBaseline(auditor.source, auditor.target, checkpointID), request.GetHasLogGap())
	auditor.copyAudit = &copyaudit.Audit{Replication: auditedRun{auditor.run}, Applier: auditor.applier, Request: request.GetRequest(), ContinuousTables: tables, HasLogGap: request.GetHasLogGap()}
	return err
}

// auditCopy runs the copy audit, if there is one, and allows repairs once the authority no longer protects the target.
func (auditor *auditor) auditCopy(ctx context.Context) error {
	if auditor.specification.GetCopyAudit().GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING {
		if err := auditor.finishCopyAudit(ctx); err != nil {
			return fmt.Errorf("copy audit: %w", err)
		}
	}
	for auditor.GetSpecification().GetCopyAudit() != nil {
		if err := pg.Sleep(ctx, auditPollInterval); err != nil {
			return err
		}
	}
	auditor.tracker.AllowRepairs()
	return nil
}

func (auditor *auditor) finishCopyAudit(ctx context.Context) error {
	if err := copyaudit.WaitWhileHeld(ctx, "audit/hold"); err != nil {
		return err
	}
	if err := auditor.restorePreservedRows(ctx); err != nil {
		return err
	}
	if err := auditor.compareOldCopy(ctx); err != nil {
		return err
	}
	return auditor.reportCopyAudit(ctx)
}

func (auditor *auditor) reportCopyAudit(ctx context.Context) error {
	result, err := auditor.copyAudit.ReadResult(ctx)
	if err != nil {
		return err
	}
	return auditor.reportAuditResult(ctx, result)
}

func (auditor *auditor) reportAuditResult(ctx context.Context, result *cellshiftv1.CopyAudit) error {
	if result.GetUnexplainedCount() > 0 {
		auditor.Logger.Error("the old copy differs from the owner", "keys", result.GetUnexplainedCount(), "first", result.GetDifferences()[0])
	}
	failpoint.Reach("audit/before-finish")
	_, err := auditor.Authority.FinishCopyAudit(ctx, &cellshiftv1.FinishCopyAuditRequest{Lease: auditor.JobLease, Result: result})
	return err
}

// compareOldCopy also records which writes of migrations it covers. The report of a write makes the authority repeat
// every chunk's comparison, whereas an unreported one can have followed the comparisons of an earlier run.
func (auditor *auditor) compareOldCopy(ctx context.Context) error {
	var writes []fence.MigrationWrite
	if err := auditor.target.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
		writes, err = fence.ListUnauditedMigrationWrites(ctx, conn, auditor.Lease.Tenant)
		return err
	}); err != nil {
		return err
	}
	writes = slices.DeleteFunc(writes, func(write fence.MigrationWrite) bool { return !write.IsReported })
	if err := auditor.copyAudit.CompareChunks(ctx); err != nil || len(writes) == 0 {
		return err
	}
	return auditor.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		return fence.MarkMigrationWritesAudited(ctx, conn, auditor.Lease.Tenant, writes)
	})
}

// auditedRun implements copyaudit.Replication.
type auditedRun struct{ *run }

// requestDelayedSnapshots returns no pair before the auditDelay of a busy tenant.
func (run auditedRun) requestDelayedSnapshots(ctx context.Context) (*snapshotPair, error) {
	for {
		pair, err := run.requestSnapshots(ctx)
		// The round of pair has measured the tenant's rate.
		delay := time.Until(run.startedAt.Add(auditDelay))
		if err != nil || delay <= 0 || !run.isTenantBusy.Load() {
			return pair, err
		}
		pair.close()
		if err := pg.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
}

func (run auditedRun) getPacedViews() verify.Pair {
	return verify.Pair{
		Source: verify.View{Pool: run.source.Reads, GetPacingSQL: run.throttle.GetPacingSQL},
		Target: verify.View{Pool: run.target.Reads, GetPacingSQL: run.throttle.GetPacingSQL},
	}
}

func (run auditedRun) RunSweeps(ctx context.Context, sweeps []*chunk.Sweep, restricted map[string]*transfer.Table) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSweeps)
	for _, sweep := range sweeps {
		job := sweepJob{run: run.run, Sweep: sweep, views: run.getPacedViews(), restricted: restricted, requestSnapshots: run.requestDelayedSnapshots}
		group.Go(func() error { return job.sweepTable(ctx) })
	}
	return group.Wait()
}

func (run auditedRun) CompareBatches(ctx context.Context, batches []chunk.Batch, compare func(context.Context, copyaudit.Snapshots, chunk.Batch) error) error {
	var closers sync.WaitGroup
	defer closers.Wait()
	streams, ctx := run.throttle.NewGroup(ctx)
	for len(batches) > 0 {
		pair, err := run.requestDelayedSnapshots(ctx)
		if err != nil {
			return streams.Abort(err)
		}
		// The target's write sessions stay free for the differences that are recorded during a listing.
		snapshots := copyaudit.Snapshots{HasWaitingSubtrees: pair.hasWaitingSubtrees, Pair: run.getPacedViews()}
		snapshots.Source.Snapshot, snapshots.Target.Snapshot = pair.source.ID, pair.target.ID
		takeBatch := func() (batch chunk.Batch) {
			if len(batches) > 0 {
				batch, batches = batches[0], batches[1:]
			}
			return batch
		}
		run.startComparisons(ctx, streams, &closers, pair, takeBatch, func(batch chunk.Batch) error { return compare(ctx, snapshots, batch) })
	}
	return streams.Wait()
}

func (run auditedRun) WaitForSubtrees(ctx context.Context) error {
	err := run.source.Snapshots.Use(ctx, func(conn *pgx.Conn) error {
		return fence.WaitForChildWriters(ctx, conn, run.source.Catalog.Schema, nil)
	})
	if err != nil {
		return err
	}
	// The round in progress can have begun before the wait ended.
	pair, err := run.requestSnapshots(ctx)
	if err == nil {
		pair.close()
	}
	return err
}

func (run auditedRun) CheckCatalogs(ctx context.Context) error {
	return run.catalogs.checkAuditedCells(ctx)
}
