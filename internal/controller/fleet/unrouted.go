package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
)

// finishUnroutedCutovers ends, as Restore does, the attempts of a lost authority between the cell of s and a ready cell.
func (r *Reconciler) finishUnroutedCutovers(ctx context.Context, s session) error {
	state := &restoration{backup: &authorityv1.Backup{Cells: map[string]*authorityv1.Cell{}}, evidence: map[domain.TenantKey]*evidence{}}
	for name, entry := range r.store.Cells.List() {
		state.backup.Cells[name] = entry.Value
	}
	rows, err := fence.ListStatuses(ctx, s, fence.StateSealed, fence.StateImporting)
	if err != nil {
		return err
	}
	for _, row := range rows {
		if r.store.GetTenant(row.Tenant).GetCell() == "" {
			state.addRow(s.name, row)
		}
	}
	if len(state.evidence) == 0 {
		return nil
	}
	var mutex sync.Mutex
	// An attempt needs the rows of its own two cells only. The operator repeats `cell add` for one that is unreachable.
	if err := r.cells.useReadyCells(ctx, func(other session) error {
		rows, err := fence.ListStatuses(ctx, other)
		mutex.Lock()
		defer mutex.Unlock()
		for _, row := range rows {
			if state.evidence[row.Tenant] != nil {
				state.addRow(other.name, row)
			}
		}
		return err
	}); err != nil && !errors.Is(err, ErrUnreachable) {
		return err
	}
	for key, known := range state.evidence {
		if err := r.finishUnroutedCutover(ctx, state, key, known); err != nil {
			return fmt.Errorf("finish the cutover of tenant %q: %w", key, err)
		}
	}
	return nil
}

func (r *Reconciler) finishUnroutedCutover(ctx context.Context, state *restoration, key domain.TenantKey, known *evidence) error {
	stored, err := r.store.ReadTenant(ctx, key)
	if err != nil || stored.GetCell() != "" {
		return err
	}
	finished := stored.Clone()
	finished.RaiseCounters(known.generation, known.attempt)
	known.epoch = max(known.epoch, finished.Epoch)
	if err := state.finishCutover(ctx, finished, known); err != nil || finished.Cell == "" {
		return err
	}
	// After a crash here, the reconciliation adopts the owner's row.
	_, err = r.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
		tenant.Adopt(finished.Cell, finished.Epoch, finished.CommittedAttempt)
		tenant.RaiseCounters(finished.Generation, finished.Attempt)
		return nil
	})
	return err
}
