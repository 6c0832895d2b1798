package replicate

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/data/verify"
	"github.com/cellshift/cellshift/internal/mover/cutover"
	"github.com/cellshift/cellshift/internal/mover/edges"
	"github.com/cellshift/cellshift/internal/pg"
)

const orphanSearchDelay = 2 * time.Second

// roundLoop executes the steps that chooseStep selects. Only one goroutine has access to it.
type roundLoop struct {
	*run
	state  roundState
	rounds *roundApplier
	// areIndexesDeferred is true while the target has the placeholders that it had when the run started.
	areIndexesDeferred      bool
	isReverseImportExpected bool
	// slot is the job's request to the target's CutoverSlots, or nil.
	slot                      *cutover.SlotRequest
	checksWarmUntil, pingedAt time.Time
	yieldLimiter              *rate.Limiter
}

// prepareRoundLoop does the work between the loading of the chunks and their copy.
func (run *run) prepareRoundLoop(ctx context.Context) (*roundLoop, error) {
	edgeTracker, err := edges.NewTracker(ctx, run.applier, run.backlog, run.source.Snapshots, run.source.Catalog.Schema)
	if err != nil {
		return nil, err
	}
	loop := &roundLoop{run: run, rounds: &roundApplier{run: run, edges: edgeTracker}, yieldLimiter: newYieldLimiter(), state: roundState{
		needsOrphanSearch: run.specification.GetVerificationRequest() > 0 || run.tracker.HasVoidedVerification,
	}}
	if loop.rounds.regulator, err = newRegulator(ctx, run); err != nil {
		return nil, err
	}
	if run.copyAudit != nil {
		loop.rounds.changeRate.previousRoundAt = run.startedAt // The first round decides how the audit is paced.
	}
	if err := loop.prepareIndexes(ctx); err != nil {
		return nil, err
	}
	run.Status.SetTracker(run.tracker)
	if err := run.setPhase(ctx, min(run.tracker.GetPhase(), max(run.phase, cellshiftv1.Phase_PHASE_VERIFYING))); err != nil {
		return nil, err
	}
	return loop, run.sharedRows.refreshSharedRows(ctx)
}

// runSteps returns errMoved after a committed cutover.
func (loop *roundLoop) runSteps(ctx context.Context) error {
	for {
		loop.schedule.cancelWritersAfter = loop.Delays.GetCancellationDelay()
		loop.schedule.setPauseBudget(newPauseBudget(loop.Lease.Tenant, loop.GetSpecification()))
		loop.schedule.hasBackPressure = loop.rounds.regulator.IsDelaying()
		if err := loop.executeStep(ctx, chooseStep(loop.state, loop.getJobState(), time.Now())); err != nil {
			return err
		}
	}
}

func (loop *roundLoop) getJobState() jobState {
	return jobState{recordedPhase: loop.phase, isCutoverAllowed: loop.GetSpecification().GetCutoverAllowed(), schedule: loop.schedule}
}

func (loop *roundLoop) executeStep(ctx context.Context, next step) error {
	switch next.action {
	case actionRunRound:
		if loop.state.latest != nil {
			loop.reportWait(next.reason)
		}
		return loop.advanceRound(ctx)
	case actionWait:
		if err := loop.limitWait(ctx, next.reason); err != nil {
			return err
		}
		return loop.waitForNextRound(ctx, next.reason)
	case actionRecordPhase:
		return loop.setPhase(ctx, next.phase)
	case actionBuildIndexes:
		return loop.finishIndexes(ctx)
	case actionSearchOrphans:
		return loop.searchOrphans(ctx)
	case actionReportReady:
		if err := loop.expectReverseImport(ctx); err != nil {
			return err
		}
		loop.state.latest.isReported = true
		loop.Status.PublishVerification()
		return loop.setPhase(ctx, cellshiftv1.Phase_PHASE_READY)
	case actionWaitForPermission:
		loop.Delays.ResetTotals()
		loop.Status.SetGate("")
		loop.schedule, loop.state.isTargetPrepared, loop.state.closedGate = cutoverSchedule{}, false, deferredCheck{}
		if !loop.specification.GetIsReverse() { // The gate then has nothing to do when the cutover is requested.
			if _, err := loop.maintainer.vacuumTarget(ctx); err != nil {
				return err
			}
		}
		return loop.waitForNextRound(ctx, nil)
	case actionCheckWriters:
		return loop.checkWriters(ctx)
	case actionPollWriters:
		loop.reportWait(next.reason)
		loop.state.latest.areWritersChecked, loop.state.latest.longWriter = false, nil
		return pg.Sleep(ctx, writerPollInterval)
	case actionPrepareTarget:
		return loop.prepareTarget(ctx)
	case actionAttemptCutover:
		return loop.attemptCutover(ctx, loop.schedule.getLockTimeout(time.Now()))
	case actionDelayLongTransactions:
		return loop.delayLongTransactions(ctx)
	case actionAttemptLongFreeze:
		return loop.attemptLongFreeze(ctx)
	case actionAttemptCancellation:
		return loop.attemptCancellation(ctx)
	}
	return fmt.Errorf("the round loop has no action %d", next.action)
}

// reportWait ends the steps that follow a round.
func (loop *roundLoop) reportWait(reason *waitReason) {
	loop.Status.SetWaitingFor(cmp.Or(reason, &waitReason{}).description)
	loop.Status.RecordProgress()
}

// advanceRound runs a round, serves the verifier with its snapshots, and records its outcome.
func (loop *roundLoop) advanceRound(ctx context.Context) error {
	if err := loop.cellChecks.ensureExemption(ctx); err != nil {
		return err
	}
	start := time.Now()
	latest, err := loop.rounds.runRound(ctx, nil)
	if err != nil {
		return err
	}
	loop.state.isTargetPrepared = loop.state.isTargetPrepared && !latest.hasViolation
	changesPerSecond := loop.rounds.changeRate.recordRound(len(latest.batch.Changes), time.Now())
	loop.isTenantBusy.Store(changesPerSecond >= busyChangesPerSecond)
	if err := loop.offerSnapshots(ctx, latest); err != nil {
		return err
	}
	loop.state.latest = &roundOutcome{
		startedAt: start, hasConverged: loop.schedule.recordRound(start, latest.duration), overlapsSpooling: latest.batch.OverlapsSpooling(),
		chunkPhase: loop.tracker.GetPhase(), isComplete: latest.isComplete && latest.batch.IsComplete(), changesPerSecond: changesPerSecond,
		duration: latest.duration, missingReference: latest.missingReference, subtreeWait: latest.getSubtreeWait(),
		needsReparentingLock: loop.rounds.edges.CanLockHelp(latest.subtrees, maxWriterAge), subtreeBlocker: latest.subtrees.FindBlocker(),
	}
	outcome := loop.state.latest
	if description := loop.rounds.regulator.EndRound(latest.duration, outcome.isComplete, loop.schedule.isOnlyBacklogLeft(outcome.chunkPhase, outcome.isComplete)); description != "" {
		outcome.backlogWait = &waitReason{description: description}
	}
	// The verifier sets the flag before the tracker learns of the repair, so it is read after the phase.
	loop.state.needsOrphanSearch = loop.hasRepaired.Swap(false) || loop.state.needsOrphanSearch
	return loop.checkTargetIsIdle(ctx)
}

func (loop *roundLoop) waitForNextRound(ctx context.Context, reason *waitReason) error {
	loop.reportWait(reason)
	if err := loop.pingControls(ctx); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-loop.wake:
	case <-loop.Updated:
	case <-time.After(time.Until(getNextRoundTime(loop.state, loop.getJobState(), loop.GetJobCount(), time.Now()))):
	}
	loop.state.latest = nil
	return nil
}

// searchOrphans finds the target rows that no comparison can, because they resolve to no tenant.
func (loop *roundLoop) searchOrphans(ctx context.Context) error {
	orphan, err := verify.FindForeignOrphan(ctx, loop.target.Reads, loop.applier.Catalog)
	if err != nil {
		return err
	}
	loop.state.needsOrphanSearch = orphan != ""
	if orphan == "" {
		return nil
	}
	// Nothing proves that the row is the tenant's, so only the operator may delete it.
	reason := newWaitReason("the operator to delete a row that fails verification: %s", orphan)
	if previous := loop.state.foreignOrphan.reason; previous == nil || *previous != *reason {
		loop.reportMismatch(func() string { return orphan })
		loop.Status.PublishVerification()
	}
	loop.state.foreignOrphan = deferredCheck{reason: reason, retryAt: time.Now().Add(orphanSearchDelay)}
	return nil
}
