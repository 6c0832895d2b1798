package controller

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/presence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

// streamInterval is the longest silence on a stream. Clients probe a controller after twice as long.
const streamInterval = 250 * time.Millisecond

var (
	errMigrating   = authority.NewError(authority.ErrTryLater, "`cellshift migrate` has paused the cutovers")
	errGuardFailed = authority.NewError(authority.ErrTryLater, "a migration has begun or ended, or the target's record has changed")
)

type workService struct{ *controller }

func (s workService) WatchJobs(ctx context.Context, request *cellshiftv1.WatchJobsRequest, stream *connect.ServerStream[cellshiftv1.WatchJobsResponse]) error {
	// The first list must not be older than what another controller has sent to this mover.
	if err := s.store.Synchronize(ctx); err != nil {
		return err
	}
	mover := &authorityv1.MoverId{Name: request.GetMover(), Incarnation: request.GetIncarnation()}
	ticker := time.NewTicker(streamInterval)
	defer ticker.Stop()
	var sent *cellshiftv1.WatchJobsResponse
	isGlobalMover := false
	for {
		tenantsChanged, plansChanged := s.store.Tenants.Changed.GetChannel(), s.store.Plans.Changed.GetChannel()
		response := &cellshiftv1.WatchJobsResponse{Jobs: s.listJobs(mover), TenancyFile: s.store.Tenancy.Get().GetContent()}
		for _, name := range s.scheduler.ListProbedCells() {
			response.ProbedCells = append(response.ProbedCells, s.fleet.Cells.GetCellAccess(name))
		}
		// Every lease lapses while the authority stores no heartbeat, and the replicas must not stop for that.
		if selected := s.scheduler.SelectGlobalMover(); selected != nil {
			isGlobalMover = proto.Equal(selected, mover)
		}
		if isGlobalMover {
			response.GlobalReplication = s.fleet.Installer.DescribeGlobalReplication()
		}
		if s.store.IsAvailable() && (sent == nil || !proto.Equal(response, sent)) {
			if err := stream.Send(response); err != nil {
				return err
			}
			sent = response
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tenantsChanged:
		case <-plansChanged:
		case <-ticker.C:
			sent = nil
		}
	}
}

func (s workService) listJobs(mover *authorityv1.MoverId) []*cellshiftv1.Job {
	var jobs []*cellshiftv1.Job
	for _, tenant := range s.fleet.Tenants.ListTenantsWithJob() {
		if proto.Equal(tenant.GetJob().GetMover(), mover) {
			jobs = append(jobs, s.describeJob(tenant))
		}
	}
	for id, entry := range s.store.Plans.List() {
		if plan := entry.Value; !plan.GetFinished() && proto.Equal(plan.GetMover(), mover) {
			jobs = append(jobs, &cellshiftv1.Job{
				Id: id, Generation: plan.GetGeneration(), Tenant: plan.GetTenant(), Epoch: plan.GetEpoch(),
				Source: s.fleet.Cells.GetCellAccess(plan.GetSource()), Target: s.fleet.Cells.GetCellAccess(plan.GetTarget()), Limits: s.store.GetLimits(nil),
				Action: &cellshiftv1.Job_Planning{Planning: &cellshiftv1.Planning{OnCollision: plan.GetOnCollision()}},
			})
		}
	}
	for _, job := range jobs {
		for _, access := range []*cellshiftv1.CellAccess{job.GetSource(), job.GetTarget()} {
			if access.GetDsn() != "" {
				access.Dsn = string(pg.AddMoverKey(domain.DSN(access.GetDsn()), authority.GetMoverKey(mover)))
			}
		}
	}
	slices.SortFunc(jobs, func(a, b *cellshiftv1.Job) int { return cmp.Compare(a.GetId(), b.GetId()) })
	return jobs
}

func (s workService) describeJob(tenant authority.Tenant) *cellshiftv1.Job {
	record, move := tenant.GetJob(), tenant.GetMove()
	job := &cellshiftv1.Job{
		Id: record.GetId(), Generation: record.GetGeneration(), Tenant: string(tenant.Key), Epoch: record.GetEpoch(),
		Source: s.fleet.Cells.GetCellAccess(record.GetSource()), Target: s.fleet.Cells.GetCellAccess(record.GetTarget()), Limits: s.store.GetLimits(move),
		Paused: move.GetPaused() && record.GetKind() != authorityv1.JobKind_JOB_KIND_RELEASE,
	}
	if !authority.IsReplication(record) {
		job.Action = &cellshiftv1.Job_Cleanup{Cleanup: &cellshiftv1.Cleanup{
			DeleteRows: tenant.IsDeletingRows(), EndExport: true, RequiresOwner: record.GetKind() == authorityv1.JobKind_JOB_KIND_PURGE,
			SourcePrimaryHosts: s.store.FleetStatus.Get().GetCells()[record.GetSource()].GetPrimaryHosts(),
		}}
		return job
	}
	job.Paused = job.GetPaused() || s.scheduler.IsMigrating()
	replication := &cellshiftv1.Replication{
		Phase: record.GetPhase(), OnCollision: cellshiftv1.CollisionPolicy_COLLISION_POLICY_REFUSE,
		MaxPause:            s.store.GetSettings().GetMaxPause(),
		ReverseAfterCutover: true, CopyAudit: tenant.GetJobCopyAudit(), IsReverse: record.GetKind() == authorityv1.JobKind_JOB_KIND_REVERSE,
	}
	replication.IsTargetFull = isNearCapacity(s.getCapacity(record.GetTarget()))
	if !replication.GetIsReverse() {
		replication.CutoverAllowed = tenant.IsCutoverAllowed(s.scheduler.IsWindowOpen()) && !s.store.Cells.Get(record.GetTarget()).GetDraining() &&
			// Back-pressure can be needed to finish the verification, which precedes the hook.
			(move.GetPhase() < cellshiftv1.Phase_PHASE_READY || !authority.IsHeldByHook(move, s.store.Settings.Get()))
		replication.VerificationRequest = move.GetVerificationRequest()
		setDelayLimits(replication, move)
		replication.IsRevert = tenant.IsReverting()
		replication.ChecksRoles = record.GetChecksRoles() && !tenant.IsReverting()
		replication.SourcePrimaryHosts = s.store.FleetStatus.Get().GetCells()[record.GetSource()].GetPrimaryHosts()
		replication.TargetPrimaryHosts = s.store.FleetStatus.Get().GetCells()[record.GetTarget()].GetPrimaryHosts()
		replication.ChecksCapacity = s.store.Cells.Get(s.findCapacityCell(record.GetTarget())).GetCapacityBytes() > 0
		// The admission has already resolved ISOLATE, so any collision that remains fails the move.
		if policy := move.GetOptions().GetOnCollision(); policy == cellshiftv1.CollisionPolicy_COLLISION_POLICY_REMAP && !tenant.IsReverting() {
			replication.OnCollision = policy
		}
	}
	job.Action = &cellshiftv1.Job_Replication{Replication: replication}
	return job
}

// setDelayLimits describes how long move may delay the tenant's writes.
func setDelayLimits(replication *cellshiftv1.Replication, move *cellshiftv1.Move) {
	options := move.GetOptions()
	replication.CancelWritersAfterMs = options.GetCancelWritersAfterMs()
	replication.TotalPause = durationpb.New(time.Duration(move.GetTotalPauseMs() * float64(time.Millisecond)))
	replication.MaxTotalPause = durationpb.New(cmp.Or(time.Duration(options.GetMaxTotalPauseMs())*time.Millisecond, domain.DefaultMaxTotalPause))
	if !options.GetNoBackPressure() {
		replication.MaxBackPressure = durationpb.New(cmp.Or(time.Duration(options.GetMaxBackPressureMs())*time.Millisecond, domain.DefaultMaxBackPressure))
	}
}

func (s workService) Heartbeat(ctx context.Context, request *cellshiftv1.HeartbeatRequest) (*cellshiftv1.HeartbeatResponse, error) {
	if request.GetMover() == "" || request.GetIncarnation() == "" {
		return nil, authority.NewError(authority.ErrInvalidArgument, "a heartbeat needs a mover and an incarnation")
	}
	s.presence.RecordCall(presence.Identity{Role: cellshiftv1.ProcessRole_PROCESS_ROLE_MOVER, Name: request.GetMover()}, getCaller(ctx).version, request.GetStopping())
	err := s.scheduler.RecordHeartbeat(ctx, request)
	return &cellshiftv1.HeartbeatResponse{Latencies: s.listLatencies(request.GetObservedCells())}, err
}

// updateJob is one durable step, between the failpoints controller/before-STEP and controller/after-STEP.
func (s workService) updateJob(ctx context.Context, step failpoint.Name, lease *cellshiftv1.JobLease, change func(authority.Tenant) error, guards ...authority.Guard) (authority.Tenant, error) {
	key, _ := authority.GetJobTenant(lease.GetJobId())
	failpoint.Reach("controller/before-" + step)
	tenant, err := s.store.UpdateTenant(ctx, key, change, guards...)
	failpoint.Reach("controller/after-" + step)
	return tenant, err
}

func (s workService) SetPhase(ctx context.Context, request *cellshiftv1.SetPhaseRequest) (*cellshiftv1.SetPhaseResponse, error) {
	_, err := s.updateJob(ctx, "set-phase", request.GetLease(), func(tenant authority.Tenant) error {
		return tenant.SetJobPhase(request.GetLease(), request.GetPhase())
	})
	return &cellshiftv1.SetPhaseResponse{}, err
}

func (s workService) HoldLongTransactions(ctx context.Context, request *cellshiftv1.HoldLongTransactionsRequest) (*cellshiftv1.HoldLongTransactionsResponse, error) {
	_, err := s.updateJob(ctx, "hold", request.GetLease(), func(tenant authority.Tenant) error {
		return tenant.HoldLongTransactions(request.GetLease(), request.GetHold())
	})
	return &cellshiftv1.HoldLongTransactionsResponse{}, err
}

func (s workService) WarmTargetCache(ctx context.Context, request *cellshiftv1.WarmTargetCacheRequest) (*cellshiftv1.WarmTargetCacheResponse, error) {
	_, err := s.updateJob(ctx, "warm", request.GetLease(), func(tenant authority.Tenant) error {
		return tenant.WarmTargetCache(request.GetLease(), request.GetWarming())
	})
	return &cellshiftv1.WarmTargetCacheResponse{}, err
}

// FinishJob succeeds for a superseded lease too: a repeated call finds its own lease gone.
func (s workService) FinishJob(ctx context.Context, request *cellshiftv1.FinishJobRequest) (*cellshiftv1.FinishJobResponse, error) {
	lease := request.GetLease()
	var err error
	if _, isTenantJob := authority.GetJobTenant(lease.GetJobId()); isTenantJob {
		_, err = s.updateJob(ctx, "finish-job", lease, func(tenant authority.Tenant) error {
			return tenant.FinishJob(lease, request.GetError(), request.GetProgress())
		})
	} else {
		_, err = s.store.Plans.Update(ctx, lease.GetJobId(), func(plan *authorityv1.PlanJob) error {
			if plan.GetMover() != nil && plan.GetGeneration() == lease.GetGeneration() {
				plan.Finished, plan.Plan, plan.Error = true, request.GetPlan(), request.GetError()
			}
			return nil
		})
	}
	if errors.Is(err, authority.ErrSuperseded) {
		err = nil
	}
	return &cellshiftv1.FinishJobResponse{}, err
}

func (s workService) PrepareSequences(ctx context.Context, request *cellshiftv1.PrepareSequencesRequest) (*cellshiftv1.PrepareSequencesResponse, error) {
	key, _ := authority.GetJobTenant(request.GetLease().GetJobId())
	tenant, err := s.store.ReadTenant(ctx, key)
	if err := cmp.Or(err, tenant.CheckLease(request.GetLease())); err != nil {
		return nil, err
	}
	failpoint.Reach("controller/before-prepare-sequences")
	defer failpoint.Reach("controller/after-prepare-sequences")
	err = s.fleet.Admin.PrepareSequences(ctx, tenant.GetJob().GetSource(), tenant.GetJob().GetTarget())
	if err != nil && !errors.Is(err, authority.ErrUnavailable) {
		// FAILED_PRECONDITION would tell the mover that its lease is superseded.
		return nil, connect.NewError(connect.CodeAborted, errors.New(err.Error()))
	}
	return &cellshiftv1.PrepareSequencesResponse{}, err
}

func (s workService) PrepareCutover(ctx context.Context, request *cellshiftv1.PrepareCutoverRequest) (*cellshiftv1.PrepareCutoverResponse, error) {
	migration := s.store.Migration.GetEntry()
	key, _ := authority.GetJobTenant(request.GetLease().GetJobId())
	targetName := s.store.GetTenant(key).GetJob().GetTarget()
	target := s.store.Cells.GetEntry(targetName)
	var refusal error
	tenant, err := s.updateJob(ctx, "prepare", request.GetLease(), func(tenant authority.Tenant) error {
		attempt := tenant.GetAttempt()
		refusal = tenant.PrepareCutover(getCaller(ctx).requestID, request, s.scheduler.IsWindowOpen())
		switch {
		case refusal != nil || tenant.GetAttempt() == attempt:
		case migration.Value.GetId() != "":
			refusal = errMigrating
		case tenant.GetJob().GetTarget() != targetName:
			refusal = errGuardFailed
		case authority.IsHeldByHook(tenant.GetMove(), s.store.Settings.Get()):
			refusal = authority.NewError(authority.ErrTryLater, "the cutover hook has not approved the cutover of tenant %q", tenant.Key)
		case target.Value.GetDraining():
			refusal = authority.NewError(authority.ErrTryLater, "cell %s is draining and accepts no tenants", targetName)
		}
		return refusal
	}, s.store.Migration.NewGuard(migration.Revision), s.store.Cells.NewGuard(targetName, target.Revision))
	if refusal == nil && errors.Is(err, authority.ErrSuperseded) {
		err = errGuardFailed // The lease is still valid.
	}
	return &cellshiftv1.PrepareCutoverResponse{Attempt: tenant.GetAttempt()}, err
}

func (s workService) DecideCutover(ctx context.Context, request *cellshiftv1.DecideCutoverRequest) (*cellshiftv1.DecideCutoverResponse, error) {
	decide := func(commit bool, guards ...authority.Guard) (authority.Tenant, error) {
		return s.updateJob(ctx, "decide", request.GetLease(), func(tenant authority.Tenant) error {
			return tenant.DecideCutover(request.GetLease(), request.GetAttempt(), commit && !tenant.HasLostCutoverPermission(s.scheduler.IsWindowOpen()))
		}, guards...)
	}
	// A later file can give the tenant rows that the attempt has not copied, and that the purge would delete. An earlier release sends no digest.
	file := s.store.Tenancy.GetEntry()
	digest := sha256.Sum256(file.Value.GetContent())
	hasCurrentFile := len(request.GetTenancyDigest()) == 0 || bytes.Equal(request.GetTenancyDigest(), digest[:])
	tenant, err := decide(request.GetCommit() && hasCurrentFile, s.store.Tenancy.NewGuard(file.Revision))
	if errors.Is(err, authority.ErrSuperseded) {
		tenant, err = decide(false) // It fails again unless only the guard has failed.
	}
	if err != nil {
		return nil, err
	}
	return &cellshiftv1.DecideCutoverResponse{Committed: tenant.IsCommitted(request.GetAttempt())}, nil
}

func (s workService) CompleteCutover(ctx context.Context, request *cellshiftv1.CompleteCutoverRequest) (*cellshiftv1.CompleteCutoverResponse, error) {
	completion := authority.Completion{
		Timeline: request.GetTimeline(), Cause: request.GetError(), ReverseDuration: s.store.GetSettings().GetReverseDuration().AsDuration(),
	}
	_, err := s.updateJob(ctx, "complete", request.GetLease(), func(tenant authority.Tenant) error {
		return tenant.ReportCompletion(request.GetAttempt(), completion)
	})
	return &cellshiftv1.CompleteCutoverResponse{}, err
}
