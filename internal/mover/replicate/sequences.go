package replicate

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/idrange"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// sequenceLifetime is how long prepared sequences count as current.
	sequenceLifetime = 10 * time.Second
	// finalRowCount is the highest number of remaining rows with which a copy is expected to end within sequenceLifetime.
	finalRowCount = 500_000
)

// prepareSequences makes the tenant's IDs keep increasing on the target.
func (run *run) prepareSequences(ctx context.Context) error {
	state := run.target.GetSequenceState(run.source.DSN)
	if err := state.Lock.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer state.Lock.Release(1)
	// A preparation that began before the run may have seen another schema or primary.
	if state.StartedAt.After(run.startedAt) && time.Since(state.PreparedAt) < sequenceLifetime && run.checkSequences(ctx) == nil {
		return nil
	}
	start := time.Now()
	if _, err := run.Authority.PrepareSequences(ctx, &cellshiftv1.PrepareSequencesRequest{Lease: run.JobLease}); err != nil {
		return fmt.Errorf("prepare sequences: %w", err)
	}
	state.StartedAt, state.PreparedAt = start, time.Now()
	return run.checkSequences(ctx)
}

// prepareSequencesEarly overlaps prepareSequences with the end of the copy.
func (run *run) prepareSequencesEarly(ctx context.Context) {
	isEnding := func(progress *cellshiftv1.Progress) bool {
		return progress.GetRowsEstimated()-progress.GetRowsCopied() <= finalRowCount && progress.GetEtaSeconds() < sequenceLifetime.Seconds()/4
	}
	for !isEnding(run.GetProgress()) {
		if pg.Sleep(ctx, maxRoundInterval) != nil {
			return
		}
	}
	if !run.GetSpecification().GetCutoverAllowed() {
		return
	}
	if err := run.prepareSequences(ctx); err != nil {
		run.Logger.Debug("sequences will be prepared before the cutover", "error", err)
	}
}

func (run *run) checkSequences(ctx context.Context) error {
	return run.source.SequenceChecks.Use(ctx, func(source *pgx.Conn) error {
		return run.target.SequenceChecks.Use(ctx, func(target *pgx.Conn) error { return idrange.CheckOrder(ctx, source, target) })
	})
}
