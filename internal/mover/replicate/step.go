package replicate

import (
	"cmp"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
)

// roundState is everything that the round loop of one run has learned.
type roundState struct {
	// latest is nil if a step has outdated the last round.
	latest          *roundOutcome
	areIndexesBuilt bool
	// needsOrphanSearch is true if something other than this move may have changed the copy.
	needsOrphanSearch bool
	foreignOrphan     deferredCheck
	// closedGate is the last gate that did not pass.
	closedGate deferredCheck
	// isTargetPrepared is true if the gates have passed, and the target was prepared, since the last attempt whose freeze was granted.
	isTargetPrepared bool
	// preparedUntil is when that result is too old for an attempt, which a long writer can delay for hours.
	preparedUntil time.Time
}

// deferredCheck is the result of a slow check that has not passed.
type deferredCheck struct {
	reason  *waitReason
	retryAt time.Time
}

// roundOutcome describes the latest round, and what the steps after it have found.
type roundOutcome struct {
	// chunkPhase is the tracker's phase after the round.
	chunkPhase       cellshiftv1.Phase
	isComplete       bool
	changesPerSecond float64
	startedAt        time.Time
	duration         time.Duration
	// hasConverged is true if a further round would be no shorter.
	hasConverged bool
	// overlapsSpooling is true if the next round may have to read the spool, which would prolong or abort a pause.
	overlapsSpooling bool
	// missingReference prevents the phase READY, and the others prevent an attempt.
	missingReference, backlogWait, subtreeWait, longWriter *waitReason
	isReported, areWritersChecked                          bool
	// subtreeBlocker is the transaction that subtreeWait names.
	subtreeBlocker *fence.Transaction
	// needsReparentingLock is true if new pending keys keep blocking the cutover.
	needsReparentingLock bool
}

// jobState is the input of chooseStep that does not belong to one run.
type jobState struct {
	recordedPhase    cellshiftv1.Phase
	isCutoverAllowed bool
	schedule         cutoverSchedule
}

type action int

const (
	// actionRunRound starts a round at once, and actionWait after the round interval.
	actionRunRound action = iota
	actionWait
	actionRecordPhase
	actionBuildIndexes
	actionSearchOrphans
	// actionReportReady publishes the verification and records the phase READY.
	actionReportReady
	// actionWaitForPermission also forgets earlier attempts.
	actionWaitForPermission
	actionCheckWriters
	// actionPollWriters repeats actionCheckWriters without a round.
	actionPollWriters
	actionPrepareTarget
	actionAttemptCutover
	// These are the interventions against long writers.
	actionDelayLongTransactions
	actionAttemptLongFreeze
	actionAttemptCancellation
)

// step is what the round loop does next.
type step struct {
	action action
	// reason, if not nil, is shown by actionRunRound, actionWait and actionPollWriters.
	reason *waitReason
	// phase is the argument of actionRecordPhase.
	phase cellshiftv1.Phase
}

var spoolWait = newWaitReason("spooled changes to be applied")

// chooseStep has no side effects.
func chooseStep(state roundState, job jobState, now time.Time) step {
	latest := state.latest
	if latest == nil {
		return step{action: actionRunRound}
	}
	isVerified := latest.chunkPhase == cellshiftv1.Phase_PHASE_READY
	switch {
	case isVerified && !state.areIndexesBuilt:
		return step{action: actionBuildIndexes}
	case !isVerified && job.recordedPhase != latest.chunkPhase:
		return step{action: actionRecordPhase, phase: latest.chunkPhase}
	case !latest.isComplete:
		return step{action: actionRunRound, reason: cmp.Or(latest.backlogWait, spoolWait)}
	case !isVerified:
		return step{action: actionWait}
	case latest.missingReference != nil:
		return step{action: actionWait, reason: latest.missingReference}
	case state.needsOrphanSearch && !now.Before(state.foreignOrphan.retryAt):
		return step{action: actionSearchOrphans}
	case state.needsOrphanSearch && job.recordedPhase != cellshiftv1.Phase_PHASE_VERIFYING:
		return step{action: actionRecordPhase, phase: cellshiftv1.Phase_PHASE_VERIFYING}
	case state.needsOrphanSearch:
		return step{action: actionWait, reason: state.foreignOrphan.reason}
	case !latest.isReported:
		return step{action: actionReportReady}
	}
	return chooseCutoverStep(state, job, now)
}

// chooseCutoverStep continues chooseStep for a move that is ready.
func chooseCutoverStep(state roundState, job jobState, now time.Time) step {
	latest, budget := state.latest, job.schedule.getDrainBudget(now)
	if latest.hasConverged {
		budget = job.schedule.limits.GetMaxRoundDuration()
	}
	next, attemptAt := interventionNone, now
	if latest.longWriter != nil && !job.schedule.writers.blockedSince.IsZero() {
		next = job.schedule.chooseIntervention(now)
	} else if latest.needsReparentingLock && job.schedule.writers.mayIntervene(now) {
		next = interventionDelayWriters
	}
	if next == interventionDelayWriters {
		attemptAt = now.Add(maxDelayDuration)
	}
	isPrepared := state.isTargetPrepared && attemptAt.Before(state.preparedUntil)
	switch {
	case !job.isCutoverAllowed:
		// No reason is shown: the controllers know whether a request or a window is missing.
		return step{action: actionWaitForPermission}
	case job.schedule.pauses.isExhausted():
		return step{action: actionWait, reason: newWaitReason("the operator: %s", job.schedule.pauses.describeLimit())}
	case latest.backlogWait != nil:
		return step{action: actionRunRound, reason: latest.backlogWait}
	case now.Before(job.schedule.notBefore):
		return step{action: actionWait, reason: newWaitReason("the next cutover attempt; the last one was aborted: %v", job.schedule.lastFailure)}
	case !latest.areWritersChecked:
		return step{action: actionCheckWriters}
	case latest.longWriter != nil && next == interventionNone && isPrepared && latest.duration <= budget && job.schedule.canRoundOutlastHold(now):
		return step{action: actionPollWriters, reason: latest.longWriter}
	case latest.longWriter != nil && next == interventionNone && (isPrepared || job.schedule.writers.greatestAge >= maxLockTimeout):
		// A younger writer is expected to end while the gates run.
		return step{action: actionWait, reason: latest.longWriter}
	case latest.subtreeWait != nil && (next == interventionNone || next == interventionLongFreeze && !latest.needsReparentingLock):
		return step{action: actionWait, reason: latest.subtreeWait}
	case !isPrepared && now.Before(state.closedGate.retryAt):
		return step{action: actionWait, reason: state.closedGate.reason}
	case !isPrepared:
		return step{action: actionPrepareTarget}
	case latest.overlapsSpooling:
		return step{action: actionRunRound, reason: spoolWait}
	case next == interventionDelayWriters:
		return step{action: actionDelayLongTransactions}
	case latest.duration <= budget && next == interventionLongFreeze:
		return step{action: actionAttemptLongFreeze}
	case latest.duration <= budget && next == interventionCancellation:
		return step{action: actionAttemptCancellation}
	case latest.duration <= budget:
		return step{action: actionAttemptCutover}
	case budget < job.schedule.limits.GetMaxRoundDuration():
		return step{action: actionRunRound}
	}
	return step{action: actionWait, reason: newWaitReason("the changes to converge: applying them takes %s per round, and a cutover needs less than %s; the round trip to the cells is %s, and %s",
		latest.duration.Round(time.Millisecond), budget.Round(time.Millisecond), job.schedule.limits.RoundTrip.Round(100*time.Microsecond), job.schedule.pauses.describeLimit())}
}
