package scheduler

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/fleet"
	"github.com/cellshift/cellshift/internal/preflight"
)

const (
	cellCheckTimeout = time.Minute
)

// startAdmission checks a move's cells in the background, so that a slow cell delays no other move.
func (s *Scheduler) startAdmission(ctx context.Context, tenant authority.Tenant, workers *sync.WaitGroup) {
	jobID := tenant.GetJob().GetId()
	if s.getUnreachableCell(tenant.GetMove()) != "" {
		return
	}
	if _, isRunning := s.admissions.LoadOrStore(jobID, true); isRunning {
		return
	}
	workers.Go(func() {
		defer s.admissions.Delete(jobID)
		if job := s.store.GetTenant(tenant.Key).GetJob(); job.GetId() != jobID || !job.GetNeedsAdmission() {
			return
		}
		isolatedCell, failure := s.prepareCells(ctx, tenant)
		if errors.Is(failure, fleet.ErrUnreachable) || errors.Is(failure, errMigrating) || errors.Is(failure, authority.ErrUnavailable) || ctx.Err() != nil {
			authority.Sleep(ctx, 2*passInterval)
			return
		}
		if _, err := s.store.UpdateTenant(ctx, tenant.Key, func(tenant authority.Tenant) error {
			if failure == nil {
				tenant.AcceptJob(jobID, isolatedCell)
			} else {
				tenant.RejectJob(jobID, failure.Error(), errors.Is(failure, authority.ErrInvalidState) || errors.Is(failure, authority.ErrNotFound))
			}
			return nil
		}); err != nil && ctx.Err() == nil {
			slog.Warn("cannot admit a move", "tenant", tenant.Key, "error", err)
		}
	})
}

// prepareCells returns the name of the cell that it has created for the tenant, if it needs one.
func (s *Scheduler) prepareCells(ctx context.Context, tenant authority.Tenant) (isolatedCell string, err error) {
	target, policy := tenant.GetJob().GetTarget(), tenant.GetMove().GetOptions().GetOnCollision()
	// After an interrupted admission, a migration that has not listed its cells is waiting for this one.
	isResumed := tenant.GetJob().GetIsIsolating() && len(s.store.Migration.Get().GetCells()) == 0
	if policy == cellshiftv1.CollisionPolicy_COLLISION_POLICY_ISOLATE && s.IsMigrating() && !isResumed {
		return "", errMigrating
	}
	if err := s.checkCells(ctx, tenant, target); err != nil || policy != cellshiftv1.CollisionPolicy_COLLISION_POLICY_ISOLATE {
		return "", err
	}
	plan, err := s.relayPlan(ctx, tenant, target, policy, true)
	if err != nil {
		return "", err
	}
	if err := preflight.GetBlockingError(plan); err != nil {
		return "", authority.NewError(authority.ErrInvalidState, "%w", err)
	}
	if !preflight.NeedsIsolation(plan) {
		return "", nil
	}
	if s.store.GetTenant(tenant.Key).GetJob().GetId() != tenant.GetJob().GetId() {
		return "", nil // The move was aborted during the plan.
	}
	if !tenant.GetJob().GetIsIsolating() { // Otherwise this job can have created the database.
		if err := s.fleet.Admin.CheckIsolatedDatabase(ctx, target, tenant.Key); err != nil {
			return "", err
		}
	}
	if !isResumed {
		if err := s.beginIsolation(ctx, tenant); err != nil {
			return "", err
		}
	}
	isolatedCell, err = s.fleet.Admin.AddIsolatedCell(ctx, tenant, target)
	if err != nil {
		return "", err
	}
	return isolatedCell, s.checkCells(ctx, tenant, isolatedCell)
}

func (s *Scheduler) checkCells(ctx context.Context, tenant authority.Tenant, target string) error {
	if err := tenant.CheckMovable(target); err != nil {
		return err
	}
	if err := s.fleet.Cells.CheckAcceptsTenants(target); err != nil {
		return err
	}
	if err := s.fleet.CheckConnections(tenant.GetCell(), target); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, cellCheckTimeout)
	defer cancel()
	return s.fleet.Registrar.CheckCells(ctx, tenant, target)
}

// PlanMove has a mover run the preflight checks, because they read the tenant's rows.
func (s *Scheduler) PlanMove(ctx context.Context, tenant authority.Tenant, target string, policy cellshiftv1.CollisionPolicy) (*cellshiftv1.Plan, error) {
	if err := s.checkCells(ctx, tenant, target); err != nil {
		return nil, err
	}
	return s.relayPlan(ctx, tenant, target, policy, false)
}

func (s *Scheduler) relayPlan(ctx context.Context, tenant authority.Tenant, target string, policy cellshiftv1.CollisionPolicy, waitsForMover bool) (*cellshiftv1.Plan, error) {
	id := "plan-" + authority.NewID()
	defer func() { _ = s.store.Plans.Delete(context.WithoutCancel(ctx), id) }() // RemoveExpiredRecords repeats it.
	for lastMoverTime := time.Now(); ; {
		changed := s.store.Plans.Changed.GetChannel()
		job, movers := s.store.Plans.Get(id), s.listLiveMovers(s.fleet.Tenants.ListTenantsWithJob())
		switch mover := movers.selectLeastLoaded(); {
		case job.GetError() != "":
			return nil, errors.New(job.GetError())
		case job.GetFinished():
			return job.GetPlan(), nil
		case movers.findMover(job.GetMover()) != nil:
			lastMoverTime = time.Now()
		case mover != nil:
			if err := s.store.Plans.Put(ctx, id, &authorityv1.PlanJob{
				Tenant: string(tenant.Key), Source: tenant.GetCell(), Target: target, Epoch: tenant.GetEpoch(),
				Generation: job.GetGeneration() + 1, OnCollision: policy, Mover: mover.id,
			}); err != nil {
				return nil, err
			}
		case !waitsForMover && time.Since(lastMoverTime) > LeaseTimeout:
			return nil, authority.NewError(authority.ErrInvalidState, "no mover is running: start one with `cellshift mover`")
		}
		if !authority.Wait(ctx, changed, passInterval) {
			return nil, ctx.Err()
		}
	}
}
