package controller

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const (
	// maxCapacityFraction leaves room for the error of the estimates, and for the cell's growth during the move.
	maxCapacityFraction = 0.9
	// stopCapacityFraction is the use at which a cell's imports fail.
	stopCapacityFraction  = 0.95
	capacityCheckInterval = 500 * time.Millisecond
	capacityRemedy        = "choose another target, purge its old copies, or enlarge its disk and repeat `cellshift cell add` with --capacity"
)

func (c *controller) setCapacity(ctx context.Context, name string, capacityBytes int64) error {
	_, err := c.store.Cells.Update(ctx, name, func(record *authorityv1.Cell) error {
		if record.GetState() == authorityv1.CellState_CELL_STATE_UNSPECIFIED {
			return authority.NewError(authority.ErrNotFound, "cell %s is not registered", name)
		}
		record.CapacityBytes = capacityBytes
		return nil
	})
	return err
}

// findCapacityCell returns the cell whose capacity applies to cell name. An isolated cell without its own shares that of a cell on its servers.
func (c *controller) findCapacityCell(name string) string {
	record := c.store.Cells.Get(name)
	if record.GetCapacityBytes() > 0 || !record.GetIsolated() {
		return name
	}
	isOwnHost := func(host string) bool { return slices.Contains(record.GetAddress().GetHosts(), host) }
	var candidates []string
	for other, entry := range c.store.Cells.List() {
		if entry.Value.GetCapacityBytes() > 0 && !entry.Value.GetIsolated() && slices.ContainsFunc(entry.Value.GetAddress().GetHosts(), isOwnHost) {
			candidates = append(candidates, other)
		}
	}
	if len(candidates) == 0 {
		return name
	}
	return slices.Min(candidates)
}

// getCapacity returns the capacity that applies to cell name, or 0, and the size of the databases and retained WAL that share it.
func (c *controller) getCapacity(name string) (capacityBytes, usedBytes int64) {
	capacityCell := c.findCapacityCell(name)
	for other, status := range c.store.FleetStatus.Get().GetCells() {
		if c.findCapacityCell(other) == capacityCell {
			usedBytes += status.GetSizeBytes() + status.GetRetainedWalBytes()
		}
	}
	return c.store.Cells.Get(capacityCell).GetCapacityBytes(), usedBytes
}

func isNearCapacity(capacityBytes, usedBytes int64) bool {
	return capacityBytes > 0 && float64(usedBytes) > stopCapacityFraction*float64(capacityBytes)
}

// addCapacityCheck compares what plan needs with the target's capacity. A target that has an old copy needs little more space, so there the result is a warning.
func (c *controller) addCapacityCheck(plan *cellshiftv1.Plan, planned authority.Tenant, target string) {
	if plan.GetTargetBytes() == 0 {
		return
	}
	capacityCell, view := c.findCapacityCell(target), c.scheduler.NewStatusView()
	plan.TargetCapacityBytes, plan.TargetUsedBytes = c.getCapacity(target)
	for _, tenant := range c.fleet.Tenants.ListTenantsWithJob() {
		if job := tenant.GetJob(); job.GetKind() == authorityv1.JobKind_JOB_KIND_FORWARD && c.findCapacityCell(job.GetTarget()) == capacityCell && tenant.Key != planned.Key {
			// The other tenant has the same schema, and so about the same share of indexes.
			progress := view.GetMove(tenant, false).GetProgress()
			plan.TargetUsedBytes += int64(float64(max(0, progress.GetBytesEstimated()-progress.GetBytesCopied())) * float64(plan.GetTargetBytes()) / float64(max(1, plan.GetBytes())))
		}
	}
	neededBytes := plan.GetTargetBytes() + plan.GetTargetPeakWalBytes()
	if capacity := plan.GetTargetCapacityBytes(); capacity > 0 && float64(plan.GetTargetUsedBytes()+neededBytes) > maxCapacityFraction*float64(capacity) {
		plan.Problems = append(plan.Problems, &cellshiftv1.Problem{
			Check: "capacity", Blocking: !slices.Contains(planned.GetRetainedCells(), target),
			Description: fmt.Sprintf("the move needs about %s with its WAL, which fills cell %s to %.0f%% of its capacity of %s", textformat.FormatBytes(neededBytes), target,
				100*float64(plan.GetTargetUsedBytes()+neededBytes)/float64(capacity), textformat.FormatBytes(capacity)),
			Remedy: capacityRemedy,
		})
	}
}

func (s workService) CheckCapacity(ctx context.Context, request *cellshiftv1.CheckCapacityRequest) (*cellshiftv1.CheckCapacityResponse, error) {
	sizes := request.GetPlan()
	tenant, err := s.updateJob(ctx, "check-capacity", request.GetLease(), func(tenant authority.Tenant) error {
		err := tenant.CheckLease(request.GetLease())
		if err == nil {
			tenant.Job.TargetPeakWalBytes = sizes.GetTargetPeakWalBytes()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	plan := &cellshiftv1.Plan{Bytes: sizes.GetBytes(), TargetBytes: sizes.GetTargetBytes(), TargetPeakWalBytes: sizes.GetTargetPeakWalBytes()}
	s.addCapacityCheck(plan, tenant, tenant.GetJob().GetTarget())
	return &cellshiftv1.CheckCapacityResponse{Problems: plan.GetProblems()}, nil
}

// guardCapacities fails the moves that are filling a cell beyond stopCapacityFraction of its capacity, until ctx ends. The coordinator runs it.
func (c *controller) guardCapacities(ctx context.Context) {
	for authority.Sleep(ctx, capacityCheckInterval) {
		for _, tenant := range c.fleet.Tenants.ListTenantsWithJob() {
			job := tenant.GetJob()
			capacity, usedBytes := c.getCapacity(job.GetTarget())
			usedBytes += job.GetTargetPeakWalBytes()
			if !isNearCapacity(capacity, usedBytes) || !tenant.IsLoadingTarget() {
				continue
			}
			// A move that has been ready verifies again after each restart, and stops its own rounds.
			if job.GetPhase() == cellshiftv1.Phase_PHASE_VERIFYING && c.scheduler.NewStatusView().GetMove(tenant, false).GetProgress().GetVerification() != nil {
				continue
			}
			cause := fmt.Sprintf("cell %s is about to be full: its database and WAL take %s of its capacity of %s; %s",
				job.GetTarget(), textformat.FormatBytes(usedBytes), textformat.FormatBytes(capacity), capacityRemedy)
			if _, err := c.store.UpdateTenant(ctx, tenant.Key, func(current authority.Tenant) error {
				current.FailLoad(job.GetId(), cause)
				return nil
			}); err != nil {
				slog.Warn("a move into a full cell was not stopped", "tenant", tenant.Key, "error", err)
			}
		}
	}
}
