package router

import (
	"fmt"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

const (
	// lockingReadSQL makes a freeze wait for the transaction, for a short time, although it has not written. It yields no row.
	lockingReadSQL = "SELECT cellshift.admit_locking_read(%[1]s)"
	// lockingReadClassSQL is the first key of that function's advisory lock.
	lockingReadClassSQL = "'1129533516'::pg_catalog.oid"
)

var lockingReadGuard = newGuardStatement(lockingReadSQL)

// isLockingReadOfMovingTenant reports whether info can take row locks that a later request of its transaction relies on.
func (s *session) isLockingReadOfMovingTenant(info *sqlscan.Statement) bool {
	t := &s.transaction
	return info.Kind == sqlscan.KindSelect && info.Flags.Has(sqlscan.FlagNeedsPrimary) && t.isExplicit && !t.isReadOnly && !t.isFailed &&
		t.tenant != nil && t.tenant.GetRoute().NextCell != ""
}

// sendLockingReadGuard must follow the transaction's guard.
func (s *session) sendLockingReadGuard() {
	s.sendGuardStatement(lockingReadGuard, pool.Admission{}, originGuard)
}

// formatLockingReadGuard returns the same statement for a script.
func (s *session) formatLockingReadGuard() string {
	return fmt.Sprintf(lockingReadSQL, pool.EncodeText(string(s.transaction.tenant.Key))) + ";"
}
