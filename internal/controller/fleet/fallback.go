package fleet

import (
	"context"
	"errors"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

// HasFailedActivation reports whether an attempt is committed and its recovery has failed.
func HasFailedActivation(tenant authority.Tenant) bool {
	return tenant.GetCutover().GetDecision() == authorityv1.Decision_DECISION_COMMIT && tenant.GetJob().GetFailure() != ""
}

// isImportLost reports whether Activate has failed because the target's primary lacks the final round.
func isImportLost(activationError error) bool {
	return errors.Is(activationError, fence.ErrNotDrained) || errors.Is(activationError, fence.ErrNotRegistered) || fence.IsSuperseded(activationError)
}

// ReturnToSource makes the source the owner again, at a new epoch, after a commit that the target
// can never activate: a standby that had missed the final round was promoted there. The source's
// copy is complete, because no job runs before the attempt is completed. It is an operator's decision,
// because the target's deposed primary may hold later writes. It does nothing if the target can be activated.
func (r *Recovery) ReturnToSource(ctx context.Context, stalled authority.Tenant) error {
	job, cutover := stalled.GetJob(), stalled.GetCutover()
	tenant, err := r.store.UpdateTenant(ctx, stalled.Key, func(tenant authority.Tenant) error {
		if tenant.GetCutover().GetAttempt() != cutover.GetAttempt() {
			return authority.NewError(authority.ErrInvalidState, "the cutover of tenant %q has just been completed: see `cellshift move status`", tenant.Key)
		}
		tenant.Generation++
		return nil
	})
	if err != nil {
		return err
	}
	lease := fence.Lease{Tenant: tenant.Key, Epoch: domain.Epoch(job.GetEpoch()), Generation: domain.Generation(tenant.GetGeneration())}
	attempt, isLost := domain.Attempt(cutover.GetAttempt()), false
	if err := r.cells.useCell(ctx, job.GetTarget(), func(target session) error {
		err := fence.Activate(ctx, target.Conn, lease.Tenant, lease.Epoch, attempt, cutover.GetReverse())
		isLost = isImportLost(err) || errors.Is(err, fence.ErrAttemptAborted)
		if !isLost {
			return err
		}
		return endImport(ctx, target, lease)
	}); err != nil || !isLost {
		return err
	}
	tenant, err = r.store.UpdateTenant(ctx, tenant.Key, func(tenant authority.Tenant) error {
		if tenant.GetCutover().GetAttempt() == cutover.GetAttempt() {
			tenant.RollBackCutover(cutover.GetAttempt())
			tenant.DropJob("cell " + job.GetTarget() + " lost the final round in a failover, so the tenant was returned to cell " + job.GetSource())
			tenant.RetainedCells = authority.SetMembership(tenant.RetainedCells, job.GetTarget(), true)
			tenant.ReleaseCopy(job.GetTarget()) // The target can hold a part of a round.
		}
		return nil
	})
	if err != nil || tenant.GetRolledBackAttempt() != cutover.GetAttempt() {
		return err
	}
	// After a crash here, the reconciliation reinstates the source.
	return r.cells.useCell(ctx, job.GetSource(), func(source session) error {
		return fence.Reinstate(ctx, source.Conn, lease.Tenant, lease.Epoch, attempt)
	})
}
