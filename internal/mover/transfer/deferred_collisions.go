package transfer

import (
	"context"
	"sync/atomic"
)

// collisionDeferral lets reverse replication omit the created rows whose unique values the old cell has. The copy audit needs that job, and only a revert needs those rows.
type collisionDeferral struct{ isEnabled, hasOmittedRows atomic.Bool }

// tryDefer reports whether the caller may omit colliding rows, and records that it does.
func (deferral *collisionDeferral) tryDefer() bool {
	deferral.hasOmittedRows.Store(true)
	return deferral.isEnabled.Load()
}

// DeferCreatedRowCollisions makes CopyCreatedRows omit colliding rows until RequireCreatedRows.
func (applier *Applier) DeferCreatedRowCollisions() {
	applier.createdRowCollisions.isEnabled.Store(true)
}

// RequireCreatedRows ends the deferral, and copies the omitted rows or fails.
func (applier *Applier) RequireCreatedRows(ctx context.Context) error {
	deferral := &applier.createdRowCollisions
	deferral.isEnabled.Store(false)
	if !deferral.hasOmittedRows.Load() {
		return nil
	}
	err := applier.RefreshAllSharedRows(ctx)
	deferral.hasOmittedRows.Store(err != nil)
	return err
}
