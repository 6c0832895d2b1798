package scheduler

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

// StatusView adds the movers' progress and the scheduler's state to stored moves.
type StatusView struct {
	scheduler *Scheduler
	used      *usage
	settings  *cellshiftv1.Settings
	movers    moverSet
}

// NewStatusView returns a view of the present, for one response.
func (s *Scheduler) NewStatusView() StatusView {
	return StatusView{scheduler: s, used: s.countUsage(s.fleet.Tenants.ListTenantsWithJob()), settings: s.store.GetSettings(), movers: s.listLiveMovers(nil)}
}

// GetMove returns a tenant's latest move as operators see it. The tenant must have one.
func (v StatusView) GetMove(tenant authority.Tenant, includesTables bool) *cellshiftv1.Move {
	move, job := proto.CloneOf(tenant.GetMove()), tenant.GetJob()
	move.Owner, move.RetainedCells = tenant.GetRoutedCell(), slices.Clone(tenant.GetRetainedCells())
	if !authority.IsCutoverRequested(move) {
		move.CutoverRequested, move.CutoverRequestExpireTime = false, nil
	}
	move.Warnings = v.scheduler.fleet.Inspector.ListWarnings(tenant)
	for _, audit := range tenant.GetCopyAudits() {
		move.CopyAudits = append(move.CopyAudits, proto.CloneOf(audit))
	}
	if move.Progress == nil {
		move.Progress = &cellshiftv1.Progress{}
	}
	reported := proto.CloneOf(v.scheduler.store.GetReportedProgress(job))
	switch job.GetKind() {
	case authorityv1.JobKind_JOB_KIND_FORWARD:
		move.Progress = cmp.Or(reported, move.Progress)
		if reported == nil || v.movers.findMover(job.GetMover()) == nil {
			clearInstantaneousFigures(move.Progress)
		}
	case authorityv1.JobKind_JOB_KIND_REVERSE:
		// The job of an earlier move continues until its copy audit has ended.
		move.Reverse = cmp.Or(move.Reverse, &cellshiftv1.ReverseStatus{})
		move.Reverse.Phase, move.Reverse.Progress = job.GetPhase(), reported
		move.Reverse.WaitingFor = v.getReverseWaitingFor(tenant, reported)
	case authorityv1.JobKind_JOB_KIND_ABORT, authorityv1.JobKind_JOB_KIND_PURGE:
		move.Progress.RowsDeleted += reported.GetRowsDeleted()
	default:
	}
	for _, failure := range move.Progress.GetFailedAnalyses() {
		move.Warnings = append(move.Warnings, "the move could not complete the statistics of "+failure+"; run ANALYZE on that table of cell "+move.GetTarget())
	}
	if includesTables {
		move.Progress.Tables = v.scheduler.store.TableProgress.Get(move.Progress.GetJobId()).GetTables()
	}
	if authority.IsActive(move) {
		move.Mover, move.WaitingFor = job.GetMover().GetName(), v.getWaitingFor(tenant, reported)
	}
	move.Deadline = getDeadlineStatus(move, time.Now(), v.scheduler.isWindowOpenAt)
	return move
}

// clearInstantaneousFigures keeps the counts of an outdated report, and marks the rest as unknown.
func clearInstantaneousFigures(progress *cellshiftv1.Progress) {
	progress.LagMs, progress.RetainedWalBytes, progress.RowsPerSecond, progress.BytesPerSecond, progress.EtaSeconds = 0, 0, 0, 0, 0
	progress.Gate, progress.BackPressure = "", &cellshiftv1.BackPressure{TotalMs: progress.GetBackPressure().GetTotalMs()}
}

// describeOutage returns what keeps the tenant's job from running, or "".
func (v StatusView) describeOutage(tenant authority.Tenant) string {
	s, move, job := v.scheduler, tenant.GetMove(), tenant.GetJob()
	switch {
	case s.IsMigrating() && authority.IsReplication(job):
		return "`cellshift migrate` to succeed; after a failure, run it again or with --end"
	case s.getUnreachableCell(move) != "":
		return "cell " + s.getUnreachableCell(move) + " to be reachable"
	case v.movers.findMover(job.GetMover()) == nil && v.movers.selectLeastLoaded() == nil:
		return "a running mover"
	default:
		return ""
	}
}

func (v StatusView) getReverseWaitingFor(tenant authority.Tenant, reported *cellshiftv1.Progress) string {
	switch outage := v.describeOutage(tenant); {
	case outage != "":
		return outage
	case reported.GetIsRetrying():
		return reported.GetWaitingFor()
	case tenant.IsAuditingCopy(): // The audit shows its own waits.
		return ""
	case tenant.GetJob().GetPhase() != cellshiftv1.Phase_PHASE_READY:
		return cmp.Or(reported.GetWaitingFor(), "the old copy to be verified again")
	default:
		return reported.GetWaitingFor()
	}
}

// maxUnreportedLag is several times the longest interval between rounds. A mover reports its reason only after a round.
const maxUnreportedLag = 10 * time.Second

func (v StatusView) getWaitingFor(tenant authority.Tenant, reported *cellshiftv1.Progress) string {
	s, move, job := v.scheduler, tenant.GetMove(), tenant.GetJob()
	isReady, lockWait := move.GetPhase() == cellshiftv1.Phase_PHASE_READY, s.fleet.Inspector.DescribeLockWait(job.GetSource(), job.GetTarget())
	switch outage := v.describeOutage(tenant); {
	case job.GetFailure() != "":
		return "a retry after this failure: " + job.GetFailure()
	case move.GetPhase() == cellshiftv1.Phase_PHASE_QUEUED, move.GetPaused():
		return s.getQueueReason(tenant, v.used, v.settings)
	case outage != "":
		return outage
	case job.GetKind() == authorityv1.JobKind_JOB_KIND_PURGE && job.GetMover() == nil:
		return "its turn among the purges on cell " + job.GetTarget()
	case job.GetNeedsAdmission() && time.Since(s.store.Tenants.GetEntry(string(tenant.Key)).ObserveTime) > time.Second:
		return "the checks of both cells"
	case tenant.IsAuditingCopy() && reported.GetWaitingFor() != "":
		return describeCopyAudit(tenant) + ", which waits for " + reported.GetWaitingFor()
	case tenant.IsAuditingCopy():
		return describeCopyAudit(tenant)
	case reported.GetWaitingFor() != "":
		return reported.GetWaitingFor()
	case lockWait != "":
		return lockWait
	case isReady && s.store.Cells.Get(move.GetTarget()).GetDraining():
		return "`cellshift cell drain " + move.GetTarget() + " --cancel`"
	case isReady && !tenant.IsCutoverAllowed(s.IsWindowOpen()):
		return describeMissingPermission(move.GetOptions())
	case isReady && authority.IsHeldByHook(move, v.settings):
		return describeHook(move.GetCutoverHook())
	case isReady && reported.GetLagMs() > float64(maxUnreportedLag.Milliseconds()):
		return "the target to catch up: a round or a check of the cutover is slow, as on an overloaded cell"
	default:
		return ""
	}
}

func describeMissingPermission(options *cellshiftv1.MoveOptions) string {
	switch window := options.GetCutoverWindow(); {
	case options.GetCutover() == cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL:
		return "`cellshift move cutover`"
	case window != nil && time.Now().After(window.GetEndTime().AsTime()):
		return "`cellshift move limits --cutover-between` or `cellshift move cutover`, because its window has ended"
	default:
		return "a cutover window"
	}
}

func describeHook(hook *cellshiftv1.CutoverHookStatus) string {
	switch {
	case hook.GetState() == cellshiftv1.CutoverHookState_CUTOVER_HOOK_STATE_TIMED_OUT:
		return "`cellshift move cutover`, with --skip-hook or without, because the cutover hook has timed out: " + hook.GetRefusal()
	case hook.GetRefusal() != "":
		return "the cutover hook: " + hook.GetRefusal()
	default:
		return "the cutover hook"
	}
}

func describeCopyAudit(tenant authority.Tenant) string {
	return "the copy audit on cell " + tenant.GetJob().GetTarget()
}
