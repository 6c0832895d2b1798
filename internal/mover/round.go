package mover

import (
	"context"
	"fmt"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/failpoint"
	"github.com/cellshift/cellshift/internal/mover/changelog"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/mover/transfer"
	"github.com/cellshift/cellshift/internal/tenancy"
)

const (
	// minRoundInterval trades lag against coalescing and the cost of planning statements.
	minRoundInterval = 40 * time.Millisecond
	maxRoundInterval = 250 * time.Millisecond
	// maxExpandedChanges bounds the descendants that a round holds. The rest are spooled.
	maxExpandedChanges = 100_000
)

// round is the result of applying one batch.
type round struct {
	batch *changelog.Batch
	// clock precedes the batch's snapshot.
	clock chunk.Clock
	// passedBarrier is the last subtree barrier that was passed before the snapshot.
	passedBarrier int64
	duration      time.Duration
	subtrees      subtreePlan
	// obstacle says why the copied chunks may differ from the snapshot. It is empty if they do not.
	obstacle string
	// missingReference describes a referenced row that the target lacks.
	missingReference string
}

// runRounds applies the log until a cutover commits. It also serves the verifier with
// snapshots, and advances the phase.
func (session *session) runRounds(ctx context.Context) error {
	for {
		latest, err := session.runRound(ctx, false)
		if err != nil {
			return err
		}
		if err := session.offerSnapshots(ctx, latest); err != nil {
			return err
		}
		waitingFor, isUrgent := latest.obstacle, !latest.batch.IsComplete()
		phase := session.tracker.GetPhase()
		if isOutdated, err := session.advanceIndexes(ctx, phase); err != nil {
			return err
		} else if isOutdated {
			continue
		}
		if phase != cellshiftv1.Phase_PHASE_READY {
			err = session.setPhase(ctx, phase)
		} else {
			waitingFor, err = session.advanceToCutover(ctx, latest)
			isUrgent = isUrgent || waitingFor == ""
		}
		if err != nil {
			return err
		}
		if waitingFor == awaitingPermission {
			waitingFor = ""
		}
		session.status.updateFields(func() { session.status.waitingFor, session.status.retryReason = waitingFor, "" })
		if isUrgent {
			continue
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-session.wake:
		case <-session.updated:
		case <-time.After(session.getRoundInterval(latest) - latest.duration):
		}
	}
}

func (session *session) getRoundInterval(latest *round) time.Duration {
	if session.assignment.Load().GetReplication().GetIsReverse() || len(latest.batch.Changes) == 0 && session.phase == cellshiftv1.Phase_PHASE_READY {
		return maxRoundInterval
	}
	return min(maxRoundInterval, minRoundInterval*time.Duration(max(1, session.mover.getJobCount())))
}

// runRound brings every copied chunk to one source snapshot. The caller must close
// the snapshot of the result's batch.
func (session *session) runRound(ctx context.Context, isFinal bool) (_ *round, err error) {
	start := time.Now()
	result := &round{clock: session.tracker.GetClock(), passedBarrier: session.subtrees.passed.Load()}
	if result.batch, err = session.backlog.TakeBatch(ctx, session.source.snapshots, isFinal); err != nil {
		return nil, err
	}
	if err := session.applyBatch(ctx, result, isFinal); err != nil {
		result.batch.Snapshot.Close()
		return nil, fmt.Errorf("apply changes: %w", err)
	}
	if result.batch.IsComplete() {
		session.status.updateFields(func() { session.status.syncedAt = start })
	} else {
		result.obstacle = "spooled changes to be applied"
	}
	result.duration = time.Since(start)
	roundSeconds.Observe(result.duration.Seconds())
	return result, nil
}

func (session *session) applyBatch(ctx context.Context, result *round, isFinal bool) error {
	batch, deferred := result.batch, changelog.Set{}
	result.subtrees = session.subtrees.planSubtrees(batch.Changes, deferred, result.passedBarrier, isFinal)
	session.needsSweep = session.needsSweep || result.subtrees.hasTransfers
	descendants, err := session.listDescendants(ctx, batch, result.subtrees.expanded)
	if err != nil {
		return err
	}
	owned, shared := session.groupKeys(batch.Changes, descendants)
	var deferredDescendants []changelog.Change
	keyCount := 0
	for table, keys := range owned {
		applicable, inFlight, err := session.tracker.ClassifyKeys(ctx, table, keys)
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
	if err := session.backlog.Spool(ctx, deferredDescendants); err != nil {
		return err
	}

	if keyCount > 0 {
		failpoint.Reach("round/before-apply")
		if err := session.applier.ReplaceKeys(ctx, batch.Snapshot.ID, owned); err != nil {
			return err
		}
		failpoint.Reach("round/after-apply")
	}
	for table, keys := range shared {
		if err := session.applier.RefreshSharedRows(ctx, table, keys); err != nil {
			return err
		}
	}
	if result.missingReference, err = session.applier.SettleReferences(ctx); err != nil {
		return err
	}
	if isFinal {
		return nil // The cutover's own commit flushes the round. If that fails, the next round repeats it.
	}
	if keyCount > 0 || len(shared) > 0 {
		if err := transfer.Flush(ctx, session.target.control); err != nil {
			return err
		}
	}
	session.status.changesApplied.Add(int64(keyCount))
	appliedKeysCounter.Add(float64(keyCount))
	return batch.Settle(ctx, deferred)
}

// groupKeys returns the changed keys of each owned and each shared table. A key that does
// not fit the session's schema was logged across DDL, after which its table is verified again.
func (session *session) groupKeys(sets ...changelog.Set) (owned, shared map[*transfer.Table][]changelog.Key) {
	owned, shared = map[*transfer.Table][]changelog.Key{}, map[*transfer.Table][]changelog.Key{}
	for _, changes := range sets {
		for change := range changes {
			table := session.applier.Catalog.GetTable(change.TableOID)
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
func (session *session) listDescendants(ctx context.Context, batch *changelog.Batch, parents []changelog.Change) (changelog.Set, error) {
	descendants, overflow := changelog.Set{}, session.backlog.NewSpoolWriter()
	for len(parents) > 0 {
		var children []changelog.Change
		err := session.applier.ListChildren(ctx, batch.Snapshot.ID, parents, func(change changelog.Change) error {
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
