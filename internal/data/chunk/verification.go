package chunk

import (
	"context"
	"fmt"
	"slices"
)

// WaitForVerification blocks until a chunk could be verified under a new snapshot. It returns false when
// all are verified, CheckCoverage has succeeded, and no copy audit can void a verification any more.
func (tracker *Tracker) WaitForVerification(ctx context.Context) (hasChunk bool, err error) {
	for {
		var isCovered bool
		err = tracker.waitUntil(ctx, func() bool {
			hasChunk, isCovered = tracker.selectVerification(tracker.clock, tracker.clock) != nil, tracker.isCovered
			return hasChunk || tracker.isVerified() && (!isCovered || tracker.allowsRepairs)
		})
		if err != nil || hasChunk || isCovered {
			return hasChunk, err
		}
		if err := tracker.CheckCoverage(ctx); err != nil {
			return false, err
		}
	}
}

// WaitForVerifiedTables blocks until at least minCount tables are verified, and returns their OIDs on the target.
// It returns nil once every chunk is copied.
func (tracker *Tracker) WaitForVerifiedTables(ctx context.Context, minCount int) (relations []uint32, err error) {
	err = tracker.waitUntil(ctx, func() bool {
		relations = nil
		if tracker.isCopied() {
			return true
		}
		for _, state := range tracker.tables {
			if state.isVerified() {
				relations = append(relations, state.table.Target.OID)
			}
		}
		return len(relations) >= minCount
	})
	return relations, err
}

// TakeVerificationBatch returns chunks that must equal the source under a snapshot taken
// after clock, once that snapshot's round is applied. That round ended after appliedClock. It returns nil if there are none.
func (tracker *Tracker) TakeVerificationBatch(clock, appliedClock Clock) Batch {
	return tracker.takeBatch(stateVerifying, func() *Chunk { return tracker.selectVerification(clock, appliedClock) })
}

// selectVerification does not wait for the rest of a large table. A chunk's pages are cached and still dirty soon
// after its copy. Later, reading them costs a disk read, and setting their hint bits a write and often a page image in the WAL.
func (tracker *Tracker) selectVerification(clock, appliedClock Clock) *Chunk {
	isNewer := func(state *tableState) bool { return !state.isCopied || state.copiedAt > clock }
	// A missing parent hides its children, so parents are repaired first.
	isUnverified := func(state *tableState) bool {
		return !state.isVerified() || slices.ContainsFunc(state.chunks, func(chunk *Chunk) bool { return chunk.repairedAt > clock })
	}
	for _, state := range tracker.tables {
		if state.counts[stateCopied] == 0 || !state.isCopied && !state.isAnalyzed || slices.ContainsFunc(state.ancestors, isNewer) || slices.ContainsFunc(state.prerequisites, isUnverified) {
			continue
		}
		for _, chunk := range state.chunks {
			if chunk.state == stateCopied && max(chunk.copiedAt, chunk.repairedAt) <= clock && chunk.evictedAt <= appliedClock {
				return chunk
			}
		}
	}
	return nil
}

// MarkVerified records that the chunks of batch matched.
func (tracker *Tracker) MarkVerified(ctx context.Context, batch Batch) error {
	var signatures []string
	for _, chunk := range batch {
		signatures = append(signatures, string(chunk.owner.signature))
		if !chunk.predatesTracker {
			continue
		}
		// The table may have gained a foreign key since its rows were copied.
		if err := tracker.applier.CheckRangeReferences(ctx, chunk.Table, chunk.Range); err != nil {
			return fmt.Errorf("check references of %s: %w", chunk.Table.GetName(), err)
		}
	}
	if err := tracker.updateRecords(ctx, batch.getUpdateSQL("verified_signature = "+batch.getValueSQL(signatures, "text"))); err != nil {
		return fmt.Errorf("record verified chunk: %w", err)
	}
	tracker.updateState(func() {
		for _, chunk := range batch {
			chunk.setState(stateVerified)
		}
	})
	return nil
}

// MarkRepaired returns a chunk whose differences have been spooled, to be verified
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
