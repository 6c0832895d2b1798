package fleet

import (
	"context"
	"errors"
	"sync"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/controller/authority"
)

// oldCopy is a former owner's copy of a tenant.
type oldCopy struct {
	cell string
	row  fence.Status
	// departedEpoch is the last epoch at which cell owned the tenant.
	departedEpoch int64
}

// findLatestOldCopy asks the cells for the unpurged copy that the tenant has left last. The result has no cell if there is none.
// That can be the owner's own, if it was restored. After an error it covers only the cells that have answered.
func (r *Recovery) findLatestOldCopy(ctx context.Context, tenant authority.Tenant) (latest oldCopy, err error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	var mutex sync.Mutex
	err = r.cells.useReadyCells(ctx, func(s session) error {
		row, err := fence.GetStatus(ctx, s, tenant.Key)
		if err != nil || isOwning(row) || !row.HasRetainedRows {
			return err
		}
		history, err := fence.ReadCopyHistory(ctx, s.Conn, tenant.Key)
		mutex.Lock()
		defer mutex.Unlock()
		if history.PurgedEpoch <= history.DepartedEpoch && int64(history.DepartedEpoch) > latest.departedEpoch {
			latest = oldCopy{cell: s.name, row: row, departedEpoch: int64(history.DepartedEpoch)}
		}
		return err
	})
	return latest, err
}

// RecoverPreviousOwner reads the previous owner from the cells, if the authority has adopted the route without it.
func (r *Recovery) RecoverPreviousOwner(ctx context.Context, tenant authority.Tenant) error {
	if tenant.FindArrival().GetPreviousCell() != "" || len(tenant.GetRetainedCells()) == 0 {
		return nil
	}
	latest, _ := r.findLatestOldCopy(ctx, tenant) // Only one cell can have left at the epoch before the arrival, so a silent one changes nothing.
	_, err := r.store.UpdateTenant(ctx, tenant.Key, func(tenant authority.Tenant) error {
		tenant.RecordPreviousOwner(latest.departedEpoch+1, latest.cell)
		return nil
	})
	return err
}

// selectCopyToPromote returns the previous owner's copy, or the latest one if that is unknown or incomplete. row is set only then.
func (r *Recovery) selectCopyToPromote(ctx context.Context, tenant authority.Tenant) (oldCopy, error) {
	errNoCopy := authority.NewError(authority.ErrInvalidState, "no registered cell has a complete old copy of tenant %q", tenant.Key)
	if name, err := tenant.FindRevertTarget(); err == nil {
		previous := oldCopy{cell: name, departedEpoch: tenant.FindArrival().GetEpoch() - 1}
		err := r.cells.useCell(ctx, name, func(s session) error { return checkCopyComplete(ctx, s, tenant.Key, previous.departedEpoch) })
		if !errors.Is(err, authority.ErrInvalidState) {
			return previous, err
		}
		errNoCopy = err
	}
	latest, err := r.findLatestOldCopy(ctx, tenant)
	if err == nil && latest.cell == "" {
		err = errNoCopy
	}
	return latest, err
}
