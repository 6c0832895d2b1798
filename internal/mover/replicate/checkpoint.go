package replicate

import (
	"context"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/mover/cells"
)

// openCheckpoint returns the ID of the ledger that the run's rounds continue.
func (run *run) openCheckpoint(ctx context.Context) (checkpoint.ID, error) {
	opened, err := run.backlog.OpenCheckpoint(ctx, run.source.Control, run.target.Control, func() error { return run.endAllEdges(ctx) })
	if err == nil && opened.Violation != nil {
		run.reportViolation(opened.Violation)
	}
	return opened.ID, err
}

func (run *run) reportViolation(violation error) {
	checkpointViolationsCounter.Inc()
	run.Logger.Warn("verification is void", "error", violation)
}

// invalidateCheckpoint follows a violation that ended the run. If it fails, the next run's checks find the cause again.
func (run *run) invalidateCheckpoint(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cells.HealthTimeout)
	defer cancel()
	if err := checkpoint.Invalidate(ctx, run.target.Control, run.Lease); err != nil {
		run.Logger.Debug("the ledger was not deleted", "error", err)
	}
}

// checkChunkRecords is the gate that makes the target confirm, from its own records, that every chunk is verified.
func (run *run) checkChunkRecords(ctx context.Context) (*waitReason, error) {
	counts := &cellshiftv1.Progress{}
	run.tracker.AddProgress(counts)
	chunkCounts := map[string]int64{}
	for _, table := range counts.GetTables() {
		chunkCounts[table.GetTable()] = int64(table.GetChunksTotal())
	}
	var tables []checkpoint.VerifiedTable
	for _, table := range run.applier.Catalog.Owned {
		name := table.GetName()
		tables = append(tables, checkpoint.VerifiedTable{Name: name, Signature: string(run.signatures[name]), ChunkCount: chunkCounts[name]})
	}
	return nil, checkpoint.RecordVerifiedChunks(ctx, run.target.Control, run.Lease, tables)
}
