package router

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// lockingReadClassSQL is the first key of the advisory lock of cellshift.admit_locking_read.
const lockingReadClassSQL = "'1129533516'::pg_catalog.oid"

// freezeGuard makes a freeze wait for a transaction that has not written yet. It yields no row, and must follow the transaction's guard.
type freezeGuard struct {
	format    string
	statement *guardStatement
}

func newFreezeGuard(format string) *freezeGuard {
	return &freezeGuard{format: format, statement: newGuardStatement(format)}
}

var (
	lockingReadGuard = newFreezeGuard("SELECT cellshift.admit_locking_read(%[1]s)")
	copyGuard        = newFreezeGuard("SELECT cellshift.admit_copy(%[1]s)")
)

// findFreezeGuard returns nil unless the tenant is moving, and info is a COPY FROM, or can take row locks or sequence values that a later request relies on.
func (s *session) findFreezeGuard(info *sqlscan.Statement) *freezeGuard {
	t := &s.transaction
	isLockingRead := info.Kind == sqlscan.KindSelect && info.Flags.Has(sqlscan.FlagNeedsPrimary)
	switch {
	case !isLockingRead && info.Kind != sqlscan.KindCopyIn, t.isReadOnly, t.isFailed, t.tenant == nil, t.tenant.GetRoute().NextCell == "":
		return nil
	case isLockingRead:
		return lockingReadGuard
	default:
		return copyGuard
	}
}

func (s *session) sendFreezeGuard(guard *freezeGuard) {
	s.sendGuardStatement(guard.statement, pool.Admission{}, originGuard)
}

// formatFreezeGuard returns the same statement for a script.
func (s *session) formatFreezeGuard(guard *freezeGuard) string {
	return fmt.Sprintf(guard.format, pool.EncodeText(string(s.transaction.tenant.Key))) + ";"
}
