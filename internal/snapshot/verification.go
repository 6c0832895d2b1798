package snapshot

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/fence"
)

// WaitForVerification blocks until a chunk could be verified under a new snapshot, or
// returns false when all are verified.
func (tracker *Tracker) WaitForVerification(ctx context.Context) (hasChunk bool, err error) {
	err = tracker.waitUntil(ctx, func() bool {
		hasChunk = tracker.selectVerification(tracker.clock) != nil
		return hasChunk || tracker.isVerified()
	})
	return hasChunk, err
}

// ClaimVerification returns a chunk that must equal the source under a snapshot taken
// after clock, once that snapshot's round is applied. It returns nil if there is none.
func (tracker *Tracker) ClaimVerification(clock Clock) (chunk *Chunk) {
	tracker.updateState(func() {
		if chunk = tracker.selectVerification(clock); chunk != nil {
			chunk.setState(stateVerifying)
		}
	})
	return chunk
}

func (tracker *Tracker) selectVerification(clock Clock) *Chunk {
	isNewer := func(state *tableState) bool { return !state.isCopied || state.copiedAt > clock }
	// A missing parent hides its children, so parents are repaired first.
	isUnverified := func(state *tableState) bool {
		return !state.isVerified() || slices.ContainsFunc(state.chunks, func(chunk *Chunk) bool { return chunk.repairedAt > clock })
	}
	for _, state := range tracker.tables {
		if state.counts[stateCopied] == 0 || isNewer(state) || slices.ContainsFunc(state.ancestors, isNewer) || slices.ContainsFunc(state.prerequisites, isUnverified) {
			continue
		}
		for _, chunk := range state.chunks {
			if chunk.state == stateCopied && chunk.repairedAt <= clock {
				return chunk
			}
		}
	}
	return nil
}

// MarkVerified records that a claimed chunk matched.
func (tracker *Tracker) MarkVerified(ctx context.Context, chunk *Chunk) error {
	if chunk.predatesSession {
		// The table may have gained a foreign key since its rows were copied.
		if err := tracker.applier.CheckRangeReferences(ctx, chunk.Table, chunk.Range); err != nil {
			return fmt.Errorf("check references of %s: %w", chunk.Table.GetName(), err)
		}
	}
	err := tracker.applier.Target.Use(ctx, func(conn *pgx.Conn) error {
		// A lost commit costs only another comparison.
		_, err := conn.Exec(ctx, fence.GetLeaseCheckSQL(tracker.applier.Lease)+"; SET LOCAL synchronous_commit = off;"+
			chunk.getUpdateSQL("verified_signature = "+cell.QuoteLiteral(chunk.owner.signature)))
		return err
	})
	if err != nil {
		return fmt.Errorf("record verified chunk: %w", err)
	}
	tracker.updateState(func() { chunk.setState(stateVerified) })
	return nil
}

// MarkRepaired returns a claimed chunk whose differences have been spooled, to be verified
// again. The result is how often it has mismatched.
func (tracker *Tracker) MarkRepaired(chunk *Chunk) (mismatchCount int) {
	tracker.updateState(func() {
		chunk.setState(stateCopied)
		chunk.repairedAt = tracker.clock
		chunk.mismatchCount++
		mismatchCount = chunk.mismatchCount
	})
	return mismatchCount
}
