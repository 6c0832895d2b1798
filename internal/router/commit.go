package router

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// commitGuardFormat takes the tenant key. A freeze waits only for writers, so the locks of another transaction
// stop excluding anyone at the flip, and it must not report success. One that has only read may still commit.
const commitGuardFormat = `SELECT cellshift.check_owner(%[1]s) WHERE CASE
	WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL THEN true
	WHEN cellshift.is_owned(%[1]s) THEN false
	ELSE ` + holdsLocksSQL + ` END`

// holdsLocksSQL is true if the session has a table or advisory lock that a plain read does not take.
const holdsLocksSQL = `EXISTS (SELECT FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
		AND (locktype OPERATOR(pg_catalog.=) 'advisory' OR relation IS NOT NULL AND mode OPERATOR(pg_catalog.<>) 'AccessShareLock'))`

var commitGuardStatement = pool.NewInternalStatement(fmt.Sprintf(commitGuardFormat, encodedKeySQL))

// needsCommitGuard reports whether info commits a transaction that can have taken locks in an earlier round.
func (s *session) needsCommitGuard(info *sqlscan.Statement) bool {
	t := &s.transaction
	return info.Kind == sqlscan.KindCommit && t.tenant != nil && t.isExplicit && t.isStarted && !t.isFailed && s.standby == nil
}

func (s *session) sendCommitGuard() {
	s.guardArguments = wire.AppendBinaryArguments(s.guardArguments[:0], []byte(s.transaction.tenant.Key))
	s.sendInternal(commitGuardStatement, s.guardArguments, originCommitGuard)
}

func (s *session) formatCommitGuard() string {
	return fmt.Sprintf(commitGuardFormat, pool.EncodeText(string(s.transaction.tenant.Key))) + ";"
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
