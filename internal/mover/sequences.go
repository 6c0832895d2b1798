package mover

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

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

// sequenceState records when a target's sequences were last put above one source's.
// All jobs between the two cells share it.
type sequenceState struct {
	lock                  *semaphore.Weighted
	startedAt, preparedAt time.Time
}

// prepareSequences makes the tenant's IDs keep increasing on the target. It also warms
// the connections for the check in the pause.
func (session *session) prepareSequences(ctx context.Context) error {
	shared, _ := session.target.sequenceStates.LoadOrStore(session.source.dsn, &sequenceState{lock: semaphore.NewWeighted(1)})
	state := shared.(*sequenceState)
	if err := state.lock.Acquire(ctx, 1); err != nil {
		return context.Cause(ctx)
	}
	defer state.lock.Release(1)
	// A preparation that began before the session may have seen another schema or primary.
	if state.startedAt.After(session.startedAt) && time.Since(state.preparedAt) < sequenceLifetime && session.checkSequences(ctx) == nil {
		return nil
	}
	start := time.Now()
	if _, err := session.mover.config.Authority.PrepareSequences(ctx, &cellshiftv1.PrepareSequencesRequest{Lease: session.jobLease}); err != nil {
		return fmt.Errorf("prepare sequences: %w", err)
	}
	state.startedAt, state.preparedAt = start, time.Now()
	return session.checkSequences(ctx)
}

// prepareSequencesEarly overlaps prepareSequences with the end of the copy.
func (session *session) prepareSequencesEarly(ctx context.Context) {
	isEnding := func(progress *cellshiftv1.Progress) bool {
		return progress.GetRowsEstimated()-progress.GetRowsCopied() <= finalRowCount && progress.GetEtaSeconds() < sequenceLifetime.Seconds()/4
	}
	for !isEnding(session.getProgress()) {
		if pg.Sleep(ctx, heartbeatInterval) != nil {
			return
		}
	}
	if !session.assignment.Load().GetReplication().GetCutoverAllowed() {
		return
	}
	if err := session.prepareSequences(ctx); err != nil {
		session.logger.Debug("sequences will be prepared before the cutover", "error", err)
	}
}

func (session *session) checkSequences(ctx context.Context) error {
	return session.source.sequenceChecks.Use(ctx, func(source *pgx.Conn) error {
		return session.target.sequenceChecks.Use(ctx, func(target *pgx.Conn) error { return idrange.CheckOrder(ctx, source, target) })
	})
}
