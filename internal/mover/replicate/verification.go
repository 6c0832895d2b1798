package replicate

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/mover/copyaudit"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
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
	// clock precedes the round, and appliedClock follows its transfers.
	clock, appliedClock chunk.Clock
	hasWaitingSubtrees  bool
}

func (pair *snapshotPair) close() {
	pair.source.Close()
	pair.target.Close()
}

// offerSnapshots passes the round's snapshot to the verifier if that waits for one and
// the round is consistent. Otherwise it closes the snapshot.
func (run *run) offerSnapshots(ctx context.Context, latest *round) error {
	if len(run.pairRequests) == 0 || !latest.isComplete || !latest.batch.ContainsCommitsUpTo(latest.standbyPosition) {
		latest.batch.Snapshot.Close()
		return nil
	}
	var target *pg.Snapshot
	err := checkpoint.RecordMarker(ctx, run.target.Control, run.Lease, latest.batch.GetMarker())
	if err == nil {
		target, err = run.target.Snapshots.ExportSnapshot(ctx)
	}
	if err != nil {
		latest.batch.Snapshot.Close()
		return err
	}
	pair := &snapshotPair{source: latest.batch.Snapshot, target: target, clock: latest.clock, appliedClock: run.tracker.GetClock(), hasWaitingSubtrees: latest.subtrees.HasWaitingKeys()}
	// A chunk in flight may have evicted a row since the round; it spools the key first.
	if latest.batch.IsComplete() {
		response := <-run.pairRequests
		select {
		case response <- pair:
			return nil
		case <-ctx.Done():
		}
	}
	pair.close()
	return nil
}

func (run *run) requestSnapshots(ctx context.Context) (*snapshotPair, error) {
	response := make(chan *snapshotPair)
	select {
	case run.pairRequests <- response:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	// During the copy the next round is soon enough, and copyChunks starts one when it ends.
	if run.tracker.GetPhase() != cellshiftv1.Phase_PHASE_COPYING {
		sendSignal(run.wake)
	}
	select {
	case pair := <-response:
		return pair, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// verifier compares the copy with the source, and schedules the repairs.
type verifier struct{ *run }

// verifyChunks compares each chunk soon after its copy, while others are still being copied.
func (run verifier) verifyChunks(ctx context.Context) error {
	defer sendSignal(run.wake)
	var closers sync.WaitGroup
	defer closers.Wait()
	streams, ctx := run.throttle.NewGroup(ctx)
	for {
		hasChunk, err := run.tracker.WaitForVerification(ctx)
		if err != nil || !hasChunk {
			return streams.Abort(err)
		}
		if err := run.tracker.AnalyzeBeforeVerification(ctx); err != nil {
			return streams.Abort(err)
		}
		pair, err := run.requestSnapshots(ctx)
		if err != nil {
			return streams.Abort(err)
		}
		takeBatch := func() chunk.Batch { return run.tracker.TakeVerificationBatch(pair.clock, pair.appliedClock) }
		run.startComparisons(ctx, streams, &closers, pair, takeBatch, func(batch chunk.Batch) error { return run.verifyBatch(ctx, pair, batch) })
	}
}

// startComparisons starts a stream for each result of takeBatch, until that is nil or the pair is too old.
// A goroutine of closers closes the pair when they have ended.
func (run *run) startComparisons(ctx context.Context, streams *throttle.Group, closers *sync.WaitGroup, pair *snapshotPair,
	takeBatch func() chunk.Batch, compare func(chunk.Batch) error,
) {
	run.streamPriority.Lock()
	defer run.streamPriority.Unlock()
	var comparisons sync.WaitGroup
	deadline, cancel := context.WithTimeout(ctx, pairLifetime)
	defer cancel()
	for deadline.Err() == nil && streams.Acquire(deadline) == nil {
		batch := takeBatch()
		if batch == nil {
			streams.Go(func() error { return nil })
			break
		}
		comparisons.Add(1)
		streams.Go(func() error {
			start := time.Now()
			err := compare(batch)
			comparisons.Done()
			if err != nil {
				return err
			}
			return run.throttle.PaceRead(ctx, start)
		})
	}
	closers.Go(func() {
		comparisons.Wait()
		pair.close()
	})
}

// verifyBatch compares the chunks of batch.
func (run verifier) verifyBatch(ctx context.Context, snapshots *snapshotPair, batch chunk.Batch) error {
	for range batch {
		failpoint.Reach("verify/before-chunk")
	}
	// The sessions that wrote the rows have their tables cached and their pages mapped.
	pair := verify.Pair{
		Source: verify.View{Pool: run.source.Reads, Snapshot: snapshots.source.ID},
		Target: verify.View{Pool: run.target.Writes, Snapshot: snapshots.target.ID},
	}
	areEqual, err := pair.CompareRanges(ctx, batch.GetRanges())
	if err != nil {
		return fmt.Errorf("compare %s: %w", batch, err)
	}
	var matched chunk.Batch
	for index, chunk := range batch {
		if areEqual[index] || failpoint.IsEnabled("sabotage/skip-verification") {
			matched = append(matched, chunk)
		} else if err := run.repairChunk(ctx, pair, chunk); err != nil {
			return err
		}
	}
	err = run.tracker.MarkVerified(ctx, matched)
	for range matched {
		failpoint.Reach("verify/after-chunk")
	}
	return err
}

// repairChunk schedules the keys that differ for repair, unless a copy audit protects them.
func (run verifier) repairChunk(ctx context.Context, pair verify.Pair, chunk *chunk.Chunk) error {
	if run.tracker.WithholdRepair(chunk) {
		return nil
	}
	// A row of an old copy is known to be a copy only while nothing but a mover writes there, and the rules stay the same.
	preservesRows := run.specification.GetIsReverse() || run.hasRetainedRows && chunk.HasForeignWrites
	if !preservesRows {
		if err := run.target.Reads.Use(ctx, func(conn *pgx.Conn) (err error) {
			preservesRows, err = fence.IsCopyMigrated(ctx, conn, run.Lease.Tenant)
			return err
		}); err != nil {
			return err
		}
	}
	if preservesRows {
		if err := copyaudit.PreserveMissingRows(ctx, run.applier, verify.Pair{Source: pair.Source, Target: verify.View{Pool: run.target.Reads, Snapshot: pair.Target.Snapshot}}, chunk.TableRange); err != nil {
			return err
		}
	}
	repairs, first := run.backlog.NewSpoolWriter(), ""
	err := pair.ListDifferences(ctx, chunk.Table, chunk.Range, func(key changelog.Key, kind verify.DifferenceKind) error {
		describe := func() string {
			description := fmt.Sprintf("%s: key %s %s", chunk.Table.GetName(), key, kind)
			if preservesRows && kind.IsMissingOnSource() {
				description += fmt.Sprintf("; cellshift.copy_audit_difference on cell %s preserves its rows", run.target.Name)
			}
			return description
		}
		run.reportMismatch(describe)
		if first == "" {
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
	run.hasRepaired.Store(true)
	run.Logger.Warn("verification found differences; repairing", "keys", repairs.Count, "first", first)
	if count := run.tracker.MarkRepaired(chunk); count > maxMismatches {
		// After DDL that changes a table's logged key, the repairs can be exhausted before the periodic catalog check ends the run.
		if err := run.catalogs.checkCells(ctx); err != nil {
			return err
		}
		return fmt.Errorf("%w: verification failed again after %d repairs: %s", transfer.ErrUnmovable, maxMismatches, first)
	}
	return nil
}

func (run *run) reportMismatch(describe func() string) {
	mismatchesCounter.Inc()
	run.Status.AddMismatch(describe)
}
