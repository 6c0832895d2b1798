package replicate

import (
	"context"
	"fmt"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/mover/cleanup"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/util/failpoint"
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
		RequestMarkerSQL: func() string { return run.reader.RequestMarker().GetRecordSQL(run.Lease.Tenant) },
		MaxTransfers:     cells.GetRangeTransactionLimit(source, target),
	}
	run.applier.Catalog.SetMapping(mapping)
	run.isRemapped, run.references = mapping != nil, newReferenceGate(mapping)
	run.mapping, run.hasRetainedRows = mapping, hasRetainedRows
	for _, step := range run.listStartSteps() {
		if err := step(ctx); err != nil {
			return err
		}
	}
	if hasRetainedRows {
		if err := run.auditor.protectOldCopy(ctx); err != nil {
			return err
		}
	}
	if err := checkpoint.CopyCoverage(ctx, source.Control, target.Control, run.Lease); err != nil {
		return err
	}
	checkpointID, err := run.openCheckpoint(ctx)
	if err != nil {
		return err
	}
	if err := run.auditor.prepareCopyAudit(ctx, checkpointID); err != nil {
		return err
	}
	signatureSuffix, err := run.invalidateVerificationUnderReplicaTriggers(ctx)
	if err != nil {
		return err
	}
	tableSigner := signer{source, target, checkpointID, run.specification, signatureSuffix, hasRetainedRows}
	run.signatures, run.keySignatures = tableSigner.signTables(run.applier.Catalog.Owned)
	run.sharedSignatures, _ = tableSigner.signTables(run.applier.Catalog.Shared)
	options := chunk.LoadOptions{
		ChunkBytes: run.ChunkBytes, HasRetainedRows: hasRetainedRows, Loader: run.newCopier().NewTileLoader(run.applier, run.Spills.Rows, run.Logger),
		SourceCollation: source.Catalog.Collation, TargetCollation: target.Catalog.Collation, EstimatedRows: run.estimatedRows,
		GetSignature: func(table *transfer.Table) chunk.Signature { return run.signatures[table.GetName()] },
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
	return run.boundary.prepareReferenceCheck(ctx)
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
		request.IsCutoverAllowed = specification.GetCutoverAllowed() && !request.IsRevert
		plan, err := preflight.Run(ctx, request)
		if err == nil && request.EstimatesSpace {
			err = run.maintainer.checkCapacity(ctx, plan)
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
		run.isReferenceSampleOmitted = request.OmitsReferenceSample(plan.GetRows())
		for _, table := range plan.GetTables() {
			run.estimatedRows[table.GetTable()] = table.GetRows()
		}
		return nil // Preflight includes the checks below.
	}
	return checkSchemas(ctx, source, target)
}
