package router

import "github.com/cellshift/cellshift/internal/schema/sqlscan"

// delayDuringCutover keeps a transaction from starting while a cutover attempt is undecided.
// This only avoids errors: it could not be replayed if the fence refused a later statement.
func (a *attacher) delayDuringCutover() error {
	t := &a.transaction
	if t.tenant == nil || t.isStarted() || !a.requestAttempt.isReplayable() || a.wait.hasFailed() {
		return nil
	}
	if route := t.tenant.GetRoute(); route.GetDelayDuration() > 0 {
		return a.scheduleRetry(retry{reason: retryHeld, route: route, cell: route.Cell, tenant: t.tenant})
	}
	return nil
}

// delayBeforeFreeze delays a statement that will probably write, once, while an attempt is undecided.
// The mover then applies the last changes while it waits for the open transactions, instead of afterwards.
func (a *attacher) delayBeforeFreeze(info *sqlscan.Statement) error {
	if info == nil || info.Kind != sqlscan.KindOther || a.transaction.isReadOnly || a.wait.hasWaited() {
		return nil
	}
	err := a.delayDuringCutover()
	a.requestAttempt.retry.isBrief = a.requestAttempt.retry.isScheduled()
	return err
}
