package replicate

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/mover/backpressure"
	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/mover/edges"
	"github.com/cellshift/cellshift/internal/util/errgroup"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// roundApplier runs the rounds that the round loop requests.
type roundApplier struct {
	*run
	changeRate changeRate
	edges      *edges.Tracker
	regulator  *backpressure.Regulator
	spaceCheck spaceCheck
}

// round is the result of applying one batch.
type round struct {
	batch    *changelog.Batch
	priority transfer.Priority
	// clock precedes the batch's snapshot.
	clock chunk.Clock
	// standbyPosition is at or after every commit that the chunks copied up to clock have read on a standby.
	standbyPosition pglogrepl.LSN
	duration        time.Duration
	subtrees        edges.Plan
	// isComplete is true if the copied chunks equal the snapshot: no change was left in the spool.
	isComplete bool
	// missingReference is set if the target lacks a referenced row.
	missingReference *waitReason
	// hasViolation is true if a reference or an index entry fails its gate.
	hasViolation bool
	// hasNewAssignments is true if the round has logged shared rows, which only a later round copies.
	hasNewAssignments bool
	// immutableKeys has the new rows of the tables with CopiesAllRows.
	immutableKeys keysByTable
	// replacement writes the round's rows. Only a final round returns before it has ended, and then has its committingTransfers.
	replacement         *transfer.Replacement
	committingTransfers []fence.TransferID
}

// finish waits for the round's transfers, and closes its snapshot.
func (round *round) finish() (err error) {
	if round.replacement != nil {
		err = round.replacement.Wait()
	}
	round.batch.Snapshot.Close()
	return err
}

// getWaitReason says why the target may differ from the round's snapshot, or returns nil.
func (round *round) getWaitReason() *waitReason {
	if !round.isComplete {
		return spoolWait
	}
	return round.missingReference
}

// getSubtreeWait says why a cutover could not finish the waits of the pending keys within its pause, or returns nil.
func (round *round) getSubtreeWait() *waitReason {
	if blocker := round.subtrees.FindBlocker(); blocker != nil {
		return newWaitReason("the transactions that were open when rows changed tenant or parent: %s", fence.AddRemedy(blocker.Description))
	}
	return nil
}

// runRound brings every copied chunk to one source snapshot. The caller must call finish, or else close
// the snapshot of the result's batch. freeze is nil unless the round is a final one.
func (rounds *roundApplier) runRound(ctx context.Context, freeze *cutover.Freeze) (_ *round, err error) {
	start, isFinal := time.Now(), freeze != nil
	result := &round{immutableKeys: keysByTable{}, clock: rounds.tracker.GetClock(), standbyPosition: rounds.standbys.GetReadPosition()}
	copiedTables := rounds.tracker.ListCopiedTables(result.clock)
	if !isFinal {
		if err := rounds.edges.BeginRound(ctx, copiedTables); err != nil {
			return nil, err
		}
	}
	result.batch, err = rounds.takeBatch(ctx, freeze)
	if err != nil {
		return nil, err
	}
	result.priority = transfer.PriorityUrgent
	if !isFinal {
		result.priority = choosePriority(start.Sub(rounds.changeRate.previousRoundAt), len(result.batch.Changes), rounds.applier.Catalog.EstimateDuration(result.batch.Changes))
		rounds.regulator.BeginRound(describeRound(result.batch.Changes, rounds.schedule), rounds.schedule.isOnlyBacklogLeft(rounds.tracker.GetPhase(), result.batch.IsComplete()))
	}
	if len(result.batch.Changes) > 0 {
		rounds.standbys.RequireMarker(result.batch.GetMarker())
	}
	hasListedEdges, err := true, rounds.applyWithinFreeSpace(ctx, result, isFinal)
	if err == nil && !isFinal {
		hasListedEdges, err = rounds.edges.ListRemovedEdges(ctx, copiedTables, result.batch.IsComplete())
	}
	if err != nil {
		_ = result.finish() // The round has failed anyway.
		if transfer.IsBlockedByOtherMove(err) && !isFinal && len(copiedTables) == len(rounds.applier.Catalog.Owned) {
			err = cmp.Or(rounds.applier.DeleteChildlessParentKeys(ctx), err)
		}
		return nil, fmt.Errorf("apply changes: %w", err)
	}
	if violation := cmp.Or(rounds.references.roundViolation, rounds.indexGate.scan.getViolation()); violation != nil {
		result.hasViolation = true
		if isFinal {
			result.missingReference = violation
		}
	}
	result.isComplete = hasListedEdges && result.batch.IsComplete()
	if result.isComplete {
		rounds.Status.SetSyncedAt(start)
	}
	result.duration = time.Since(start)
	roundSeconds.Observe(result.duration.Seconds())
	return result, nil
}

func (rounds *roundApplier) takeBatch(ctx context.Context, freeze *cutover.Freeze) (*changelog.Batch, error) {
	if freeze == nil {
		return rounds.backlog.TakeBatch(ctx, rounds.source.Snapshots)
	}
	batch, err := rounds.backlog.TakeFinalBatch(ctx, rounds.source.Snapshots, freeze.Signal)
	if err != nil {
		return nil, err
	}
	if err := freeze.WaitUntilGranted(ctx); err != nil {
		batch.Snapshot.Close()
		return nil, err
	}
	return batch, nil
}

func (rounds *roundApplier) applyBatch(ctx context.Context, result *round, isFinal bool) (err error) {
	batch, deferred := result.batch, changelog.Set{}
	if len(batch.Changes) > 0 && !isFinal && failpoint.IsEnabled("sabotage/drop-round") {
		return batch.PrepareSettlement(nil).Commit(ctx)
	}
	if err := rounds.applier.RemoveInvalidChanges(ctx, batch.Changes); err != nil {
		return err
	}
	result.subtrees, err = rounds.edges.PlanRound(ctx, batch, deferred, isFinal)
	if err != nil {
		return err
	}
	var descendants changelog.Set
	var listing errgroup.Group
	listing.Go(func() (err error) {
		descendants, err = rounds.edges.ListDescendants(ctx, batch.Snapshot, batch.Changes, result.subtrees.Listed)
		return err
	})
	// The children of an inserted parent are usually in the batch, so a final round does not wait for their listing.
	// A listing of more than one level needs the target's rows as they were before the round.
	listsConcurrently := isFinal && rounds.applier.Catalog.NamesOnlyNewLeaves(result.subtrees.Listed)
	changes := []changelog.Set{batch.Changes}
	if !listsConcurrently {
		if err := listing.Wait(); err != nil {
			return err
		}
		changes = append(changes, descendants)
	}
	owned, shared := rounds.applier.Catalog.GroupKeys(changes...)
	keyCount, copied, err := rounds.startReplacement(ctx, result, deferred, owned, shared)
	err = cmp.Or(listing.Wait(), err)
	if err == nil && listsConcurrently && len(descendants) > 0 {
		err = result.replacement.Wait()
		if err == nil {
			owned, _ = rounds.applier.Catalog.GroupKeys(descendants)
			_, _, err = rounds.startReplacement(ctx, result, deferred, owned, nil)
		}
	}
	if err != nil {
		return err
	}
	if isFinal && len(copied) == 0 && len(result.immutableKeys) == 0 && rounds.applier.AreReferencesSettled() {
		// Nothing is left to do on the target, so the seal and the drain record can be sent with the commits.
		if transfers := result.replacement.WaitUntilCommitting(); len(transfers) > 0 {
			result.committingTransfers = transfers
			return rounds.sharedRows.settleAssignments(ctx, result, isFinal)
		}
	}
	if err := result.replacement.Wait(); err != nil {
		return err
	}
	if keyCount > 0 {
		failpoint.Reach("round/after-apply")
	}
	for table, keys := range copied {
		if err := rounds.applier.RefreshSharedRows(ctx, table, keys); err != nil {
			return err
		}
	}
	for table, keys := range result.immutableKeys {
		if _, err := rounds.applier.CopyImmutableRows(ctx, table, keys); err != nil {
			return err
		}
	}
	missingReference, err := rounds.settleReferences(ctx)
	if err != nil {
		return err
	}
	if missingReference != "" {
		result.missingReference = newWaitReason("%s", missingReference)
	}
	if err := rounds.sharedRows.settleAssignments(ctx, result, isFinal); err != nil {
		return err
	}
	if isFinal {
		return nil // The cutover's own commit records the round. If that fails, the next round repeats it.
	}
	settlement := batch.PrepareSettlement(deferred)
	if settlement.ReleasesChanges() || keyCount > 0 || len(shared) > 0 {
		if err := checkpoint.RecordApplied(ctx, rounds.target.Control, rounds.Lease, settlement.Round); err != nil {
			return err
		}
	}
	rounds.Status.ChangesApplied.Add(int64(keyCount))
	appliedKeysCounter.Add(float64(keyCount))
	return settlement.Commit(ctx)
}

// removeInFlightKeys leaves in owned the keys that the round can apply. It adds the others to deferred, or else to the spool.
func (rounds *roundApplier) removeInFlightKeys(ctx context.Context, batch *changelog.Batch, deferred changelog.Set, owned keysByTable) (keyCount int, err error) {
	var deferredDescendants []changelog.Change
	for table, keys := range owned {
		applicable, inFlight, err := rounds.tracker.ClassifyKeys(ctx, table, keys)
		if err != nil {
			return 0, err
		}
		for _, key := range inFlight {
			change := changelog.Change{Kind: changelog.KindRow, TableOID: table.Source.OID, Key: key}
			if _, isLogged := batch.Changes[change]; isLogged {
				deferred.Add(change)
			} else {
				deferredDescendants = append(deferredDescendants, change)
			}
		}
		owned[table], keyCount = applicable, keyCount+len(applicable)
		if len(applicable) == 0 {
			delete(owned, table)
		}
	}
	return keyCount, rounds.backlog.Spool(ctx, deferredDescendants)
}

// startReplacement sets result.replacement, which applies keyCount of the owned keys. Meanwhile, on other
// connections, it checks their references, and selects the shared keys whose rows the move has copied, or must copy.
func (rounds *roundApplier) startReplacement(ctx context.Context, result *round, deferred changelog.Set, owned, shared keysByTable) (keyCount int, copied keysByTable, err error) {
	// The check includes the keys of chunks that are not copied yet, because a checked chunk can reference their rows.
	snapshot, checked := result.batch.Snapshot.ID, keysByTable{}
	for table, keys := range owned {
		checked[table] = slices.Clone(keys) // The replacement sorts the slices in place.
	}
	keyCount, err = rounds.removeInFlightKeys(ctx, result.batch, deferred, owned)
	if err != nil {
		return 0, nil, err
	}
	newKeys, err := rounds.boundary.checkPreviousRows(ctx, snapshot, owned)
	if err != nil {
		return 0, nil, err
	}
	if keyCount > 0 {
		failpoint.Reach("round/before-apply")
	}
	result.replacement = rounds.applier.StartReplacement(ctx, snapshot, result.batch.GetMarker().GetRecordSQL(rounds.Lease.Tenant), owned, result.priority)
	var group errgroup.Group
	group.Go(func() error { return rounds.boundary.checkNewKeys(ctx, snapshot, newKeys, result.replacement) })
	group.Go(func() error {
		return rounds.maintainer.checkChangedIndexEntries(ctx, rounds.indexGate.scan, checked, shared)
	})
	copied = keysByTable{}
	var mutex sync.Mutex
	for table, changed := range shared {
		group.Go(func() error { return rounds.applier.ResumeReferences(ctx, table, changed) })
		group.Go(func() error {
			keys, err := rounds.applier.ListCopiedKeys(ctx, table, changed)
			mutex.Lock()
			defer mutex.Unlock()
			if len(keys) > 0 {
				copied[table] = keys
			}
			return err
		})
		group.Go(func() error {
			keys, err := rounds.applier.ListImmutableKeys(ctx, table, changed)
			mutex.Lock()
			defer mutex.Unlock()
			if len(keys) > 0 {
				result.immutableKeys[table] = keys
			}
			return err
		})
	}
	// A blocked round releases the keys of departed parents, so its repetition does not list their descendants.
	if err = group.Wait(); err != nil && !transfer.IsBlockedByOtherMove(err) {
		return keyCount, copied, err
	}
	maps.Copy(checked, copied)
	for table, keys := range result.immutableKeys {
		checked[table] = slices.Concat(checked[table], keys)
	}
	return keyCount, copied, cmp.Or(rounds.boundary.checkChangedReferences(ctx, snapshot, checked, result.priority), err)
}

type keysByTable = map[*transfer.Table][]changelog.Key
