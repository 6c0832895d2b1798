package router

import (
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// findCommitGuard returns the template of the guard that must precede info, or "" unless that ends a transaction with effects that no trigger
// has checked. isGuarded means that the transaction has had a guard in this round.
func (g readGuard) findCommitGuard(info *sqlscan.Statement, isGuarded bool) string {
	switch t := &g.transaction; {
	case info.Kind != sqlscan.KindCommit || t.tenant == nil || t.isFailed() || g.standby != nil:
		return ""
	case info.Flags.Has(sqlscan.FlagPreparesTransaction):
		if !t.isExplicit() && !t.hasSnapshot() {
			// The guard would begin a transaction block, without which the server prepares nothing.
			return ""
		}
		// Only this cell can end the prepared transaction, so a cutover must wait for it.
		return writerGuardSQL
	case t.effects.Has(sqlscan.FlagNotifies) && (t.hasSnapshot() || t.isExplicit() && t.isStarted()):
		// The commit sends the notifications, and a cutover can have followed any earlier guard.
		return notificationGuardSQL
	case isGuarded || !t.isExplicit() || !t.isStarted() || g.canOmitGuard():
		return ""
	default:
		return commitGuardSQL
	}
}

// needsImplicitCommitGuard reports whether notificationGuardSQL must precede the end of a Query or a Sync, which commits the transaction.
func (g readGuard) needsImplicitCommitGuard() bool {
	t := &g.transaction
	return t.effects.Has(sqlscan.FlagNotifies) && t.tenant != nil && t.hasSnapshot() && !t.isExplicit() && !t.isSkipping && !t.isStandalone && g.standby == nil
}

// sendCommitGuard queues the guard of findCommitGuard, if there is one.
func (g readGuard) sendCommitGuard(info *sqlscan.Statement) {
	if info.Kind == sqlscan.KindCommit {
		g.sendDeferredRestrictionCheck()
	}
	switch template := g.findCommitGuard(info, g.requestAttempt.isGuarded); template {
	case "":
	case commitGuardSQL:
		g.sendGuardStatement(guardForm{kind: g.findCachedOwnership().Kind, isCommit: true}, 0, originCommitGuard)
	default:
		g.sendGuardStatement(guardForm{sql: template}, 0, originCommitGuard)
	}
}

// endFailedCommit rolls back a transaction whose commit guard has failed, since a COMMIT that fails ends its transaction.
func (k *stateKeeper) endFailedCommit() error {
	if !k.transaction.isCommitFailed || k.backend.Status == wire.StatusIdle {
		return nil
	}
	if err := k.rollBack(); err != nil {
		k.discardBackend()
		return newLostBackendError(err, false)
	}
	k.transaction.recordStatus(k.backend.Status)
	return nil
}
