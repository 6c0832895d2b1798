package fleet

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/feature/global"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

const (
	promotionStandbyTimeout = 5 * time.Second
	lostTenantRemedy        = "recover the cell to a later time, or serve the previous owner's copy with `cellshift move revert --accept-lost-writes`"
)

// readIsLost reports whether the owner has no current rows of the tenant, and no correction can give it any. A removed owner counts.
func (r *Reconciler) readIsLost(ctx context.Context, tenant authority.Tenant) (isLost bool, err error) {
	if tenant.GetCell() == "" {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	err = r.cells.useCell(ctx, tenant.GetCell(), func(s session) error {
		row, err := fence.GetStatus(ctx, s, tenant.Key)
		step := getCorrection(s.name, row, tenant)
		isLost = step == correctionReportLoss || step == correctionSealOutdated
		if err == nil && step == correctionActivate {
			isLost, err = isArrivalIncomplete(ctx, s, tenant)
		}
		return err
	})
	if err != nil || !isLost {
		return false, err
	}
	// The row says nothing about a record that has changed before it was read.
	current, err := r.store.ReadTenant(ctx, tenant.Key)
	return current.GetEpoch() == tenant.GetEpoch() && current.GetAttempt() == tenant.GetAttempt(), err
}

// CheckNotLost fails if the owner has lost the move that brought it the tenant, so that no move can start from it. An owner that does not answer passes.
func (r *Reconciler) CheckNotLost(ctx context.Context, tenant authority.Tenant) error {
	if !tenant.HasMovedToOwner() || r.cells.IsUnreachable(tenant.GetCell()) {
		return nil
	}
	switch isLost, _ := r.readIsLost(ctx, tenant); { // The move waits for an owner that does not answer.
	case tenant.GetCell() == "":
		return authority.NewError(authority.ErrInvalidState,
			"the cell of tenant %q is not registered: add it again, or serve the previous owner's copy with `cellshift move revert --accept-lost-writes`", tenant.Key)
	case isLost:
		return authority.NewError(authority.ErrInvalidState, "cell %s has lost the move of tenant %q: %s", tenant.GetCell(), tenant.Key, lostTenantRemedy)
	}
	return nil
}

// PromoteOldCopy makes the previous owner the owner of a tenant that its owner has lost. The order is that of a cutover: the copy
// gets a drain record, the authority commits, and the copy is activated. After a crash before the commit, the reconciliation ends
// the import, and after it, the reconciliation activates the copy. commit wraps the transition of the commit.
func (r *Recovery) PromoteOldCopy(ctx context.Context, lost authority.Tenant, commit func(change func(authority.Tenant) error) (authority.Tenant, error)) (authority.Tenant, error) {
	if isLost, err := r.reconciler.readIsLost(ctx, lost); err != nil {
		return lost, errors.Join(err, authority.NewError(authority.ErrInvalidState, "if cell %s is gone for good, run `cellshift cell remove %[1]s --force` first", lost.GetCell()))
	} else if !isLost {
		return lost, authority.NewError(authority.ErrInvalidState, "cell %s has not lost tenant %q: run `cellshift move revert` without --accept-lost-writes", lost.GetCell(), lost.Key)
	}
	selected, err := r.selectCopyToPromote(ctx, lost)
	if errors.Is(err, authority.ErrInvalidState) && lost.GetCell() != "" {
		return lost, r.activateVoidedArrival(ctx, lost, err)
	} else if err != nil {
		return lost, err
	}
	// An authority that has never had the lost owner knows no epoch.
	epoch := max(lost.GetEpoch(), selected.departedEpoch+1, int64(selected.row.Epoch))
	errChanged := authority.NewError(authority.ErrTryLater, "the record of tenant %q has just changed: repeat the command", lost.Key)
	tenant := lost
	err = r.cells.useCell(ctx, selected.cell, func(s session) error {
		if err := checkCopyComplete(ctx, s, lost.Key, selected.departedEpoch); err != nil {
			return err
		}
		if err := r.checkGlobalReferences(ctx, s, lost.Key); err != nil {
			return err
		}
		leased, err := r.store.UpdateTenant(ctx, lost.Key, func(tenant authority.Tenant) error {
			if tenant.Epoch != lost.GetEpoch() || tenant.Cell != lost.GetCell() || tenant.Cutover != nil {
				return errChanged
			}
			tenant.DropJob("its owner has lost the tenant")
			tenant.Generation, tenant.Attempt = tenant.Generation+1, tenant.Attempt+1
			return nil
		})
		if err != nil {
			return err
		}
		lease := getLease(leased)
		lease.Epoch = domain.Epoch(epoch)
		if _, err := fence.BeginImport(ctx, s.Conn, lease); err != nil {
			return err
		}
		// Only now can no purge start.
		if err := checkCopyComplete(ctx, s, lost.Key, selected.departedEpoch); err != nil {
			return err
		}
		// From here on, a global deletion runs its actions on the copy.
		if err := global.RevokeExemption(ctx, s, lost.Key); err != nil {
			return err
		}
		if err := r.checkGlobalReferences(ctx, s, lost.Key); err != nil {
			return err
		}
		// No owner is left with which an action's or a migration's change of the copy could disagree.
		if _, err := fence.ClearCascadedChanges(ctx, s, lease); err != nil {
			return err
		}
		if err := fence.MarkDrained(ctx, s.Conn, lease, domain.Attempt(leased.Attempt), promotionStandbyTimeout); err != nil {
			return err
		}
		failpoint.Reach("controller/before-promotion")
		tenant, err = commit(func(tenant authority.Tenant) error {
			if tenant.Epoch != leased.Epoch || tenant.Cell != leased.Cell || tenant.Generation != leased.Generation || tenant.Job != nil {
				return errChanged
			}
			tenant.PromoteCopy(cmp.Or(lost.FindArrival().GetCell(), string(selected.row.Owner)), selected.cell, epoch, leased.Attempt)
			return nil
		})
		if err != nil {
			return err
		}
		return r.reconciler.reconcileTenant(ctx, s, tenant.Key)
	})
	return tenant, err
}

// activateVoidedArrival serves the owner's copy if that lacks only the writes which the source has accepted after a void. Otherwise it returns errNoCopy.
func (r *Recovery) activateVoidedArrival(ctx context.Context, lost authority.Tenant, errNoCopy error) error {
	return r.cells.useCell(ctx, lost.GetCell(), func(s session) error {
		row, err := fence.GetStatus(ctx, s, lost.Key)
		if err != nil || getCorrection(s.name, row, lost) != correctionActivate {
			return cmp.Or(err, errNoCopy)
		}
		if lacksSteps, err := lacksCommittedSteps(ctx, s, lost); err != nil || lacksSteps {
			return cmp.Or(err, errNoCopy)
		}
		return activateArrival(ctx, s, row, lost)
	})
}

// checkGlobalReferences fails if the cell's copy of the tenant references a global row that the cell lacks.
func (r *Recovery) checkGlobalReferences(ctx context.Context, s session, key domain.TenantKey) error {
	if r.installer.getGlobalHome() == "" {
		return nil
	}
	schema, err := r.installer.ensureInstalled(ctx, s)
	if err != nil {
		return err
	}
	return convertConflict(global.CheckReferences(ctx, s, schema, key))
}

// checkCopyComplete fails unless the cell has kept the rows that it had when the tenant left it at departedEpoch.
func checkCopyComplete(ctx context.Context, s session, key domain.TenantKey, departedEpoch int64) error {
	row, err := fence.GetStatus(ctx, s, key)
	if err != nil {
		return err
	}
	history, err := fence.ReadCopyHistory(ctx, s.Conn, key)
	if err != nil {
		return err
	}
	if !row.HasRetainedRows || int64(row.Epoch) < departedEpoch || int64(history.PurgedEpoch) > departedEpoch {
		return authority.NewError(authority.ErrInvalidState, "its copy of tenant %q is incomplete, because a purge has begun or the cell was restored", key)
	}
	return nil
}
