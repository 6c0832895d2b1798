package replicate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/catalog"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
	"github.com/cellshift/cellshift/internal/mover/ledger"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/mover/verify"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// auditPollInterval is the delay between two tests of a condition that the copy audit waits for.
	auditPollInterval = 50 * time.Millisecond
	// auditDelay, from the run's start, leaves a busy tenant's new owner to the requests that have waited for the flip, and to their first plans.
	auditDelay = 3 * time.Second
)

// getAuditBaseline leaves out what changes no stored value: the key mapping, the operator's requests, constraints, and the names of columns.
func (run *run) getAuditBaseline(owner, oldCopy *cells.Endpoint, ledgerID ledger.ID) copyaudit.Baseline {
	baseline := copyaudit.Baseline{}
	getColumnVersion := func(table *transfer.Table, column tenancy.Column) string {
		return owner.Catalog.Storage[table.Source.OID].Columns[column.Name] + "/" + oldCopy.Catalog.Storage[table.Target.OID].Columns[column.Name]
	}
	for _, table := range transfer.NewCatalog(owner.Catalog.Schema, oldCopy.Catalog.Schema, run.Lease.Tenant).Owned {
		version := copyaudit.TableVersion{Columns: map[string]string{}}
		getSignature := func(getStorageVersion func(catalog.StorageVersion) string) chunk.Signature {
			return hashDependencies(table, fmt.Sprintln(owner.Identity, oldCopy.Identity, ledgerID), func(dependency *transfer.Table) string {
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

// protectOldCopy precedes openLedger. If the owner has lost commits that the old copy has, as after a restore or an
// asynchronous failover, it fails until a new audit is assigned. It then stores the rows that differ, since the
// audit needs rounds, and those replace every row whose key or unique value the owner has written.
func (run *run) protectOldCopy(ctx context.Context) error {
	ledgerID, err := ledger.FindLostLedger(ctx, run.source.Control, run.target.Control, run.Lease.Tenant)
	if err != nil || ledgerID == "" {
		return err
	}
	if string(ledgerID) != run.specification.GetCopyAudit().GetLostLedgerId() {
		response, err := run.Authority.ReportLostLedger(ctx, &cellshiftv1.ReportLostLedgerRequest{Lease: run.JobLease, LedgerId: string(ledgerID)})
		if err != nil {
			return err
		}
		if response.GetIsAuditRunning() {
			return fmt.Errorf("cell %s has lost commits that the old copy has, so the copy audit starts again", run.source.Name)
		}
	}
	run.Status.SetWaitingFor("a comparison of the old copy, which has writes that an owner has lost")
	defer run.Status.SetWaitingFor("")
	return run.runWithKeepalive(ctx, func() error { return run.preserveDifferingRows(ctx) })
}

// preserveDifferingRows compares the old copy with the owner, without rounds.
func (run *run) preserveDifferingRows(ctx context.Context) error {
	comparison := copyaudit.DeletionAudit{
		Applier: run.applier, Request: run.specification.GetCopyAudit().GetRequest(),
		Pair:        verify.Pair{Source: verify.View{Pool: run.source.Reads}, Target: verify.View{Pool: run.target.Reads}},
		OwnerSchema: run.source.Catalog.Schema, CopySchema: run.target.Catalog.Schema, Throttle: run.throttle,
		ListSelections: cleanup.Purge{Pool: run.target.Reads}.ListSelections,
	}
	return comparison.PreserveRows(ctx)
}

// prepareCopyAudit sets run.copyAudit if the target is an old copy under audit. It precedes the loading of the chunks.
func (run *run) prepareCopyAudit(ctx context.Context, ledgerID ledger.ID) error {
	request := run.specification.GetCopyAudit()
	if request == nil {
		return nil
	}
	// A catalog from the middle of an upgrade would become the baseline, and the rest of the upgrade would explain every difference.
	if err := (auditedRun{run}).CheckCatalogs(ctx); err != nil {
		return err
	}
	tables, err := copyaudit.ListContinuousTables(ctx, run.applier, run.getAuditBaseline(run.source, run.target, ledgerID), request.GetHasLogGap())
	run.copyAudit = &copyaudit.Audit{Replication: auditedRun{run}, Applier: run.applier, Request: request.GetRequest(), ContinuousTables: tables}
	return err
}

// auditCopy runs the copy audit, if there is one, and allows repairs once the authority no longer protects the target.
func (run *run) auditCopy(ctx context.Context) error {
	if run.specification.GetCopyAudit().GetState() == cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING {
		if err := run.finishCopyAudit(ctx); err != nil {
			return fmt.Errorf("copy audit: %w", err)
		}
	}
	for run.GetSpecification().GetCopyAudit() != nil {
		if err := pg.Sleep(ctx, auditPollInterval); err != nil {
			return err
		}
	}
	run.tracker.AllowRepairs()
	return nil
}

func (run *run) finishCopyAudit(ctx context.Context) error {
	if err := copyaudit.WaitWhileHeld(ctx, "audit/hold"); err != nil {
		return err
	}
	if err := run.restorePreservedRows(ctx); err != nil {
		return err
	}
	if err := run.compareOldCopy(ctx); err != nil {
		return err
	}
	return run.reportCopyAudit(ctx)
}

func (run *run) reportCopyAudit(ctx context.Context) error {
	result, err := run.copyAudit.ReadResult(ctx)
	if err != nil {
		return err
	}
	if result.GetUnexplainedCount() > 0 {
		run.Logger.Error("the old copy differs from the owner", "keys", result.GetUnexplainedCount(), "first", result.GetDifferences()[0])
	}
	failpoint.Reach("audit/before-finish")
	_, err = run.Authority.FinishCopyAudit(ctx, &cellshiftv1.FinishCopyAuditRequest{Lease: run.JobLease, Result: result})
	return err
}

// compareOldCopy also records which writes of migrations it covers. The report of a write makes the authority repeat
// every chunk's comparison, whereas an unreported one can have followed the comparisons of an earlier run.
func (run *run) compareOldCopy(ctx context.Context) error {
	var writes []fence.MigrationWrite
	if err := run.target.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
		writes, err = fence.ListUnauditedMigrationWrites(ctx, conn, run.Lease.Tenant)
		return err
	}); err != nil {
		return err
	}
	writes = slices.DeleteFunc(writes, func(write fence.MigrationWrite) bool { return !write.IsReported })
	if err := run.copyAudit.CompareChunks(ctx); err != nil || len(writes) == 0 {
		return err
	}
	return run.applier.UseTarget(ctx, func(conn *pgx.Conn) error {
		return fence.MarkMigrationWritesAudited(ctx, conn, run.Lease.Tenant, writes)
	})
}

// auditedRun implements copyaudit.Replication.
type auditedRun struct{ *run }

func (run auditedRun) CompareBatches(ctx context.Context, batches []chunk.Batch, compare func(context.Context, copyaudit.Snapshots, chunk.Batch) error) error {
	var closers sync.WaitGroup
	defer closers.Wait()
	streams, ctx := run.throttle.NewGroup(ctx)
	for len(batches) > 0 {
		pair, err := run.requestSnapshots(ctx)
		if err != nil {
			return streams.Abort(err)
		}
		// The round of pair has measured the tenant's rate.
		if delay := time.Until(run.startedAt.Add(auditDelay)); delay > 0 && run.isTenantBusy.Load() {
			pair.close()
			if err := pg.Sleep(ctx, delay); err != nil {
				return streams.Abort(err)
			}
			continue
		}
		// The target's write sessions stay free for the differences that are recorded during a listing.
		snapshots := copyaudit.Snapshots{HasWaitingSubtrees: pair.hasWaitingSubtrees, Pair: verify.Pair{
			Source: verify.View{Pool: run.source.Reads, Snapshot: pair.source.ID, GetPacingSQL: run.throttle.GetPacingSQL},
			Target: verify.View{Pool: run.target.Reads, Snapshot: pair.target.ID, GetPacingSQL: run.throttle.GetPacingSQL},
		}}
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
	return cmp.Or(run.source.CheckCatalog(ctx), run.target.CheckCatalog(ctx))
}
