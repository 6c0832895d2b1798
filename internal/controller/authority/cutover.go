package authority

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// HoldLongTransactions adds hold to the tenant's route.
func (t Tenant) HoldLongTransactions(lease *cellshiftv1.JobLease, hold *cellshiftv1.LongTransactionHold) error {
	if err := t.CheckLease(lease); err != nil {
		return err
	}
	t.Job.LongTransactionHold = hold
	return nil
}

// WarmTargetCache adds warming to the tenant's route.
func (t Tenant) WarmTargetCache(lease *cellshiftv1.JobLease, warming *cellshiftv1.CacheWarming) error {
	if err := t.CheckLease(lease); err != nil {
		return err
	}
	t.Job.CacheWarming = warming
	return nil
}

// PrepareCutover starts an attempt, whose number is then t.Attempt. Only one request gets each number: a second
// execution of an attempt could activate a target that has lost the first one's void.
func (t Tenant) PrepareCutover(requestID string, request *cellshiftv1.PrepareCutoverRequest, isWindowOpen bool) error {
	if err := t.CheckLease(request.GetLease()); err != nil {
		return err
	}
	verification := request.GetProgress().GetVerification()
	switch {
	case requestID != "" && requestID == t.PrepareRequestId:
		return nil
	case t.Cutover != nil:
		return NewError(ErrTryLater, "attempt %d of tenant %q is not completed", t.Cutover.GetAttempt(), t.Key)
	case t.Move.GetPaused() || !t.IsCutoverAllowed(isWindowOpen):
		return NewError(ErrTryLater, "the cutover of tenant %q is not allowed now", t.Key)
	case verification != nil && verification.GetRequest() < t.Move.GetVerificationRequest():
		return NewError(ErrTryLater, "verification request %d of tenant %q is not answered", t.Move.GetVerificationRequest(), t.Key)
	}
	t.Attempt++
	t.PrepareRequestId = requestID
	t.Cutover = &authorityv1.Cutover{Attempt: t.Attempt, Reverse: true, PauseTimeout: request.GetPauseTimeout()}
	t.RecordProgress(request.GetProgress())
	t.setPhase(cellshiftv1.Phase_PHASE_CUTOVER)
	return nil
}

// DecideCutover records the first decision on attempt, and ignores any later one. A commit
// here is the only grant of ownership to another cell. The result is IsCommitted(attempt).
func (t Tenant) DecideCutover(lease *cellshiftv1.JobLease, attempt int64, commit bool) error {
	if attempt > 0 && (attempt == t.CommittedAttempt || attempt == t.AbortedAttempt) {
		return nil
	}
	if t.Cutover == nil || t.Cutover.GetAttempt() != attempt {
		return NewError(ErrSuperseded, "attempt %d of tenant %q is superseded", attempt, t.Key)
	}
	if err := t.CheckLease(lease); err != nil {
		return err
	}
	if !commit {
		t.AbortCutover(attempt)
		return nil
	}
	t.Cutover.Decision = authorityv1.Decision_DECISION_COMMIT
	t.Cutover.WasTargetRetained = slices.Contains(t.RetainedCells, t.Job.GetTarget())
	t.Cutover.CopyRecords = t.saveCopyRecords(t.Job.GetTarget())
	t.RetainedCells = append(SetMembership(t.RetainedCells, t.Cell, false), t.Cell)
	t.FormerCells = SetMembership(t.FormerCells, t.Cell, true)
	t.setOwner(t.Job.GetTarget(), t.Epoch+1, attempt)
	t.addCopyAudit(t.Job.GetSource())
	return nil
}

// IsCommitted reports whether attempt made the current owner the owner.
func (t Tenant) IsCommitted(attempt int64) bool {
	return attempt == t.GetCommittedAttempt()
}

// AbortCutover aborts attempt if it is undecided.
func (t Tenant) AbortCutover(attempt int64) {
	if cutover := t.Cutover; cutover != nil && cutover.GetAttempt() == attempt && cutover.GetDecision() == authorityv1.Decision_DECISION_UNSPECIFIED {
		cutover.Decision, t.AbortedAttempt = authorityv1.Decision_DECISION_ABORT, attempt
	}
}

// Completion describes how an attempt ended.
type Completion struct {
	Timeline *cellshiftv1.CutoverTimeline
	// Cause explains an abort.
	Cause           string
	ReverseDuration time.Duration
}

// recoveryDuration is about the time by which the pause of an attempt without a mover exceeds the attempt's timeout.
const recoveryDuration = 500 * time.Millisecond

// getPauseMs returns an estimate if the mover has not reported the pause. That omits any further wait for a failed cell or quorum.
func (completion Completion) getPauseMs(cutover *authorityv1.Cutover) float64 {
	if completion.Timeline != nil {
		return completion.Timeline.GetPauseMs()
	}
	return float64((cutover.GetPauseTimeout().AsDuration() + recoveryDuration).Milliseconds())
}

// CompleteCutover records that the decision on attempt is applied to the cells, and starts the
// job that follows. It does nothing if the attempt is undecided or completed.
func (t Tenant) CompleteCutover(attempt int64, completion Completion) {
	cutover, move, job := t.Cutover, t.Move, t.Job
	if cutover.GetAttempt() != attempt || cutover.GetDecision() == authorityv1.Decision_DECISION_UNSPECIFIED {
		return
	}
	t.Cutover, job.Failure = nil, ""
	result := &cellshiftv1.CutoverAttempt{Attempt: attempt, Committed: t.IsCommitted(attempt), Timeline: completion.Timeline, Time: timestamppb.Now()}
	move.Attempts = appendBounded(move.Attempts, result)
	move.TotalPauseMs += completion.getPauseMs(cutover)
	if !result.GetCommitted() {
		result.Error, result.RolledBack = completion.Cause, cutover.GetDecision() == authorityv1.Decision_DECISION_ROLLBACK
		if result.GetRolledBack() {
			result.Error = "the commit was rolled back, because the authority did not answer in time or the target restarted or failed over"
			job.Epoch, job.Mover, job.Generation = t.Epoch, nil, 0
		}
		if move.GetPhase() == cellshiftv1.Phase_PHASE_ABORTING {
			t.changeJobKind(authorityv1.JobKind_JOB_KIND_ABORT)
		} else {
			t.setPhase(job.GetPhase())
		}
		return
	}
	t.Job, move.Paused, move.PauseMs, move.Mover = nil, false, completion.Timeline.GetPauseMs(), job.GetMover().GetName()
	t.RetentionEndTime = nil
	t.setPhase(cellshiftv1.Phase_PHASE_MOVED)
	if cutover.GetReverse() {
		t.startReverseJob(job.GetSource(), completion.ReverseDuration)
	} else {
		t.interruptCopyAudit("an earlier release began the cutover without a reverse job")
	}
}

// ReportCompletion is CompleteCutover for a mover, whose timeline is kept even if recovery was faster.
func (t Tenant) ReportCompletion(attempt int64, completion Completion) error {
	if t.Cutover != nil && t.Cutover.GetAttempt() == attempt && t.Cutover.GetDecision() == authorityv1.Decision_DECISION_UNSPECIFIED {
		return NewError(ErrInvalidArgument, "attempt %d of tenant %q is undecided: call DecideCutover first", attempt, t.Key)
	}
	// A mover does not apply a rollback.
	if t.Cutover.GetDecision() != authorityv1.Decision_DECISION_ROLLBACK {
		t.CompleteCutover(attempt, completion)
	}
	for _, result := range t.Move.GetAttempts() {
		if result.GetAttempt() == attempt && result.Timeline == nil {
			result.Timeline = completion.Timeline
			if result.GetCommitted() {
				t.Move.PauseMs = completion.Timeline.GetPauseMs()
			}
		}
	}
	return nil
}
