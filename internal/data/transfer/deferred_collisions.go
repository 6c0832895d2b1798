package transfer

import "sync/atomic"

// collisionDeferral lets reverse replication omit the immutable rows whose unique values the old cell has. The copy audit needs that job, and only a revert needs those rows.
type collisionDeferral struct{ isEnabled, hasOmittedRows atomic.Bool }

// tryDefer reports whether the caller may omit colliding rows, and records that it does.
func (deferral *collisionDeferral) tryDefer() bool {
	deferral.hasOmittedRows.Store(true)
	return deferral.isEnabled.Load()
}

// DeferImmutableCollisions makes CopyImmutableRows omit colliding rows until RequireImmutableRows.
func (applier *Applier) DeferImmutableCollisions() {
	applier.immutableCollisions.isEnabled.Store(true)
}

// AssumeOmittedRows accounts for the rows that an earlier run can have omitted.
func (applier *Applier) AssumeOmittedRows() { applier.immutableCollisions.hasOmittedRows.Store(true) }

// RequireImmutableRows ends the deferral, and calls copyAllRows if a row has been omitted.
func (applier *Applier) RequireImmutableRows(copyAllRows func() error) error {
	deferral := &applier.immutableCollisions
	deferral.isEnabled.Store(false)
	if !deferral.hasOmittedRows.Load() {
		return nil
	}
	err := copyAllRows()
	deferral.hasOmittedRows.Store(err != nil)
	return err
}
