package fleet

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/cellshift/cellshift/internal/cell/fence"
)

// replaceFirstCell makes the oldest remaining cell the default sign-up cell, unless one of the remaining cells is that already. Only the removal of a
// cell that is or may be the first one calls it: during a recovery without a backup, the first cell can be open and not yet registered.
func (r *Registrar) replaceFirstCell(ctx context.Context) error {
	successor := r.getFirstCellName()
	if _, err := r.cells.GetReadyCell(successor); err != nil {
		return nil //nolint:nilerr // The next cell that is added becomes the first.
	}
	for name := range r.cells.listDSNs() {
		var policy fence.SignUpPolicy
		if err := r.cells.useCell(ctx, string(name), func(s session) (err error) {
			policy, _, err = fence.ReadSignUpPolicy(ctx, s)
			return err
		}); err != nil || policy.IsFirstCell {
			return err
		}
	}
	return r.cells.useCell(ctx, successor, func(s session) error {
		if err := fence.MarkFirstCell(ctx, s.Conn); err != nil {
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

// handOverSignUps precedes the uninstallation of a cell that is being removed. removed is nil if that cell is unreachable.
// A failure stops the removal only if it would end the sign-ups with chosen keys, and isForced is false.
func (r *Registrar) handOverSignUps(ctx context.Context, removed *session, isForced bool) error {
	if removed != nil {
		// A repeated removal finds no policy.
		if policy, exists, _ := fence.ReadSignUpPolicy(ctx, removed); !exists || !policy.IsFirstCell {
			return ctx.Err()
		}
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
