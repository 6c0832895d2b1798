package router

import (
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// needsCommitGuard reports whether info commits a transaction that can have taken locks in an earlier round.
func (s *session) needsCommitGuard(info *sqlscan.Statement) bool {
	t := &s.transaction
	return info.Kind == sqlscan.KindCommit && t.tenant != nil && t.isExplicit && t.isStarted && !t.isFailed && s.standby == nil
}

func (s *session) sendCommitGuard() {
	s.sendGuardStatement(guardForm{kind: s.findAdmission().Kind, isCommit: true}, 0, originCommitGuard)
}

// endFailedCommit rolls back a transaction whose commit guard has failed, since a COMMIT that fails ends its transaction.
func (s *session) endFailedCommit() error {
	if !s.transaction.isCommitFailed || s.backend.Status == wire.StatusIdle {
		return nil
	}
	if err := s.rollBack(); err != nil {
		s.discardBackend()
		return newLostBackendError(err, false)
	}
	s.transaction.recordStatus(s.backend.Status)
	return nil
}
