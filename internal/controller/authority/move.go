package authority

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// maxHistoryLength bounds the attempts and the changes of phase that a move keeps.
const maxHistoryLength = 24

// IsActive reports whether a move exists and still has work to do.
func IsActive(move *cellshiftv1.Move) bool {
	switch move.GetPhase() {
	case cellshiftv1.Phase_PHASE_UNSPECIFIED, cellshiftv1.Phase_PHASE_MOVED, cellshiftv1.Phase_PHASE_DONE,
		cellshiftv1.Phase_PHASE_ABORTED, cellshiftv1.Phase_PHASE_FAILED:
		return false
	default:
		return true
	}
}

// IsBeforeFlip reports whether the move is queued, replicating or in its cutover.
func IsBeforeFlip(move *cellshiftv1.Move) bool {
	return move.GetPhase() >= cellshiftv1.Phase_PHASE_QUEUED && move.GetPhase() <= cellshiftv1.Phase_PHASE_CUTOVER
}

// GetPhaseName returns the name that operators see, such as "copying".
func GetPhaseName(phase cellshiftv1.Phase) string {
	return strings.ToLower(strings.TrimPrefix(phase.String(), "PHASE_"))
}

// CheckMove fails if the tenant has never had a move.
func (t Tenant) CheckMove() error {
	if t.GetMove() != nil {
		return nil
	}
	if err := t.CheckRoute(); err != nil {
		return err
	}
	return NewError(ErrNotFound, "tenant %q has no move", t.Key)
}

// CheckMoveOrCopy is CheckMove, but also accepts an old copy, whose move a recovered authority can lack.
func (t Tenant) CheckMoveOrCopy() error {
	if t.GetMove() == nil && len(t.GetRetainedCells()) > 0 {
		return t.CheckRoute()
	}
	return t.CheckMove()
}

// CheckMoveID fails unless moveID is empty or that of the latest move.
func (t Tenant) CheckMoveID(moveID string) error {
	if moveID != "" && moveID != t.GetMove().GetId() {
		return NewError(ErrInvalidState, "a newer move of tenant %q has replaced move %s", t.Key, moveID)
	}
	return nil
}

// CheckMovable fails if no move to target is possible, whatever the state of the latest move.
func (t Tenant) CheckMovable(target string) error {
	if err := t.CheckRoute(); err != nil {
		return err
	}
	if t.Cell == target {
		return NewError(ErrInvalidState, "tenant %q is already on cell %s", t.Key, target)
	}
	if err := t.CheckUnique(); err != nil {
		return err
	}
	return nil
}

// StartMove queues a move. If a reverse job replicates to target, the move takes it over instead.
func (t Tenant) StartMove(requestID, target string, options *cellshiftv1.MoveOptions) error {
	if t.isRepeatedStart(requestID) {
		return nil
	}
	if IsActive(t.Move) {
		return NewError(ErrInvalidState, "tenant %q already has a move to %s, in phase %s: wait for it or abort it",
			t.Key, t.Move.GetTarget(), GetPhaseName(t.Move.GetPhase()))
	}
	if err := t.CheckMovable(target); err != nil {
		return err
	}
	if err := t.checkCopyAuditOfTarget(target); err != nil {
		return err
	}
	t.AddMissingCopyAudit()
	t.StartRequestId, t.Arrival = requestID, t.FindArrival()
	t.HasRemapped = t.HasRemapped || isRemap(t.Move)
	t.Move = &cellshiftv1.Move{
		Id: NewID(), Tenant: string(t.Key), Source: t.Cell, Target: target,
		Options: &cellshiftv1.MoveOptions{}, CreateTime: timestamppb.Now(),
	}
	proto.Merge(t.Move.Options, options)
	t.setPhase(cellshiftv1.Phase_PHASE_QUEUED)
	if job := t.Job; job.GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE {
		if job.GetTarget() != target {
			if !t.IsAuditingCopy() { // Otherwise the scheduler ends the job after its audit.
				t.changeJobKind(authorityv1.JobKind_JOB_KIND_RELEASE)
			}
			return nil
		}
		// The lease stays, so the mover carries on with the copy that it has verified.
		job.Kind, job.WasReverse = authorityv1.JobKind_JOB_KIND_FORWARD, true
		t.setPhase(job.GetPhase())
	}
	return nil
}

func (t Tenant) isRepeatedStart(requestID string) bool {
	return requestID != "" && t.StartRequestId == requestID
}

// RevertMove starts a move to the previous owner, which cuts over as soon as it is ready.
func (t Tenant) RevertMove(requestID string) error {
	if err := t.CheckMoveOrCopy(); err != nil || t.isRepeatedStart(requestID) {
		return err
	}
	if IsActive(t.Move) {
		return NewError(ErrInvalidState, "the move of tenant %q is in phase %s: only a finished move can be reverted",
			t.Key, GetPhaseName(t.Move.GetPhase()))
	}
	target, err := t.FindRevertTarget()
	if err != nil {
		return err
	}
	options := &cellshiftv1.MoveOptions{Limits: proto.CloneOf(t.Move.GetOptions().GetLimits()), NoReverse: t.Move.GetOptions().GetNoReverse()}
	if options.Limits != nil {
		options.Limits.Deadline = nil
	}
	if err := t.StartMove(requestID, target, options); err != nil {
		return err
	}
	t.Move.IsRevert, t.Move.CutoverRequested = true, true
	return nil
}

// AbortMove ends a move before its commit. It decides an undecided attempt in the same
// compare-and-swap, so that either the abort or the commit succeeds.
func (t Tenant) AbortMove() error {
	if err := t.CheckMove(); err != nil {
		return err
	}
	switch phase := t.Move.GetPhase(); {
	case phase == cellshiftv1.Phase_PHASE_ABORTING, phase == cellshiftv1.Phase_PHASE_ABORTED, phase == cellshiftv1.Phase_PHASE_FAILED:
		return nil
	case !IsBeforeFlip(t.Move), t.Cutover.GetDecision() == authorityv1.Decision_DECISION_COMMIT:
		return NewError(ErrInvalidState, "the move of tenant %q to %s has committed and cannot be aborted: use `cellshift move revert`",
			t.Key, t.Move.GetTarget())
	}
	t.endMove(false)
	return nil
}

// endMove starts the cleanup of a move that has not committed.
func (t Tenant) endMove(afterError bool) {
	t.Move.Paused = false
	if isForward := t.Job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD; !isForward || t.Job.GetNeedsAdmission() {
		if isForward {
			t.Job = nil // No mover has had the job, so the cells are unchanged.
		}
		t.setPhase(getFinalPhase(afterError))
		return
	}
	t.Job.AfterError = afterError
	t.setPhase(cellshiftv1.Phase_PHASE_ABORTING)
	if t.Cutover == nil {
		t.changeJobKind(authorityv1.JobKind_JOB_KIND_ABORT)
		return
	}
	t.AbortCutover(t.Cutover.GetAttempt()) // CompleteCutover starts the cleanup.
}

func getFinalPhase(afterError bool) cellshiftv1.Phase {
	if afterError {
		return cellshiftv1.Phase_PHASE_FAILED
	}
	return cellshiftv1.Phase_PHASE_ABORTED
}

// SetPaused pauses or resumes a move or a purge.
func (t Tenant) SetPaused(isPaused bool) error {
	if t.GetMove().GetPhase() != cellshiftv1.Phase_PHASE_PURGING {
		if err := t.checkBeforeFlip("paused or resumed"); err != nil {
			return err
		}
	}
	t.Move.Paused = isPaused
	return nil
}

// RequestVerification asks for another complete verification pass before the cutover.
func (t Tenant) RequestVerification() error {
	if err := t.checkRunning("verified"); err != nil {
		return err
	}
	t.Move.VerificationRequest++
	return nil
}

func (t Tenant) checkRunning(action string) error {
	if err := t.checkBeforeFlip(action); err != nil {
		return err
	}
	if t.Move.GetPaused() {
		return NewError(ErrInvalidState, "the move of tenant %q is paused and cannot be %s: run `cellshift move resume` first", t.Key, action)
	}
	return nil
}

func (t Tenant) checkBeforeFlip(action string) error {
	if err := t.CheckMove(); err != nil {
		return err
	}
	if !IsBeforeFlip(t.Move) {
		return NewError(ErrInvalidState, "the move of tenant %q is in phase %s and cannot be %s", t.Key, GetPhaseName(t.Move.GetPhase()), action)
	}
	return nil
}

// PurgeCopies starts the deletion of every retained copy, and ends a reverse job. Both wait for a running copy audit.
func (t Tenant) PurgeCopies() error {
	if err := t.CheckRoute(); err != nil {
		return err
	}
	switch phase := t.Move.GetPhase(); {
	case phase == cellshiftv1.Phase_PHASE_PURGING:
		return nil
	case IsActive(t.Move):
		return NewError(ErrInvalidState, "the move of tenant %q is in phase %s: purge after it has finished", t.Key, GetPhaseName(phase))
	case len(t.RetainedCells) == 0 && phase != cellshiftv1.Phase_PHASE_MOVED && phase != cellshiftv1.Phase_PHASE_DONE:
		return NewError(ErrInvalidState, "no cell holds an old copy of tenant %q", t.Key)
	case len(t.RetainedCells) == 0:
		t.setPhase(cellshiftv1.Phase_PHASE_DONE)
		return nil
	}
	t.Arrival = t.FindArrival()
	t.addInterruptedCopyAudit()
	if phase := t.Move.GetPhase(); phase != cellshiftv1.Phase_PHASE_MOVED && phase != cellshiftv1.Phase_PHASE_DONE {
		// The copies stem from an earlier move, which must not appear as having been aborted and then done.
		t.Move = &cellshiftv1.Move{
			Id: NewID(), Tenant: string(t.Key), Source: t.RetainedCells[len(t.RetainedCells)-1], Target: t.Cell,
			Options: &cellshiftv1.MoveOptions{}, CreateTime: timestamppb.Now(),
		}
	}
	if err := t.prepareCopyAuditsForPurge(); err != nil {
		return err
	}
	t.Move.Error = ""
	t.setPhase(cellshiftv1.Phase_PHASE_PURGING)
	if t.getLatestCopyAudit().GetState() != auditRunning {
		t.startPurgeJob()
	}
	return nil
}

func (t Tenant) startPurgeJob() {
	t.endReverse("")
	if t.Job != nil {
		t.changeJobKind(authorityv1.JobKind_JOB_KIND_PURGE)
		return
	}
	t.purgeNextCopy()
}

// purgeNextCopy creates the job that deletes an audited or partial copy or audits another one, or finishes the purge.
func (t Tenant) purgeNextCopy() {
	if index := slices.IndexFunc(t.RetainedCells, func(cell string) bool {
		return cell != t.Cell && (t.findCopyAudit(cell) != nil || slices.Contains(t.PartialCells, cell))
	}); index >= 0 {
		t.createJob(authorityv1.JobKind_JOB_KIND_PURGE, t.RetainedCells[index])
		return
	}
	t.Job = nil
	t.addInterruptedCopyAudit()
	if audit := t.getLatestCopyAudit(); audit != nil {
		t.restartCopyAudit(audit)
		return
	}
	t.Move.Paused = false
	t.setPhase(cellshiftv1.Phase_PHASE_DONE)
}

func (t Tenant) setPhase(phase cellshiftv1.Phase) {
	move := t.Move
	if move.GetPhase() == phase {
		return
	}
	now := timestamppb.Now()
	move.Phase = phase
	move.PhaseChanges = appendBounded(move.PhaseChanges, &cellshiftv1.PhaseChange{Phase: phase, Time: now})
	if !IsActive(move) && move.FinishTime == nil {
		move.FinishTime = now
	}
}

func appendBounded[Element any](history []Element, element Element) []Element {
	return append(history[max(0, len(history)+1-maxHistoryLength):], element)
}
