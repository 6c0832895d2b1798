package authority

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// A copy audit compares the previous owner's copy with the owner. The reverse job runs it, because
// only that job can tell a lost row from a later write. These transitions keep the job alive until the
// audit has a result, and keep every job from deleting or repairing a copy whose audit has failed.

const (
	auditRunning     = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING
	auditPassed      = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_PASSED
	auditExplained   = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_EXPLAINED
	auditFailed      = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_FAILED
	auditInterrupted = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_INTERRUPTED
	auditWaived      = cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_WAIVED
)

// IsBlockingPurge reports whether audit has neither passed nor been waived.
func IsBlockingPurge(audit *cellshiftv1.CopyAudit) bool {
	return slices.Contains([]cellshiftv1.CopyAuditState{auditRunning, auditFailed, auditInterrupted}, audit.GetState())
}

func (t Tenant) findCopyAudit(cell string) *cellshiftv1.CopyAudit {
	for _, audit := range t.GetCopyAudits() {
		if audit.GetCell() == cell {
			return audit
		}
	}
	return nil
}

// HasFailedCopyAudit reports whether a retained copy has differences that the operator has not resolved.
func (t Tenant) HasFailedCopyAudit() bool {
	return slices.ContainsFunc(t.GetCopyAudits(), func(audit *cellshiftv1.CopyAudit) bool {
		return audit.GetState() == auditFailed && slices.Contains(t.GetRetainedCells(), audit.GetCell())
	})
}

// GetJobCopyAudit returns the running or failed audit of the replication job's target, or nil.
func (t Tenant) GetJobCopyAudit() *cellshiftv1.CopyAudit {
	audit := t.findCopyAudit(t.GetJob().GetTarget())
	if IsReplication(t.GetJob()) && (audit.GetState() == auditRunning || audit.GetState() == auditFailed) {
		return audit
	}
	return nil
}

// IsAuditingCopy reports whether the job is a reverse job whose audit has no result yet.
func (t Tenant) IsAuditingCopy() bool {
	return t.GetJob().GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE && t.GetJobCopyAudit().GetState() == auditRunning
}

// NeedsCopyAudit reports whether the previous owner's copy has no audit, because an earlier release stored its move.
func (t Tenant) NeedsCopyAudit() bool {
	move := t.GetMove()
	return move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED && len(t.GetCopyAudits()) == 0 &&
		move.GetTarget() == t.GetCell() && slices.Contains(t.GetRetainedCells(), move.GetSource())
}

// AddMissingCopyAudit starts the audit for which NeedsCopyAudit is true, if its reverse job is still running.
// Without that job, PurgeCopies and RestartCopyAudit start it.
func (t Tenant) AddMissingCopyAudit() {
	if t.NeedsCopyAudit() && t.Job.GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE {
		t.addCopyAudit(t.Job.GetTarget())
	}
}

// addCopyAudit follows a flip from cell, and drops the audits of copies that no longer exist.
func (t Tenant) addCopyAudit(cell string) {
	t.CopyAudits = slices.DeleteFunc(t.CopyAudits, func(audit *cellshiftv1.CopyAudit) bool {
		return !slices.Contains(t.RetainedCells, audit.GetCell())
	})
	t.CopyAudits = append(t.CopyAudits, &cellshiftv1.CopyAudit{Cell: cell, Epoch: t.Epoch, State: auditRunning, Request: 1})
}

// startReverseJob replaces the job with one that replicates to cell.
func (t Tenant) startReverseJob(cell string, duration time.Duration) {
	t.createJob(authorityv1.JobKind_JOB_KIND_REVERSE, cell)
	t.Move.Reverse = &cellshiftv1.ReverseStatus{Running: true, ExpireTime: timestamppb.New(time.Now().Add(duration))}
}

// RestartCopyAudit audits the previous owner's copy again. If the reverse job has ended, it starts one for the audit's duration.
func (t Tenant) RestartCopyAudit() error {
	audit, err := t.getRestartableCopyAudit()
	switch {
	case err != nil:
		return err
	case audit.GetState() == auditFailed && t.GetJobCopyAudit() == nil:
		// Every difference would count as explained by the gap in the log.
		return NewError(ErrInvalidState, "the reverse replication of tenant %q has ended, so its failed copy audit cannot be repeated: run `cellshift move restore`, or waive it", t.Key)
	case audit.GetState() != auditRunning:
		t.restartCopyAudit(audit)
	}
	return nil
}

// maxConfirmedBytes bounds the size of the tenant's record.
const maxConfirmedBytes = 64 << 10

// RestorePreservedRows starts an audit that first restores the preserved rows. After a gap in the log, a preserved key stays unexplained.
func (t Tenant) RestorePreservedRows(confirmed []string) error {
	restoration := &cellshiftv1.Restoration{Confirmed: confirmed}
	if size := proto.Size(restoration); size > maxConfirmedBytes {
		return NewError(ErrInvalidArgument, "confirmed has %d bytes, expected at most %d: confirm whole tables, or fewer keys at a time", size, maxConfirmedBytes)
	}
	audit, err := t.getRestartableCopyAudit()
	if err != nil {
		return err
	}
	t.restartCopyAudit(audit)
	audit.Restoration = restoration
	return nil
}

func (t Tenant) getRestartableCopyAudit() (*cellshiftv1.CopyAudit, error) {
	if err := t.CheckMove(); err != nil {
		return nil, err
	}
	if IsActive(t.Move) {
		return nil, NewError(ErrInvalidState, "the move of tenant %q is in phase %s: audit the old copy after it has finished", t.Key, GetPhaseName(t.Move.GetPhase()))
	}
	t.addInterruptedCopyAudit()
	if audit := t.getLatestCopyAudit(); audit != nil {
		return audit, nil
	}
	return nil, NewError(ErrInvalidState, "no previous owner holds a copy of tenant %q", t.Key)
}

// addInterruptedCopyAudit gives the newest copy without an audit one, in the state that fits its job. An earlier release has left such a
// copy, or the authority has learned of it from its cell. A tenant has one audit at a time, so it does nothing while the latest one's copy exists.
func (t Tenant) addInterruptedCopyAudit() {
	t.AddMissingCopyAudit()
	for _, cell := range slices.Backward(t.RetainedCells) {
		t.addInterruptedCopyAuditOf(cell)
	}
}

func (t Tenant) addInterruptedCopyAuditOf(cell string) {
	if t.getLatestCopyAudit() == nil && t.isUnauditedCopy(cell) {
		t.addCopyAudit(cell)
		t.findCopyAudit(cell).State = auditInterrupted
	}
}

func (t Tenant) isUnauditedCopy(cell string) bool {
	return t.findCopyAudit(cell) == nil && slices.Contains(t.RetainedCells, cell) && !slices.Contains(t.PartialCells, cell)
}

// RemoveObsoleteCopyAudit follows a restore of the authority. It forgets the audit of cell if a later move has written that copy, whose fence has epoch.
func (t Tenant) RemoveObsoleteCopyAudit(cell string, epoch int64) {
	audit := t.findCopyAudit(cell)
	if audit == t.getLatestCopyAudit() && epoch <= t.Epoch {
		return // After a rollback, its reverse job has the route's epoch.
	}
	if audit.GetEpoch() < epoch {
		t.removeCopyAudit(cell)
	}
}

// removePassedCopyAudits forgets the results that would allow a purge. A waiver can have been for an earlier copy on its cell.
func (t Tenant) removePassedCopyAudits() {
	t.CopyAudits = slices.DeleteFunc(t.CopyAudits, func(audit *cellshiftv1.CopyAudit) bool {
		return !IsBlockingPurge(audit)
	})
}

// OutdateCopyAudits follows a restore of the authority. Since the backup, an audit can have failed, and the owner can have lost writes.
func (t Tenant) OutdateCopyAudits(cause string) {
	latest := t.getLatestCopyAudit()
	if latest != nil && !IsBlockingPurge(latest) {
		latest.State, latest.Error = auditInterrupted, cause
	}
	t.removePassedCopyAudits()
}

// getLatestCopyAudit returns the audit of the previous owner's copy, or nil if that copy is gone.
func (t Tenant) getLatestCopyAudit() *cellshiftv1.CopyAudit {
	for _, audit := range slices.Backward(t.CopyAudits) {
		if audit.GetEpoch() >= t.getArrivalEpoch() && slices.Contains(t.RetainedCells, audit.GetCell()) {
			return audit
		}
	}
	return nil
}

// restartCopyAudit leaves a cleanup job in place; finishCleanup resumes the audit after it.
func (t Tenant) restartCopyAudit(audit *cellshiftv1.CopyAudit) {
	audit.State, audit.Request, audit.Error = auditRunning, audit.GetRequest()+1, ""
	audit.UnexplainedCount, audit.ExplainedCount, audit.Differences, audit.Restoration = 0, 0, nil, nil
	t.resumeCopyAudit()
}

// resumeCopyAudit starts a reverse job for a running audit that has no job.
func (t Tenant) resumeCopyAudit() {
	if audit := t.getLatestCopyAudit(); audit.GetState() == auditRunning && t.Job == nil {
		audit.HasLogGap = true
		t.RetentionEndTime = cmp.Or(t.RetentionEndTime, t.Move.GetReverse().GetExpireTime())
		t.startReverseJob(audit.GetCell(), 0)
	}
}

// interruptCopyAudit records that a running audit has lost its job. A purge that waits for it fails.
func (t Tenant) interruptCopyAudit(cause string) {
	for _, audit := range t.CopyAudits {
		if audit.GetState() == auditRunning {
			audit.State, audit.Error = auditInterrupted, cause
			t.failWaitingPurge(audit)
		}
	}
}

// FinishCopyAudit records a mover's result. It ignores the result of an audit that was restarted or waived since.
func (t Tenant) FinishCopyAudit(lease *cellshiftv1.JobLease, result *cellshiftv1.CopyAudit) error {
	if err := t.CheckLease(lease); err != nil {
		return err
	}
	audit := t.GetJobCopyAudit()
	if audit.GetState() != auditRunning || audit.GetRequest() != result.GetRequest() {
		return nil
	}
	audit.UnexplainedCount, audit.ExplainedCount, audit.Differences = result.GetUnexplainedCount(), result.GetExplainedCount(), result.GetDifferences()
	audit.PreservedCount, audit.Restoration = result.GetPreservedCount(), nil
	switch {
	case audit.GetUnexplainedCount() > 0:
		audit.State = auditFailed
		t.failWaitingPurge(audit)
		if IsBeforeFlip(t.Move) && t.Move.GetTarget() == audit.GetCell() {
			t.Move.Error = t.newCopyAuditError(audit).Error()
			t.endMove(true)
		}
		return nil
	case audit.GetExplainedCount() > 0:
		audit.State = auditExplained
	default:
		audit.State = auditPassed
	}
	t.continueWaitingPurge()
	return nil
}

// ReportLostLedger restarts the audit of the job's target, once for each ledger of which the owner has lost commits.
// A failed audit protects the copy already, and a waived one stays waived.
func (t Tenant) ReportLostLedger(lease *cellshiftv1.JobLease, checkpointID string) (isAuditRunning bool, err error) {
	if err := t.CheckLease(lease); err != nil {
		return false, err
	}
	audit := t.getLatestCopyAudit()
	isPurge := t.Job.GetKind() == authorityv1.JobKind_JOB_KIND_PURGE
	if audit == nil || !IsReplication(t.Job) && !isPurge || audit.GetCell() != t.Job.GetTarget() {
		return false, nil
	}
	if audit.GetLostLedgerId() != checkpointID && slices.Contains([]cellshiftv1.CopyAuditState{auditRunning, auditPassed, auditExplained}, audit.GetState()) {
		audit.LostLedgerId = checkpointID
		if isPurge {
			t.Job = nil // The purge waits for the audit's reverse job.
		}
		t.restartCopyAudit(audit)
	}
	return audit.GetState() == auditRunning, nil
}

// WaiveCopyAudits overrides every audit that blocks a purge.
func (t Tenant) WaiveCopyAudits() error {
	if err := t.CheckMove(); err != nil {
		return err
	}
	t.addInterruptedCopyAudit()
	for _, audit := range t.CopyAudits {
		if IsBlockingPurge(audit) {
			audit.State = auditWaived
		}
	}
	t.continueWaitingPurge()
	return nil
}

// continueWaitingPurge follows the end of an audit that allows the purge.
func (t Tenant) continueWaitingPurge() {
	if t.Move.GetPhase() == cellshiftv1.Phase_PHASE_PURGING && t.Job.GetKind() != authorityv1.JobKind_JOB_KIND_PURGE {
		t.startPurgeJob()
	}
}

// IsReverseJobDue reports whether the reverse job has nothing left to do at now.
func (t Tenant) IsReverseJobDue(now time.Time) bool {
	// A failed audit can be repeated only while its job runs.
	isOnlyForAudit := t.Move.GetOptions().GetNoReverse() && t.GetJobCopyAudit() == nil
	return !t.IsAuditingCopy() && (isOnlyForAudit || now.After(t.Move.GetReverse().GetExpireTime().AsTime()))
}

// resumeCopyAuditOfTarget lets a move onto a copy that was never audited preserve the rows that it repairs.
func (t Tenant) resumeCopyAuditOfTarget() {
	target := t.Job.GetTarget()
	t.addInterruptedCopyAuditOf(target)
	if t.isUnauditedCopy(target) { // Another copy has the latest audit, so this one gets an earlier epoch.
		t.CopyAudits = append(t.CopyAudits, &cellshiftv1.CopyAudit{Cell: target, Epoch: t.getArrivalEpoch() - 1, State: auditInterrupted})
	}
	if audit := t.findCopyAudit(target); audit.GetState() == auditInterrupted && slices.Contains(t.RetainedCells, target) {
		audit.HasLogGap = true
		t.restartCopyAudit(audit)
	}
}

func (t Tenant) removeCopyAudit(cell string) {
	t.CopyAudits = slices.DeleteFunc(t.CopyAudits, func(audit *cellshiftv1.CopyAudit) bool { return audit.GetCell() == cell })
}

// prepareCopyAuditsForPurge restarts an interrupted audit. It fails if a copy's audit can no longer pass.
func (t Tenant) prepareCopyAuditsForPurge() error {
	for _, audit := range t.CopyAudits {
		switch {
		case !slices.Contains(t.RetainedCells, audit.GetCell()):
		case audit.GetState() == auditInterrupted && audit == t.getLatestCopyAudit():
			t.restartCopyAudit(audit)
		case audit.GetState() == auditInterrupted && audit.GetError() == migratedCopyCause:
			// No reverse job reaches an earlier copy. The purge itself preserves the rows that the migration has written.
		case audit.GetState() == auditInterrupted, audit.GetState() == auditFailed:
			return t.newCopyAuditError(audit)
		}
	}
	return nil
}

func (t Tenant) failWaitingPurge(audit *cellshiftv1.CopyAudit) {
	if t.Move.GetPhase() == cellshiftv1.Phase_PHASE_PURGING {
		t.Move.Error, t.Move.Paused = t.newCopyAuditError(audit).Error(), false
		t.setPhase(cellshiftv1.Phase_PHASE_MOVED)
	}
}

// checkCopyAuditOfTarget fails if a move to target would overwrite a copy whose audit has failed.
func (t Tenant) checkCopyAuditOfTarget(target string) error {
	if audit := t.findCopyAudit(target); audit.GetState() == auditFailed && slices.Contains(t.RetainedCells, target) {
		return t.newCopyAuditError(audit)
	}
	return nil
}

func (t Tenant) newCopyAuditError(audit *cellshiftv1.CopyAudit) error {
	if audit != t.getLatestCopyAudit() && audit.GetState() == auditInterrupted {
		return NewError(ErrInvalidState, "the copy audit of tenant %q on cell %s was interrupted (%s), and cannot be repeated after a later move: "+
			"the old copy is preserved until you run `cellshift move audit --waive`", t.Key, audit.GetCell(), audit.GetError())
	}
	result, remedy := "was interrupted ("+audit.GetError()+")", "`cellshift move audit` passes"
	if audit.GetState() == auditFailed {
		result = fmt.Sprintf("found %d keys that differ without an explanation, such as %q", audit.GetUnexplainedCount(), audit.GetDifferences()[:min(1, len(audit.GetDifferences()))])
		remedy = "`cellshift move restore` has written its rows to the owner"
	}
	return NewError(ErrInvalidState, "the copy audit of tenant %q on cell %s %s: the old copy is preserved until %s, or you run `cellshift move audit --waive`",
		t.Key, audit.GetCell(), result, remedy)
}
