package replicate

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/mover/cells"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// waitForEarlierTransactions returns when no open transaction can have missed the start of the export or the import.
func (run *run) waitForEarlierTransactions(ctx context.Context, hasRetainedRows bool) error {
	source, target := run.source, run.target
	defer run.Status.SetWaitingFor("")
	err := fence.RecordEarlierExportTransactions(ctx, source.Control, run.Lease, getTriggerVersion(source))
	if err == nil {
		err = fence.RecordEarlierImportTransactions(ctx, target.Control, run.Lease, getTriggerVersion(target))
	}
	if err == nil {
		err = run.waitForUnloggedWriters(ctx)
	}
	if err == nil && hasRetainedRows {
		err = fence.WaitForProcedures(ctx, target.Control, run.Lease.Tenant, target.NewOldReaderReport(run.Status.SetWaitingFor))
	}
	if err == nil && hasRetainedRows {
		err = fence.WaitForTenantReaders(ctx, target.Control, run.Lease, target.NewOldReaderReport(run.Status.SetWaitingFor))
	}
	if err == nil {
		err = fence.WaitForLinkWriters(ctx, target.Control, run.Lease, target.Catalog.Schema, run.newEarlierReport(target))
	}
	if err != nil {
		return err
	}
	return fence.OutdateSnapshots(ctx, target.Control, run.Lease.Tenant)
}

func (run *run) waitForUnloggedWriters(ctx context.Context) error {
	return fence.WaitForWriters(ctx, run.source.Control, run.Lease, run.source.Catalog.Schema, run.newEarlierReport(run.source))
}

// endAllEdges precedes a new ledger, which counts as the end of every edge: nothing proves that the log has those that ended before it.
func (run *run) endAllEdges(ctx context.Context) error {
	defer run.Status.SetWaitingFor("")
	return fence.EndAllEdges(ctx, run.source.Control, run.source.Catalog.Schema, run.newEarlierReport(run.source))
}

func (run *run) newEarlierReport(endpoint *cells.Endpoint) func(description string) {
	return func(description string) {
		run.Status.SetWaitingFor(fmt.Sprintf("a transaction on %s that began before the move: %s", endpoint.Name, description))
	}
}

// expectReverseImport runs once a move is ready, and not at its start, because the source's inserts of parent rows then cost more.
func (loop *roundLoop) expectReverseImport(ctx context.Context) error {
	if loop.isReverseImportExpected || loop.GetSpecification().GetIsReverse() {
		return nil
	}
	loop.isReverseImportExpected = true
	return fence.ExpectReverseImport(ctx, loop.source.Control, loop.Lease, getTriggerVersion(loop.source))
}

func getTriggerVersion(endpoint *cells.Endpoint) fence.TriggerVersion {
	hash := sha256.New()
	for _, table := range endpoint.Catalog.Schema.Tables {
		if table.Kind != tenancy.KindLocal {
			fmt.Fprintln(hash, endpoint.Catalog.KeyFingerprints[table.OID])
		}
	}
	return fence.TriggerVersion(fmt.Sprintf("%.16x", hash.Sum(nil)))
}
