package controller

import (
	"cmp"
	"context"
	"slices"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/preflight"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// pauseSampleCount is the number of cutovers from which a plan expects its pause.
const pauseSampleCount = 20

func (s operatorService) PlanMove(ctx context.Context, request *cellshiftv1.PlanMoveRequest) (*cellshiftv1.PlanMoveResponse, error) {
	tenant, err := s.findTenant(ctx, request.GetTenant())
	if err := cmp.Or(err, checkLimits(&cellshiftv1.Limits{MaxBytesPerSecond: request.GetMaxBytesPerSecond()})); err != nil {
		return nil, err
	}
	target := request.GetTarget()
	plan, err := s.scheduler.PlanMove(ctx, tenant, target, request.GetOnCollision())
	if err != nil {
		return nil, err
	}
	s.addCapacityCheck(plan, tenant, target)
	// Only the role of a superuser's DSN can measure the free space.
	if plan.GetTargetCapacityBytes() == 0 && s.store.Cells.Get(target).GetRoleDsn() == "" && !slices.Contains(tenant.GetRetainedCells(), target) {
		if problem := preflight.CheckUnknownSpace(domain.CellName(target), plan.GetBytes()); problem != nil {
			plan.Problems = append(plan.Problems, problem)
		}
	}
	preflight.CompletePreparation(plan, tenant.Key, domain.CellName(target), int64(maxCapacityFraction*float64(plan.GetTargetCapacityBytes())))
	applyMaxRate(plan, request.GetMaxBytesPerSecond())
	response := &cellshiftv1.PlanMoveResponse{Source: tenant.GetCell(), Target: target, Plan: plan}
	if pauses := s.listRecentPauses(); len(pauses) > 0 {
		response.ExpectedPauseMs, response.PauseSampleCount = pauses[len(pauses)/2], int32(len(pauses))
	}
	return response, nil
}

// applyMaxRate raises the durations of plan to that of a copy at bytesPerSecond, unless that is zero.
func applyMaxRate(plan *cellshiftv1.Plan, bytesPerSecond int64) {
	if bytesPerSecond == 0 {
		return
	}
	durations := []*float64{&plan.EstimatedSeconds, &plan.MaxEstimatedSeconds}
	if preparation := plan.GetPreparation(); preparation != nil {
		durations = append(durations, &preparation.PreparedSeconds, &preparation.UnpreparedSeconds)
	}
	for _, seconds := range durations {
		if *seconds > 0 {
			*seconds = max(*seconds, float64(plan.GetBytes())/float64(bytesPerSecond))
		}
	}
}

// listRecentPauses returns the write pauses of the latest moves that have flipped, in ascending order.
func (c *controller) listRecentPauses() []float64 {
	var moves []*cellshiftv1.Move
	for _, entry := range c.store.Tenants.List() {
		if move := entry.Value.GetMove(); move.GetPauseMs() > 0 {
			moves = append(moves, move)
		}
	}
	slices.SortFunc(moves, func(a, b *cellshiftv1.Move) int {
		return b.GetFinishTime().AsTime().Compare(a.GetFinishTime().AsTime())
	})
	return slices.Sorted(slices.Values(sliceutil.Map(moves[:min(len(moves), pauseSampleCount)], (*cellshiftv1.Move).GetPauseMs)))
}
