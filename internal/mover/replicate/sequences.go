package replicate

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/feature/idrange"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// sequenceLifetime is how long prepared sequences count as current.
	sequenceLifetime = 10 * time.Second
	// finalRowCount is the highest number of remaining rows with which a copy is expected to end within sequenceLifetime.
	finalRowCount = 500_000
)

// prepareSequences makes the tenant's IDs keep increasing on the target.
func (maintainer *targetMaintainer) prepareSequences(ctx context.Context) error {
	state := maintainer.target.GetSequenceState(maintainer.source.DSN)
	if err := state.Lock.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer state.Lock.Release(1)
	// A preparation that began before the run may have seen another schema or primary.
	if state.StartedAt.After(maintainer.startedAt) && time.Since(state.PreparedAt) < sequenceLifetime && maintainer.checkSequences(ctx) == nil {
		return nil
	}
	start := time.Now()
	if _, err := maintainer.Authority.PrepareSequences(ctx, &cellshiftv1.PrepareSequencesRequest{Lease: maintainer.JobLease}); err != nil {
		return fmt.Errorf("prepare sequences: %w", err)
	}
	state.StartedAt, state.PreparedAt = start, time.Now()
	return maintainer.checkSequences(ctx)
}

// prepareSequencesEarly overlaps prepareSequences with the end of the copy.
func (maintainer *targetMaintainer) prepareSequencesEarly(ctx context.Context) {
	isEnding := func(progress *cellshiftv1.Progress) bool {
		return progress.GetRowsEstimated()-progress.GetRowsCopied() <= finalRowCount && progress.GetEtaSeconds() < sequenceLifetime.Seconds()/4
	}
	for !isEnding(maintainer.GetProgress()) {
		if pg.Sleep(ctx, maxRoundInterval) != nil {
			return
		}
	}
	if !maintainer.GetSpecification().GetCutoverAllowed() {
		return
	}
	if err := maintainer.prepareSequences(ctx); err != nil {
		maintainer.Logger.Debug("sequences will be prepared before the cutover", "error", err)
	}
}

func (maintainer *targetMaintainer) checkSequences(ctx context.Context) error {
	return maintainer.source.SequenceChecks.Use(ctx, func(source *pgx.Conn) error {
		return maintainer.target.SequenceChecks.Use(ctx, func(target *pgx.Conn) error {
			return idrange.CheckOrder(ctx, source, target, maintainer.source.Catalog.Schema.UnorderedSequences)
		})
	})
}
