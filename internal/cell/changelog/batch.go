package changelog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// A consumer takes the next batch at once while the spool has more than one page. If it can release nothing of a page,
// as behind a long writer, that batch waits deferredPageFactor times the page's duration, within these bounds.
const (
	deferredPageFactor   = 3
	minDeferredPageDelay = 250 * time.Millisecond
	maxDeferredPageDelay = maxEntryAge * 2 / 3
)

// Batch is the set of unsettled changes that one source snapshot contains.
type Batch struct {
	// Snapshot stays open until the consumer closes it.
	Snapshot *pg.Snapshot
	Changes  Set

	backlog *Backlog
	takenAt time.Time
	marker  *marker
	// endLSN is the marker's position, or that of an earlier commit that the batch does not contain.
	endLSN  pglogrepl.LSN
	entries []*entry
	// spooled has the changes of each row of the spool that the batch has read, or to which its entries have moved, by its version.
	// It is guarded by reader.mutex once the batch has entries.
	spooled                     map[int64][]Change
	spoolWrites, spoolAdditions int
	hasWholeSpool               bool
	// hasAllEntries is false if an entry may have moved to the spool before the batch took it, or has yet to move there from its file.
	hasAllEntries bool
}

// TakeBatch opens a snapshot on a connection of pool, reads the log up to a marker written
// after it, and returns the changes that the snapshot contains. They remain in the
// backlog until a Settlement.
func (backlog *Backlog) TakeBatch(ctx context.Context, pool *pg.Pool) (*Batch, error) {
	if delay := time.Until(backlog.nextBatchAt); delay > 0 {
		if err := pg.Sleep(ctx, delay); err != nil {
			return nil, err
		}
	}
	return backlog.takeBatch(ctx, func(batch *Batch) (err error) {
		batch.Snapshot, err = pool.ExportSnapshot(ctx)
		if err == nil {
			batch.marker = backlog.reader.markers.requestMarker()
		}
		return err
	})
}

// TakeFinalBatch is TakeBatch for a tenant that is frozen once signal has fired. Its writers have ended then, so the marker
// can precede the snapshot, and both take the round trip of the freeze. The seal checks that the marker follows the freeze.
func (backlog *Backlog) TakeFinalBatch(ctx context.Context, pool *pg.Pool, signal fence.FreezeSignal) (*Batch, error) {
	standalone, script, unregister := backlog.reader.markers.newStandaloneMarker(signal.GetWaitSQL())
	defer unregister()
	return backlog.takeBatch(ctx, func(batch *Batch) (err error) {
		batch.marker = standalone
		batch.Snapshot, err = pool.ExportSnapshotAfter(ctx, script)
		return err
	})
}

// takeBatch calls openSnapshot to set the batch's snapshot and marker.
func (backlog *Backlog) takeBatch(ctx context.Context, openSnapshot func(*Batch) error) (*Batch, error) {
	batch := &Batch{backlog: backlog, Changes: Set{}, spooled: map[int64][]Change{}, takenAt: time.Now()}
	err := backlog.updateQueue(func(queue *queue) {
		batch.spoolWrites, batch.hasWholeSpool = queue.spoolWrites, queue.spoolWrites == queue.drainedSpoolWrites
	})
	if err != nil {
		return nil, err
	}
	if err := openSnapshot(batch); err != nil {
		return nil, err
	}
	if err := batch.loadChanges(ctx); err != nil {
		batch.Snapshot.Close()
		return nil, err
	}
	return batch, nil
}

func (batch *Batch) loadChanges(ctx context.Context) error {
	reader := batch.backlog.reader
	visible, err := parseVisibility(batch.Snapshot.Visibility)
	if err != nil {
		return err
	}
	if !batch.hasWholeSpool {
		if err := batch.Snapshot.UseKeepingLocks(func(conn *pgx.Conn) error { return batch.readSpool(ctx, conn) }); err != nil {
			return fmt.Errorf("read spool: %w", err)
		}
	}
	select {
	case <-batch.marker.arrived:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-reader.lifetime.Done():
		return context.Cause(reader.lifetime)
	}
	batch.endLSN = batch.marker.commitLSN
	return batch.backlog.updateQueue(func(queue *queue) {
		batch.hasAllEntries, batch.spoolAdditions = batch.spoolWrites == queue.spoolWrites, queue.spoolAdditions
		for _, candidate := range queue.entries {
			if isVisible := visible.containsCommit(candidate.transactionID); !isVisible || candidate.file != nil {
				batch.endLSN, batch.hasAllEntries = min(batch.endLSN, candidate.commitLSN), batch.hasAllEntries && !isVisible
				continue
			}
			batch.entries, candidate.batch = append(batch.entries, candidate), batch
			for _, change := range candidate.changes {
				batch.Changes.Add(change)
			}
		}
	})
}

// GetMarker returns the marker up to which the batch has read the log.
func (batch *Batch) GetMarker() checkpoint.Marker {
	return checkpoint.Marker{ReaderID: batch.marker.readerID, Number: batch.marker.number}
}

// ContainsCommitsUpTo reports whether the snapshot contains every commit of the tenant at or before position.
func (batch *Batch) ContainsCommitsUpTo(position pglogrepl.LSN) bool { return position < batch.endLSN }

// IsComplete reports whether the batch holds every unsettled change of its snapshot.
// It turns false when Spool adds a change. Entries that age while the batch is applied do not affect it.
func (batch *Batch) IsComplete() (isComplete bool) {
	_ = batch.backlog.updateQueue(func(queue *queue) { // A detached backlog has no complete batch.
		isComplete = batch.hasWholeSpool && batch.hasAllEntries && batch.spoolAdditions == queue.spoolAdditions
	})
	return isComplete
}

// OverlapsSpooling reports whether a write to the spool is in progress, or has ended since the batch was taken.
// The next batch then reads those changes again, or is incomplete.
func (batch *Batch) OverlapsSpooling() (overlaps bool) {
	_ = batch.backlog.updateQueue(func(queue *queue) { overlaps = queue.isSpooling || batch.spoolWrites != queue.spoolWrites })
	return overlaps
}

// Settlement is the removal of a batch's changes from the backlog, except those that are deferred.
type Settlement struct {
	// Round is the ledger's account of the other changes.
	Round checkpoint.Round

	batch           *Batch
	deferred        Set
	releasesChanges bool
	spooledCount    int
}

// PrepareSettlement changes nothing.
func (batch *Batch) PrepareSettlement(deferred Set) *Settlement {
	backlog := batch.backlog
	settlement := &Settlement{batch: batch, deferred: deferred, Round: checkpoint.Round{
		Start: backlog.released, End: checkpoint.Position{ID: backlog.released.ID, RoundNumber: int64(batch.marker.commitLSN), LSN: batch.endLSN},
		Marker: batch.GetMarker(),
	}}
	round := &settlement.Round
	backlog.reader.mutex.Lock()
	defer backlog.reader.mutex.Unlock()
	settlement.spooledCount = len(batch.spooled)
	for version, changes := range batch.spooled {
		if !slices.ContainsFunc(changes, func(change Change) bool { _, isDeferred := deferred[change]; return isDeferred }) {
			round.DrainedVersions, settlement.releasesChanges = append(round.DrainedVersions, version), true
		}
	}
	for _, current := range batch.entries {
		for _, change := range current.changes {
			if _, isDeferred := deferred[change]; isDeferred {
				round.End.LSN = min(round.End.LSN, current.commitLSN)
			} else {
				settlement.releasesChanges = true
			}
		}
	}
	return settlement
}

// ReleasesChanges reports whether the target must record Round before Commit. If it does not, it refuses every later round.
func (settlement *Settlement) ReleasesChanges() bool { return settlement.releasesChanges }

// Commit removes the changes, so that the slot can advance. After an error the backlog must be detached.
func (settlement *Settlement) Commit(ctx context.Context) error {
	batch, round := settlement.batch, settlement.Round
	backlog, reader := batch.backlog, batch.backlog.reader
	if err := backlog.checkAttached(); err != nil {
		return err
	}
	if len(round.DrainedVersions) > 0 {
		if err := reader.pool.Use(ctx, func(conn *pgx.Conn) error { return checkpoint.RecordDrained(ctx, conn, backlog.lease, round) }); err != nil {
			return err
		}
	} else if settlement.spooledCount > 0 && !batch.hasWholeSpool {
		backlog.nextBatchAt = time.Now().Add(min(max(deferredPageFactor*time.Since(batch.takenAt), minDeferredPageDelay), maxDeferredPageDelay))
	}
	return backlog.updateQueue(func(queue *queue) {
		if batch.hasWholeSpool && len(round.DrainedVersions) == settlement.spooledCount {
			queue.drainedSpoolWrites = batch.spoolWrites
		}
		if settlement.releasesChanges {
			backlog.released, reader.unrecordedRounds[queue.tenant] = round.End, round.End
		}
		queue.retainChanges(batch.entries, settlement.deferred)
	})
}
