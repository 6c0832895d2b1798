package replicate

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/ledger"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// maxExpandedChanges bounds the descendants that a round holds. The rest are spooled.
const maxExpandedChanges = 100_000

// round is the result of applying one batch.
type round struct {
	batch *changelog.Batch
	// clock precedes the batch's snapshot.
	clock chunk.Clock
	// standbyPosition is at or after every commit that the chunks copied up to clock have read on a standby.
	standbyPosition pglogrepl.LSN
	// passedBarrier is the last subtree barrier that was passed before the snapshot.
	passedBarrier int64
	duration      time.Duration
	subtrees      subtreePlan
	// isComplete is true if the copied chunks equal the snapshot: no change was left in the spool.
	isComplete bool
	// missingReference is set if the target lacks a referenced row.
	missingReference *waitReason
	// hasNewAssignments is true if the round has logged shared rows, which only a later round copies.
	hasNewAssignments bool
}

// getWaitReason says why the target may differ from the round's snapshot, or returns nil.
func (round *round) getWaitReason() *waitReason {
	if !round.isComplete {
		return spoolWait
	}
	return round.missingReference
}

// runRound brings every copied chunk to one source snapshot. The caller must close
// the snapshot of the result's batch.
func (loop *roundLoop) runRound(ctx context.Context, isFinal bool) (_ *round, err error) {
	start := time.Now()
	result := &round{clock: loop.tracker.GetClock(), standbyPosition: loop.standbys.GetReadPosition(), passedBarrier: loop.subtrees.passed.Load()}
	if result.batch, err = loop.backlog.TakeBatch(ctx, loop.source.Snapshots, isFinal); err != nil {
		return nil, err
	}
	loop.standbys.RecordRound(result.batch.GetMarker(), len(result.batch.Changes) > 0)
	if err := loop.applyBatch(ctx, result, isFinal); err != nil {
		result.batch.Snapshot.Close()
		return nil, fmt.Errorf("apply changes: %w", err)
	}
	loop.state.needsSweep = loop.state.needsSweep || result.subtrees.hasTransfers
	if violation := loop.closure.roundViolation; violation != nil {
		loop.state.isTargetPrepared = false // The gates run again.
		if isFinal {
			result.missingReference = violation
		}
	}
	result.isComplete = result.batch.IsComplete()
	if result.isComplete {
		loop.Status.SetSyncedAt(start)
	}
	result.duration = time.Since(start)
	roundSeconds.Observe(result.duration.Seconds())
	return result, nil
}

func (run *run) applyBatch(ctx context.Context, result *round, isFinal bool) error {
	batch, deferred := result.batch, changelog.Set{}
	if len(batch.Changes) > 0 && !isFinal && failpoint.IsEnabled("sabotage/drop-round") {
		return batch.PrepareSettlement(nil).Commit(ctx)
	}
	if err := run.applier.RemoveInvalidChanges(ctx, batch.Changes); err != nil {
		return err
	}
	result.subtrees = run.subtrees.planSubtrees(batch.Changes, deferred, result.passedBarrier, isFinal)
	descendants, err := run.listDescendants(ctx, batch, result.subtrees.expanded)
	if err != nil {
		return err
	}
	owned, shared := run.groupKeys(batch.Changes, descendants)
	var deferredDescendants []changelog.Change
	keyCount := 0
	for table, keys := range owned {
		applicable, inFlight, err := run.tracker.ClassifyKeys(ctx, table, keys)
		if err != nil {
			return err
		}
		for _, key := range inFlight {
			change := changelog.Change{Kind: changelog.KindRow, TableOID: table.Source.OID, Key: key}
			if _, isLogged := batch.Changes[change]; isLogged {
				deferred.Add(change)
			} else {
				deferredDescendants = append(deferredDescendants, change)
			}
		}
		if owned[table], keyCount = applicable, keyCount+len(applicable); len(applicable) == 0 {
			delete(owned, table)
		}
	}
	if err := run.backlog.Spool(ctx, deferredDescendants); err != nil {
		return err
	}

	if keyCount > 0 {
		failpoint.Reach("round/before-apply")
		if err := run.replaceKeys(ctx, batch, owned); err != nil {
			return err
		}
		failpoint.Reach("round/after-apply")
	}
	for table, keys := range shared {
		if err := run.applier.RefreshSharedRows(ctx, table, keys); err != nil {
			return err
		}
	}
	missingReference, err := run.applier.SettleReferences(ctx)
	if err != nil {
		return err
	}
	if missingReference != "" {
		result.missingReference = newWaitReason("%s", missingReference)
	}
	if err := run.settleAssignments(ctx, result, isFinal); err != nil {
		return err
	}
	if isFinal {
		return nil // The cutover's own commit records the round. If that fails, the next round repeats it.
	}
	settlement := batch.PrepareSettlement(deferred)
	if settlement.ReleasesChanges() || keyCount > 0 || len(shared) > 0 {
		if err := ledger.RecordApplied(ctx, run.target.Control, run.Lease, settlement.Round); err != nil {
			return err
		}
	}
	run.Status.ChangesApplied.Add(int64(keyCount))
	appliedKeysCounter.Add(float64(keyCount))
	return settlement.Commit(ctx)
}

// groupKeys returns the changed keys of each owned and each shared table. A key that does
// not fit the run's schema was logged across DDL, after which its table is verified again.
func (run *run) groupKeys(sets ...changelog.Set) (owned, shared map[*transfer.Table][]changelog.Key) {
	owned, shared = map[*transfer.Table][]changelog.Key{}, map[*transfer.Table][]changelog.Key{}
	for _, changes := range sets {
		for change := range changes {
			table := run.applier.Catalog.GetTable(change.TableOID)
			if change.Kind != changelog.KindRow || table == nil || change.Key.GetLength() != len(table.Source.Key) {
				continue
			}
			switch table.Source.Kind {
			case tenancy.KindOwned:
				owned[table] = append(owned[table], change.Key)
			case tenancy.KindShared:
				shared[table] = append(shared[table], change.Key)
			default:
			}
		}
	}
	return owned, shared
}

// listDescendants returns the changes that the subtree changes in parents stand for, other
// than those in the batch.
func (run *run) listDescendants(ctx context.Context, batch *changelog.Batch, parents []changelog.Change) (changelog.Set, error) {
	descendants, overflow := changelog.Set{}, run.backlog.NewSpoolWriter()
	for len(parents) > 0 {
		var children []changelog.Change
		err := run.applier.ListChildren(ctx, batch.Snapshot.ID, parents, func(change changelog.Change) error {
			_, isLogged := batch.Changes[change]
			_, isListed := descendants[change]
			switch {
			case isLogged || isListed:
			case len(descendants) >= maxExpandedChanges:
				return overflow.Add(ctx, change)
			case descendants.Add(change) && change.Kind != changelog.KindRow:
				children = append(children, change)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		parents = children
	}
	return descendants, overflow.Flush(ctx)
}
