package mover

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/idrange"
)

const (
	// sequenceLifetime is how long prepared sequences count as current.
	sequenceLifetime = 10 * time.Second
	// finalRowCount is the rest of a copy that can end within sequenceLifetime.
	finalRowCount = 500_000
)

// sequenceState records when the target's sequences were last put above the source's.
type sequenceState struct {
	mutex      sync.Mutex
	preparedAt time.Time
	// requiredSince is the session's start. Another job's preparation counts if it began later.
	requiredSince time.Time
}

// prepareSequences makes the tenant's IDs keep increasing on the target. It also warms
// the connections for the check in the pause.
func (session *session) prepareSequences(ctx context.Context) error {
	state := &session.sequences
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if shared, _ := session.target.sequencePreparations.Load(session.source.cellPools); shared != nil && state.preparedAt.IsZero() && shared.(time.Time).After(state.requiredSince) {
		state.preparedAt = shared.(time.Time)
	}
	if time.Since(state.preparedAt) < sequenceLifetime && session.checkSequences(ctx) == nil {
		return nil
	}
	start := time.Now()
	if _, err := session.mover.config.Authority.PrepareSequences(ctx, &cellshiftv1.PrepareSequencesRequest{Lease: session.jobLease}); err != nil {
		return fmt.Errorf("prepare sequences: %w", err)
	}
	state.preparedAt = time.Now()
	session.target.sequencePreparations.Store(session.source.cellPools, start)
	return session.checkSequences(ctx)
}

// prepareSequencesEarly overlaps prepareSequences with the end of the copy.
func (session *session) prepareSequencesEarly(ctx context.Context) {
	isEnding := func(progress *cellshiftv1.Progress) bool {
		return progress.GetRowsEstimated()-progress.GetRowsCopied() <= finalRowCount && progress.GetEtaSeconds() < sequenceLifetime.Seconds()/4
	}
	for !isEnding(session.getProgress()) {
		if cell.Sleep(ctx, heartbeatInterval) != nil {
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
