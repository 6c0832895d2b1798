package pool

import (
	"fmt"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
)

// procedureLockBitsSQL is the upper half of the key of the advisory lock that covers a routed procedure.
const procedureLockBitsSQL = "pg_catalog.int8shl(" + RouterLockClassSQL + "::pg_catalog.int8, 32)"

// ProcedureLockKeySQL is the key of that lock for the tenant @key.
const ProcedureLockKeySQL = procedureLockBitsSQL + " OPERATOR(pg_catalog.|) pg_catalog.hashtext(@key)::pg_catalog.oid::pg_catalog.int8"

// ReleaseProcedureLockSQL releases that lock of any tenant if the session has it, and yields one row with released_count. It reads the lock table.
const ReleaseProcedureLockSQL = `SELECT pg_catalog.count(pg_catalog.pg_advisory_unlock_shared(` + procedureLockBitsSQL + ` OPERATOR(pg_catalog.|) objid::pg_catalog.int8)) AS released_count
	FROM pg_catalog.pg_lock_status() WHERE locktype OPERATOR(pg_catalog.=) 'advisory' AND pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
		AND classid OPERATOR(pg_catalog.=) ` + RouterLockClassSQL + ` AND objsubid OPERATOR(pg_catalog.=) 1`

// RecordProcedureLock precedes a statement that can take the lock.
func (s *sessionState) RecordProcedureLock(tenant domain.TenantKey) {
	if s.procedureReleaseSQL == "" {
		s.procedureReleaseSQL = "SELECT pg_catalog.pg_advisory_unlock_shared(" + strings.Replace(ProcedureLockKeySQL, "@key", EncodeText(string(tenant)), 1) + ")"
	} else {
		// An error in the pipeline decides which of the statements has taken the lock.
		s.procedureReleaseSQL = ReleaseProcedureLockSQL
	}
}

// MayHaveProcedureLock is true from RecordProcedureLock until ReleaseProcedureLock.
func (s *sessionState) MayHaveProcedureLock() bool { return s.procedureReleaseSQL != "" }

// ReleaseProcedureLock ends a mover's wait for an idle backend. A procedure without a tenant can have a role instead of the lock.
func (s *sessionState) ReleaseProcedureLock() error {
	if !s.MayHaveProcedureLock() {
		return s.releaseRestriction()
	}
	if _, err := s.Query("SET LOCAL statement_timeout = 0; " + s.procedureReleaseSQL); err != nil {
		return fmt.Errorf("release the lock of a procedure: %w", err)
	}
	s.procedureReleaseSQL = ""
	return nil
}
