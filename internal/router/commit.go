package router

import (
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// needsCommitGuard reports whether info commits a transaction that can have taken locks in an earlier round.
func (g readGuard) needsCommitGuard(info *sqlscan.Statement) bool {
	t := &g.transaction
	return info.Kind == sqlscan.KindCommit && t.tenant != nil && t.isExplicit && t.isStarted && !t.isFailed && g.standby == nil
}

func (g readGuard) sendCommitGuard() {
	g.sendGuardStatement(guardForm{kind: g.findAdmission().Kind, isCommit: true}, 0, originCommitGuard)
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
