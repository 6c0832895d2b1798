package fleet

import (
	"context"
	"fmt"
	"log/slog"

	authorityv1 "github.com/cellshift/cellshift/api/cellshift/authority/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// replaceFirstCell makes the oldest remaining cell the default sign-up cell, unless one of the remaining cells is that already. Only the removal of the
// first cell calls it: during a recovery without a backup, the first cell can be open and not yet registered.
func (r *Registrar) replaceFirstCell(ctx context.Context) error {
	successor := r.getFirstCellName()
	if _, err := r.cells.GetReadyCell(successor); err != nil {
		return nil //nolint:nilerr // The next cell that is added becomes the first.
	}
	if exists, err := r.hasOtherFirstCell(ctx, ""); err != nil || exists {
		return err
	}
	return r.cells.useCell(ctx, successor, func(s session) error {
		if err := fence.SetFirstCell(ctx, s.Conn, true); err != nil {
			return err
		}
		schema, err := r.installer.getSchema(ctx, s)
		if err == nil {
			err = r.reconcileSignUps(ctx, s, schema)
		}
		if err != nil {
			slog.Warn("the new first cell does not accept chosen tenant keys yet; its monitor repeats that", "cell", successor, "error", err)
		}
		return nil
	})
}

// handOverSignUps precedes the uninstallation of a cell that is being removed. An unreachable cell keeps its role, since it can still accept keys.
// A failure stops the removal only if it would end the sign-ups with chosen keys, and isForced is false.
func (r *Registrar) handOverSignUps(ctx context.Context, removed session, isForced bool) error {
	// A repeated removal finds no policy.
	if policy, exists, _ := fence.ReadSignUpPolicy(ctx, removed); !exists || !policy.IsFirstCell {
		return ctx.Err()
	}
	err := r.replaceFirstCell(ctx)
	if err == nil {
		return nil
	}
	if config, configError := r.installer.readTenancy(ctx); configError == nil && (isForced || len(config.GetSignUpCells()) > 0) {
		slog.Warn("no cell has become the default sign-up cell: name one under sign_up_cells in the tenancy file", "error", err)
		return nil
	}
	return fmt.Errorf("make another cell the sign-up cell: %w", err)
}

// hasOtherFirstCell reports whether a ready cell other than exceptName is the first one.
func (r *Registrar) hasOtherFirstCell(ctx context.Context, exceptName string) (bool, error) {
	for name := range r.cells.listDSNs() {
		if string(name) == exceptName {
			continue
		}
		var policy fence.SignUpPolicy
		if err := r.cells.useCell(ctx, string(name), func(s session) (err error) {
			policy, _, err = fence.ReadSignUpPolicy(ctx, s)
			return err
		}); err != nil || policy.IsFirstCell {
			return policy.IsFirstCell, err
		}
	}
	return false, nil
}

// demoteFormerFirstCell takes the role from a cell that is added again after its hand-over, as after an interrupted removal or from a backup.
func (r *Registrar) demoteFormerFirstCell(ctx context.Context, s session, schema *tenancy.Schema) error {
	policy, _, err := fence.ReadSignUpPolicy(ctx, s)
	if err != nil || !policy.IsFirstCell || r.store.Cells.Get(s.name).GetState() != authorityv1.CellState_CELL_STATE_ADDING {
		return err
	}
	isReplaced, err := r.hasOtherFirstCell(ctx, s.name)
	if isReplaced {
		return fence.SetFirstCell(ctx, s.Conn, false)
	}
	if len(schema.SignUpCells) > 0 {
		return ctx.Err() // The mark has no effect, so an unreachable cell does not prevent the addition.
	}
	return err
}
