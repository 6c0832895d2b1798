package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
)

// finishUnroutedCutovers ends, as Restore does, the attempts of a lost authority between the cell of s and a ready cell.
func (f *Fleet) finishUnroutedCutovers(ctx context.Context, s session) error {
	r := &restoration{backup: &authorityv1.Backup{Cells: map[string]*authorityv1.Cell{}}, evidence: map[domain.TenantKey]*evidence{}}
	for name, entry := range f.store.Cells.List() {
		r.backup.Cells[name] = entry.Value
	}
	rows, err := fence.ListStatuses(ctx, s, fence.StateSealed, fence.StateImporting)
	if err != nil {
		return err
	}
	for _, row := range rows {
		if f.store.GetTenant(row.Tenant).GetCell() == "" {
			r.addRow(s.name, row)
		}
	}
	if len(r.evidence) == 0 {
		return nil
	}
	var mutex sync.Mutex
	// An attempt needs the rows of its own two cells only. The operator repeats `cell add` for one that is unreachable.
	if err := f.useReadyCells(ctx, func(other session) error {
		rows, err := fence.ListStatuses(ctx, other)
		mutex.Lock()
		defer mutex.Unlock()
		for _, row := range rows {
			if r.evidence[row.Tenant] != nil {
				r.addRow(other.name, row)
			}
		}
		return err
	}); err != nil && !errors.Is(err, ErrUnreachable) {
		return err
	}
	for key, known := range r.evidence {
		if err := f.finishUnroutedCutover(ctx, r, key, known); err != nil {
			return fmt.Errorf("finish the cutover of tenant %q: %w", key, err)
		}
	}
	return nil
}

func (f *Fleet) finishUnroutedCutover(ctx context.Context, r *restoration, key domain.TenantKey, known *evidence) error {
	stored, err := f.store.ReadTenant(ctx, key)
	if err != nil || stored.GetCell() != "" {
		return err
	}
	finished := stored.Clone()
	finished.RaiseCounters(known.generation, known.attempt)
	known.epoch = max(known.epoch, finished.Epoch)
	if err := r.finishCutover(ctx, finished, known); err != nil || finished.Cell == "" {
		return err
	}
	// After a crash here, the reconciliation adopts the owner's row.
	_, err = f.store.UpdateTenant(ctx, key, func(tenant authority.Tenant) error {
		tenant.Adopt(finished.Cell, finished.Epoch, finished.CommittedAttempt)
		tenant.RaiseCounters(finished.Generation, finished.Attempt)
		return nil
	})
	return err
}
