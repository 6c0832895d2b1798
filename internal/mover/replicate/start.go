package replicate

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/mover/ledger"
	"github.com/cellshift/cellshift/internal/mover/preflight"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// startReplication checks the cells, takes over both fences and loads the chunks.
func (run *run) startReplication(ctx context.Context) error {
	source, target := run.source, run.target
	if err := run.runWithKeepalive(ctx, func() error { return run.checkCells(ctx) }); err != nil {
		return err
	}
	// The export comes first: it fails on a sealed source, whose target may be about to activate.
	failpoint.Reach("start/before-export")
	if err := fence.BeginExport(ctx, source.Control, run.Lease); err != nil {
		return fmt.Errorf("begin export on %s: %w", source.Name, err)
	}
	if !run.specification.GetIsReverse() {
		// The export can be that of an earlier move's reverse job.
		if err := fence.PermitSeal(ctx, source.Control, run.Lease); err != nil {
			return fmt.Errorf("begin export on %s: %w", source.Name, err)
		}
	}
	failpoint.Reach("start/after-export")
	if err := cleanup.ClearRecords(ctx, source.Control, run.Lease.Tenant); err != nil {
		return err
	}
	hasRetainedRows, err := fence.BeginImport(ctx, target.Control, run.Lease)
	if err != nil {
		return fmt.Errorf("begin import on %s: %w", target.Name, err)
	}
	failpoint.Reach("start/after-import")
	if err := run.waitForEarlierTransactions(ctx, hasRetainedRows); err != nil {
		return err
	}

	if err := run.runWithKeepalive(ctx, func() error { return run.checkForeignKeys(ctx) }); err != nil {
		return err
	}

	mapping, err := run.reserveMapping(ctx)
	if err != nil {
		return err
	}
	run.applier = &transfer.Applier{
		Catalog: transfer.NewCatalog(source.Catalog.Schema, target.Catalog.Schema, run.Lease.Tenant),
		Lease:   run.Lease, Source: source.Reads, Target: target.Writes, Spool: run.backlog.Spool,
		MaxTransfers: cells.GetRangeTransactionLimit(source, target),
	}
	run.applier.Catalog.SetMapping(mapping)
	run.isRemapped, run.closure = mapping != nil, newClosureGate(mapping)
	run.mapping, run.hasRetainedRows = mapping, hasRetainedRows
	for _, step := range startSteps {
		if err := step(run, ctx); err != nil {
			return err
		}
	}
	if hasRetainedRows {
		if err := run.protectOldCopy(ctx); err != nil {
			return err
		}
	}
	if err := ledger.CopyCoverage(ctx, source.Control, target.Control, run.Lease); err != nil {
		return err
	}
	ledgerID, err := run.openLedger(ctx)
	if err != nil {
		return err
	}
	if err := run.prepareCopyAudit(ctx, ledgerID); err != nil {
		return err
	}
	signatureSuffix, err := run.voidVerificationUnderReplicaTriggers(ctx)
	if err != nil {
		return err
	}
	run.signatures = map[string]chunk.Signature{}
	options := chunk.LoadOptions{
		ChunkBytes: run.ChunkBytes, HasRetainedRows: hasRetainedRows,
		SourceCollation: source.Catalog.Collation, TargetCollation: target.Catalog.Collation, EstimatedRows: run.estimatedRows,
		GetSignature: func(table *transfer.Table) chunk.Signature {
			run.signatures[table.GetName()] = getSignature(table, source, target, ledgerID, run.specification) + signatureSuffix
			return run.signatures[table.GetName()]
		},
	}
	err = run.runWithKeepalive(ctx, func() (err error) {
		run.tracker, err = chunk.Load(ctx, run.applier, options)
		return err
	})
	if err != nil {
		return err
	}
	run.applier.FilterEvictedKeys = run.tracker.LeaveToVerification
	if run.copyAudit != nil {
		run.copyAudit.Tracker = run.tracker
	}
	run.prepareStandbys()
	run.Status.BeginVerification(run.specification.GetVerificationRequest())
	return run.prepareClosure(ctx)
}

// checkCells runs the preflight checks of a new move. A move under way waits instead of
// failing, since a migration reaches one cell before the other.
func (run *run) checkCells(ctx context.Context) error {
	source, target, specification := run.source, run.target, run.specification
	if run.phase <= cellshiftv1.Phase_PHASE_PREFLIGHT && !specification.GetIsReverse() {
		run.Status.SetWaitingFor("")
		request := cells.NewPreflightRequest(run.Lease.Tenant, source, target, specification.GetOnCollision())
		request.Throttle, request.Job = run.throttle, run.getRemapJob()
		request.EstimatesSpace, request.IsRevert = specification.GetChecksCapacity(), specification.GetIsRevert()
		plan, err := preflight.Run(ctx, request)
		if err == nil && request.EstimatesSpace {
			err = run.checkCapacity(ctx, plan)
		}
		if err != nil {
			return fmt.Errorf("preflight: %w", err)
		}
		if err := preflight.GetBlockingError(plan); err != nil {
			if preflight.IsBlockedOnlyByFence(plan) {
				return &transfer.BlockedError{Cause: err}
			}
			return fmt.Errorf("%w: %w", transfer.ErrUnmovable, err)
		}
		for _, table := range plan.GetTables() {
			run.estimatedRows[table.GetTable()] = table.GetRows()
		}
		return nil // Preflight includes the checks below.
	}
	if differences := tenancy.CompareSchemas(source.Catalog.Schema, target.Catalog.Schema); len(differences) > 0 {
		return &transfer.BlockedError{Cause: fmt.Errorf("the cells' schemas must become equal: %s", differences[0])}
	}
	var group errgroup.Group
	for _, endpoint := range []*cells.Endpoint{source, target} {
		group.Go(func() error {
			schema := endpoint.Catalog.Schema
			if len(schema.Unclassified) > 0 {
				return fmt.Errorf("table %s on %s needs a rule in the tenancy file", schema.Unclassified[0], endpoint.Name)
			}
			if err := endpoint.Preflights.Use(ctx, func(conn *pgx.Conn) error { return endpoint.FenceCheck.CheckInstalled(ctx, conn, schema) }); err != nil {
				return fmt.Errorf("cell %s: %w", endpoint.Name, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return &transfer.BlockedError{Cause: err}
	}
	return nil
}

// getSignature covers every event that can change a table's rows, or the meaning of its
// rule, without a logged key reaching the target. A ledger ends with its slot incarnation.
func getSignature(table *transfer.Table, source, target *cells.Endpoint, ledgerID ledger.ID, specification *cellshiftv1.Replication) chunk.Signature {
	// Only a reverse job's export has run since the cutover, so only it can use what was handed over.
	prefix := fmt.Sprintln(source.Identity, target.Identity, ledgerID, specification.GetVerificationRequest(), specification.GetIsReverse() || specification.GetIsRevert())
	return hashDependencies(table, prefix, func(dependency *transfer.Table) string {
		return fmt.Sprintln(source.Catalog.Fingerprints[dependency.Source.OID], target.Catalog.Fingerprints[dependency.Target.OID], dependency.GetMappingFingerprint())
	})
}

// hashDependencies combines prefix with the versions of table and of its ancestors.
func hashDependencies(table *transfer.Table, prefix string, getVersion func(*transfer.Table) string) chunk.Signature {
	hash := sha256.New()
	fmt.Fprint(hash, prefix)
	for _, dependency := range append([]*transfer.Table{table}, table.Ancestors...) {
		fmt.Fprint(hash, getVersion(dependency))
		if dependency.Source.Unlogged || dependency.Target.Unlogged {
			fmt.Fprintln(hash, rand.Text()) // A crash empties the table, and ends the run.
		}
	}
	return chunk.Signature(fmt.Sprintf("%x", hash.Sum(nil)[:16]))
}
