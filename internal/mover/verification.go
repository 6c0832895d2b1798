package mover

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/throttle"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/mover/verify"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// pairLifetime bounds how long new comparisons start under one pair of snapshots.
	pairLifetime = time.Second
	// maxMismatches is how often a chunk may differ, and be repaired, before the move fails.
	maxMismatches = 3
)

// snapshotPair holds a round's source snapshot and the target snapshot that follows it.
type snapshotPair struct {
	source, target *pg.Snapshot
	clock          chunk.Clock
}

func (pair *snapshotPair) close() {
	pair.source.Close()
	pair.target.Close()
}

// offerSnapshots passes the round's snapshot to the verifier if that waits for one and
// the round is consistent. Otherwise it closes the snapshot.
func (session *session) offerSnapshots(ctx context.Context, latest *round) error {
	if len(session.pairRequests) == 0 || latest.obstacle != "" {
		latest.batch.Snapshot.Close()
		return nil
	}
	target, err := session.target.snapshots.ExportSnapshot(ctx)
	if err != nil {
		latest.batch.Snapshot.Close()
		return err
	}
	pair := &snapshotPair{source: latest.batch.Snapshot, target: target, clock: latest.clock}
	// A chunk in flight may have evicted a row since the round; it spools the key first.
	if latest.batch.IsComplete() {
		response := <-session.pairRequests
		select {
		case response <- pair:
			return nil
		case <-ctx.Done():
		}
	}
	pair.close()
	return nil
}

func (session *session) requestSnapshots(ctx context.Context) (*snapshotPair, error) {
	response := make(chan *snapshotPair)
	session.pairRequests <- response
	sendSignal(session.wake)
	select {
	case pair := <-response:
		return pair, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// verifyChunks compares each chunk once its table is copied, while other tables are still being copied.
func (session *session) verifyChunks(ctx context.Context) error {
	defer sendSignal(session.wake)
	streams, ctx := session.throttle.NewGroup(ctx)
	for {
		hasChunk, err := session.tracker.WaitForVerification(ctx)
		if err != nil || !hasChunk {
			return streams.Abort(err)
		}
		pair, err := session.requestSnapshots(ctx)
		if err != nil {
			return streams.Abort(err)
		}
		session.verifyUnder(ctx, streams, pair)
	}
}

// verifyUnder starts comparisons until no chunk qualifies or the pair is too old.
// The pair is closed when they have ended.
func (session *session) verifyUnder(ctx context.Context, streams *throttle.Group, pair *snapshotPair) {
	var comparisons sync.WaitGroup
	deadline, cancel := context.WithTimeout(ctx, pairLifetime)
	defer cancel()
	for deadline.Err() == nil && streams.Acquire(deadline) == nil {
		batch := session.tracker.ClaimVerification(pair.clock)
		if batch == nil {
			streams.Go(func() error { return nil })
			break
		}
		comparisons.Add(1)
		streams.Go(func() error {
			start := time.Now()
			err := session.verifyBatch(ctx, pair, batch)
			if comparisons.Done(); err != nil {
				return err
			}
			return session.throttle.PaceRead(ctx, start)
		})
	}
	go func() {
		comparisons.Wait()
		pair.close()
	}()
}

// verifyBatch compares claimed chunks.
func (session *session) verifyBatch(ctx context.Context, snapshots *snapshotPair, batch chunk.Batch) error {
	for range batch {
		failpoint.Reach("verify/before-chunk")
	}
	// The sessions that wrote the rows have their tables cached and their pages mapped.
	pair := verify.Pair{
		Source: verify.View{Pool: session.source.reads, Snapshot: snapshots.source.ID},
		Target: verify.View{Pool: session.target.writes, Snapshot: snapshots.target.ID},
	}
	areEqual, err := pair.CompareRanges(ctx, batch.GetRanges())
	if err != nil {
		return fmt.Errorf("compare %s: %w", batch, err)
	}
	var matched chunk.Batch
	for index, chunk := range batch {
		if areEqual[index] {
			matched = append(matched, chunk)
		} else if err := session.repairChunk(ctx, pair, chunk); err != nil {
			return err
		}
	}
	err = session.tracker.MarkVerified(ctx, matched)
	for range matched {
		failpoint.Reach("verify/after-chunk")
	}
	return err
}

// repairChunk schedules the keys that differ for repair.
func (session *session) repairChunk(ctx context.Context, pair verify.Pair, chunk *chunk.Chunk) error {
	repairs, first := session.backlog.NewSpoolWriter(), ""
	err := pair.ListDifferences(ctx, chunk.Table, chunk.Range, func(key changelog.Key, kind verify.DifferenceKind) error {
		describe := func() string { return fmt.Sprintf("%s: key %s %s", chunk.Table.GetName(), key, kind) }
		if session.status.addMismatch(describe); first == "" {
			first = describe()
		}
		return repairs.Add(ctx, changelog.Change{Kind: changelog.KindRow, TableOID: chunk.Table.Source.OID, Key: key})
	})
	if err == nil {
		err = repairs.Flush(ctx)
	}
	if err != nil {
		return err
	}
	session.hasRepaired.Store(true)
	session.logger.Warn("verification found differences; repairing", "keys", repairs.Count, "first", first)
	if count := session.tracker.MarkRepaired(chunk); count > maxMismatches {
		return fmt.Errorf("%w: verification failed again after %d repairs: %s", transfer.ErrUnmovable, maxMismatches, first)
	}
	return nil
}
