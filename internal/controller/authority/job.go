package authority

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
)

// maxFailureCount is the number of failures after which a purge or an admission ends.
// The other cleanups are repeated without limit, because they release the source.
const maxFailureCount = 3

// GetJobTenant returns the tenant of a job, whose ID is "random:tenant". A plan's ID has no colon.
func GetJobTenant(jobID string) (key domain.TenantKey, isTenantJob bool) {
	_, tenant, isTenantJob := strings.Cut(jobID, ":")
	return domain.TenantKey(tenant), isTenantJob
}

// IsReplication reports whether job keeps a copy current, and so needs the source's slot.
func IsReplication(job *authorityv1.Job) bool {
	return job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD || job.GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE
}

func (t Tenant) createJob(kind authorityv1.JobKind, target string) {
	t.Job = &authorityv1.Job{
		Id: NewID() + ":" + string(t.Key), Kind: kind, Source: t.Cell, Target: target, Epoch: t.Epoch,
		Phase: cellshiftv1.Phase_PHASE_PREFLIGHT,
	}
}

// changeJobKind revokes the lease, so that the new action gets a new generation.
func (t Tenant) changeJobKind(kind authorityv1.JobKind) {
	job := t.Job
	if t.GetJobCopyAudit() != nil {
		t.interruptCopyAudit(cmp.Or(t.Move.GetError(), "its job was ended"))
	}
	job.Kind, job.FailureCount, job.Failure = kind, 0, ""
	job.Mover, job.Generation = nil, 0
}

// DequeueMove creates the job of a queued move. It does nothing while an earlier job exists.
func (t Tenant) DequeueMove() {
	if t.Move.GetPhase() != cellshiftv1.Phase_PHASE_QUEUED || t.Move.GetPaused() || t.Job != nil {
		return
	}
	t.createJob(authorityv1.JobKind_JOB_KIND_FORWARD, t.Move.GetTarget())
	t.Job.NeedsAdmission = true
	t.setPhase(cellshiftv1.Phase_PHASE_PREFLIGHT)
}

// AcceptJob makes a job assignable. A non-empty isolatedCell replaces its target.
func (t Tenant) AcceptJob(jobID, isolatedCell string) {
	job := t.Job
	if job.GetId() != jobID || !job.GetNeedsAdmission() {
		return
	}
	if err := t.checkCopyAuditOfTarget(isolatedCell); err != nil {
		t.RejectJob(jobID, err.Error(), true)
		return
	}
	job.NeedsAdmission, job.ChecksRoles, job.FailureCount, job.Failure = false, true, 0, ""
	if isolatedCell != "" {
		job.Target, job.Isolated, t.Move.Target = isolatedCell, true, isolatedCell
	}
	t.resumeCopyAuditOfTarget()
}

// RejectJob records a failed admission. The move fails if isFinal, or after repeated failures.
func (t Tenant) RejectJob(jobID, cause string, isFinal bool) {
	job := t.Job
	if job.GetId() != jobID || !job.GetNeedsAdmission() {
		return
	}
	job.FailureCount, job.Failure = job.GetFailureCount()+1, cause
	if isFinal || job.GetFailureCount() >= maxFailureCount {
		t.Move.Error = cause
		t.endMove(true)
	}
}

// IsLoadingTarget reports whether a move is still copying, or building indexes, on a target that has no old copy.
func (t Tenant) IsLoadingTarget() bool {
	job := t.GetJob()
	return job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD && t.Cutover == nil && !slices.Contains(t.GetRetainedCells(), job.GetTarget()) &&
		(job.GetPhase() == cellshiftv1.Phase_PHASE_COPYING || job.GetPhase() == cellshiftv1.Phase_PHASE_VERIFYING)
}

// FailLoad fails the move of job jobID if IsLoadingTarget.
func (t Tenant) FailLoad(jobID, cause string) {
	if t.GetJob().GetId() == jobID && t.IsLoadingTarget() {
		t.Move.Error = cause
		t.endMove(true)
	}
}

// AssignJob leases the job to mover under a new generation, or revokes the lease if mover is nil.
// It does nothing unless the job equals expected, or while an attempt is not completed.
func (t Tenant) AssignJob(expected *authorityv1.Job, mover *authorityv1.MoverId, lastProgress *cellshiftv1.Progress) {
	job := t.Job
	if job == nil || !proto.Equal(job, expected) || t.Cutover != nil || job.GetNeedsAdmission() {
		return
	}
	t.RecordProgress(lastProgress)
	job.Mover, job.Generation = mover, 0
	if mover != nil {
		t.Generation++
		job.Generation = t.Generation
	}
}

// CheckLease fails with ErrSuperseded unless lease is the job's current one.
func (t Tenant) CheckLease(lease *cellshiftv1.JobLease) error {
	job := t.GetJob()
	if job.GetMover() == nil || job.GetId() != lease.GetJobId() || job.GetGeneration() != lease.GetGeneration() {
		return NewError(ErrSuperseded, "generation %d of job %q is superseded", lease.GetGeneration(), lease.GetJobId())
	}
	return nil
}

// SetJobPhase records the progress of a replication job.
func (t Tenant) SetJobPhase(lease *cellshiftv1.JobLease, phase cellshiftv1.Phase) error {
	if phase < cellshiftv1.Phase_PHASE_PREFLIGHT || phase > cellshiftv1.Phase_PHASE_READY {
		return NewError(ErrInvalidArgument, "phase is %s, expected preflight, copying, verifying or ready", GetPhaseName(phase))
	}
	if err := t.CheckLease(lease); err != nil {
		return err
	}
	t.Job.Phase = phase
	if t.Job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD && t.Cutover == nil {
		t.setPhase(phase)
	}
	return nil
}

// FinishJob applies a mover's result: failure is empty on success.
func (t Tenant) FinishJob(lease *cellshiftv1.JobLease, failure string, progress *cellshiftv1.Progress) error {
	if err := t.CheckLease(lease); err != nil {
		return err
	}
	job := t.Job
	if IsReplication(job) && failure == "" {
		return NewError(ErrInvalidArgument, "replication job %q can only finish with an error", job.GetId())
	}
	t.RecordProgress(progress)
	switch {
	case job.GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE:
		t.EndReverseJob(job.GetId(), failure)
	case job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD:
		// After the commit, recovery completes the move without the mover.
		if t.Cutover.GetDecision() != authorityv1.Decision_DECISION_COMMIT && IsBeforeFlip(t.Move) {
			t.Move.Error = failure
			t.endMove(true)
		}
	case failure != "":
		t.failCleanup(failure)
	default:
		t.finishCleanup()
	}
	return nil
}

func (t Tenant) failCleanup(failure string) {
	job := t.Job
	job.Mover, job.Generation, job.FailureCount, job.Failure = nil, 0, job.GetFailureCount()+1, failure
	if job.GetKind() == authorityv1.JobKind_JOB_KIND_PURGE && job.GetFailureCount() >= maxFailureCount {
		t.Move.Error, t.Move.Paused = "purge on cell "+job.GetTarget()+": "+failure, false
		t.setPhase(cellshiftv1.Phase_PHASE_MOVED)
		t.changeJobKind(authorityv1.JobKind_JOB_KIND_RELEASE)
	}
}

func (t Tenant) finishCleanup() {
	job := t.Job
	t.Job, t.AbandonedCells = nil, SetMembership(t.AbandonedCells, job.GetTarget(), false)
	switch job.GetKind() {
	case authorityv1.JobKind_JOB_KIND_ABORT:
		t.setPhase(getFinalPhase(job.GetAfterError()))
		// The aborted move was running the audit of its target's old copy, which no job could repeat after a later move.
		if audit := t.getLatestCopyAudit(); audit.GetState() == auditInterrupted && audit.GetCell() == job.GetTarget() {
			t.restartCopyAudit(audit)
		} else if t.findCopyAudit(job.GetTarget()).GetState() == auditInterrupted {
			t.removeCopyAudit(job.GetTarget()) // A purge audits an earlier copy that has none.
		}
	case authorityv1.JobKind_JOB_KIND_PURGE:
		t.RetainedCells, t.PartialCells = SetMembership(t.RetainedCells, job.GetTarget(), false), SetMembership(t.PartialCells, job.GetTarget(), false)
		t.purgeNextCopy()
	default:
	}
	t.resumeCopyAudit()
}

// IsDeletingRows reports whether the job deletes the target's rows. An abort keeps
// a copy that the target held before the move: only a purge deletes that.
func (t Tenant) IsDeletingRows() bool {
	job := t.GetJob()
	return job.GetKind() == authorityv1.JobKind_JOB_KIND_PURGE ||
		(job.GetKind() == authorityv1.JobKind_JOB_KIND_ABORT && !slices.Contains(t.GetRetainedCells(), job.GetTarget()))
}

// ReleaseCopy creates the cleanup of an import on cell that has lost its job. While the tenant has another job it
// only records the cell, and the reconciliation calls it again.
func (t Tenant) ReleaseCopy(cell string) {
	t.AbandonedCells = SetMembership(t.AbandonedCells, cell, true)
	if t.Job == nil {
		t.createJob(authorityv1.JobKind_JOB_KIND_RELEASE, cell)
	}
}

// IsQueuedBehindRelease reports whether a queued move waits for the cleanup of a cell that it does not use.
func (t Tenant) IsQueuedBehindRelease() bool {
	return t.GetMove().GetPhase() == cellshiftv1.Phase_PHASE_QUEUED && t.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_RELEASE &&
		t.GetJob().GetTarget() != t.GetMove().GetTarget()
}

// PostponeRelease ends job jobID if IsQueuedBehindRelease. The reconciliation of its target creates the cleanup again.
func (t Tenant) PostponeRelease(jobID string) {
	if t.GetJob().GetId() == jobID && t.IsQueuedBehindRelease() {
		t.Job, t.AbandonedCells = nil, SetMembership(t.AbandonedCells, t.Job.GetTarget(), true)
	}
}

// PostponeAbort ends an aborting move without the cleanup of its target, so that the tenant can move elsewhere.
// The reconciliation of that cell records its rows as a partial copy, which the next purge deletes.
func (t Tenant) PostponeAbort() {
	job := t.GetJob()
	if job.GetKind() != authorityv1.JobKind_JOB_KIND_ABORT || t.Cutover != nil {
		return
	}
	t.Job, t.AbandonedCells = nil, SetMembership(t.AbandonedCells, job.GetTarget(), true)
	t.setPhase(getFinalPhase(job.GetAfterError()))
	if t.findCopyAudit(job.GetTarget()).GetState() == auditInterrupted {
		t.removeCopyAudit(job.GetTarget()) // A purge audits an earlier copy that has none.
	}
}

// EndReverseJob replaces a reverse job with a cleanup that keeps the copy. cause is empty at its time limit.
func (t Tenant) EndReverseJob(jobID, cause string) {
	if t.Job.GetId() == jobID && t.Job.GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE {
		t.endReverse(cause)
		t.changeJobKind(authorityv1.JobKind_JOB_KIND_RELEASE)
	}
}

func (t Tenant) endReverse(cause string) {
	if cause != "" {
		t.interruptCopyAudit(cause)
	}
	if reverse := t.Move.GetReverse(); reverse.GetRunning() {
		reverse.Running, reverse.Error = false, cause
	}
}

// RecordProgress keeps a job's figures for the time when no mover reports them.
func (t Tenant) RecordProgress(progress *cellshiftv1.Progress) {
	if progress == nil {
		return
	}
	switch t.Job.GetKind() {
	case authorityv1.JobKind_JOB_KIND_FORWARD:
		t.Move.Progress = proto.CloneOf(progress)
		t.Move.Progress.Tables, t.Move.Progress.WaitingFor = nil, ""
		if backPressure := t.Move.Progress.GetBackPressure(); backPressure != nil {
			backPressure.Tables, backPressure.RowDelayMs = nil, 0
		}
	case authorityv1.JobKind_JOB_KIND_ABORT, authorityv1.JobKind_JOB_KIND_PURGE:
		if t.Move.Progress == nil {
			t.Move.Progress = &cellshiftv1.Progress{}
		}
		t.Move.Progress.RowsDeleted += progress.GetRowsDeleted()
		proto.Merge(t.Move.Progress, &cellshiftv1.Progress{PreservedCounts: progress.GetPreservedCounts()})
	default:
	}
}
