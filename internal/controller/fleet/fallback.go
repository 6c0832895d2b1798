package fleet

import (
	"context"
	"errors"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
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
// can never activate: a standby that had missed the final round was promoted there. The source's sealed
// copy is complete, because no job runs before the attempt is completed. It is an operator's decision,
// because the target's deposed primary may hold later writes. It does nothing if the target can be activated.
func (f *Fleet) ReturnToSource(ctx context.Context, stalled authority.Tenant) error {
	job, cutover := stalled.GetJob(), stalled.GetCutover()
	tenant, err := f.store.UpdateTenant(ctx, stalled.Key, func(tenant authority.Tenant) error {
		if tenant.GetCutover().GetAttempt() != cutover.GetAttempt() {
			return authority.NewError(authority.ErrInvalidState, "the cutover of tenant %q has just been completed: see `cellshift move status`", tenant.Key)
		}
		tenant.Generation++
		tenant.Attempt++
		return nil
	})
	if err != nil {
		return err
	}
	lease, attempt, isLost := getLease(tenant), domain.Attempt(tenant.GetAttempt()), false
	if err := f.useCell(ctx, job.GetTarget(), func(target session) error {
		importLease := fence.Lease{Tenant: lease.Tenant, Epoch: lease.Epoch - 1, Generation: lease.Generation}
		err := fence.Activate(ctx, target.Conn, lease.Tenant, importLease.Epoch, domain.Attempt(cutover.GetAttempt()), cutover.GetReverse())
		if isLost = isImportLost(err); !isLost {
			return err
		}
		return endImport(ctx, target, importLease)
	}); err != nil || !isLost {
		return err
	}
	if err := f.useCell(ctx, job.GetSource(), func(source session) error {
		if _, err := fence.BeginImport(ctx, source.Conn, lease); err != nil {
			return err
		}
		if err := fence.MarkDrained(ctx, source.Conn, lease, attempt, 0); err != nil {
			return err
		}
		return fence.Activate(ctx, source.Conn, lease.Tenant, lease.Epoch, attempt, false)
	}); err != nil {
		return err
	}
	// After a crash here, the reconciliation adopts the source's newer epoch.
	_, err = f.store.UpdateTenant(ctx, tenant.Key, func(tenant authority.Tenant) error {
		if tenant.Epoch == int64(lease.Epoch) {
			tenant.DropJob("cell " + job.GetTarget() + " lost the final round in a failover, so the tenant was returned to cell " + job.GetSource())
			tenant.Adopt(job.GetSource(), tenant.Epoch+1, int64(attempt))
			tenant.RetainedCells = authority.SetMembership(tenant.RetainedCells, job.GetTarget(), true)
			tenant.ReleaseCopy(job.GetTarget()) // The target can hold a part of a round.
		}
		return nil
	})
	return err
}
