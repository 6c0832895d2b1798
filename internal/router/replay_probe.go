package router

import (
	"slices"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

const isUnwrittenReadCommittedSQL = `pg_catalog.current_setting('transaction_isolation') OPERATOR(pg_catalog.=) 'read committed'
	AND pg_catalog.pg_current_xact_id_if_assigned() IS NULL`

// A probe must precede the refused statement, because a refusal releases the locks.
var (
	// lockProbeStatement returns a row if the transaction holds no advisory lock, whose loss no result would show,
	// and a second if none of its later statements depends on what it has read. It reads the server's whole lock table.
	lockProbeStatement = pool.NewInternalStatement(`SELECT pg_catalog.generate_series(1, CASE
			WHEN pg_catalog.bool_or(locktype OPERATOR(pg_catalog.=) 'advisory' AND classid OPERATOR(pg_catalog.<>) ` + lockingReadClassSQL + `) THEN 0
			WHEN pg_catalog.bool_or(relation IS NOT NULL AND mode OPERATOR(pg_catalog.<>) 'AccessShareLock') THEN 1
			WHEN ` + isUnwrittenReadCommittedSQL + `
				AND NOT EXISTS (SELECT FROM pg_catalog.pg_cursor() WHERE name OPERATOR(pg_catalog.<>) ALL ('{"",` + internalPortal + `}')) THEN 2
			ELSE 1 END)
		FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()`)
	// readProbeStatement returns a row if no later statement of a transaction without lockRisks depends on what it has read.
	readProbeStatement = pool.NewInternalStatement("SELECT WHERE " + isUnwrittenReadCommittedSQL)
)

// lockRisks are what a transaction's statements can have taken, judged by their text.
type lockRisks struct {
	hasAdvisoryLock bool
	// hasOtherLock covers cursors, and every lock that a plain read does not take.
	hasOtherLock bool
}

// recordLockRisks adds those of a statement to the history.
func (s *session) recordLockRisks(info *sqlscan.Statement, sql string) {
	if s.history == nil || !info.Kind.AccessesData() && info.Kind != sqlscan.KindLock {
		return
	}
	risks := &s.history.locks
	// A FunctionCall message has no text.
	risks.hasAdvisoryLock = risks.hasAdvisoryLock || info.Flags.Has(sqlscan.FlagTakesAdvisoryLock) || info.Kind == sqlscan.KindStandalone
	risks.hasOtherLock = risks.hasOtherLock || info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagNeedsPrimary) || len(s.portals.named) > 0 ||
		slices.ContainsFunc(sqlscan.ListCalledFunctions(sql, s.parameters.HasBackslashEscapes), s.group.Catalog.HasFunction)
}

// sendLockProbe precedes the guard of a transaction that has a history. info is the next statement, or nil for several.
// A move can last for days, so the lock table is read only during a cutover attempt, or if an earlier statement can have taken an advisory lock.
func (s *session) sendLockProbe(info *sqlscan.Statement) {
	h := s.history
	if h == nil || h.isReplaying || !s.transaction.isStarted || s.route == nil {
		return
	}
	if route := s.transaction.tenant.GetRoute(); route.IsBuffering() || route.Epoch != s.route.Epoch {
		s.sendInternal(lockProbeStatement, noArguments, originLockProbe)
		return
	}
	// A freeze can precede the route update for its attempt, and refuses only a transaction's first write.
	mayWaitForFreeze := !h.hasProbedWrite && (info == nil || info.Kind != sqlscan.KindSelect || !s.request.hasOneStatement)
	h.hasProbedWrite = h.hasProbedWrite || mayWaitForFreeze && info != nil && info.Kind == sqlscan.KindOther
	s.round.hasNoAdvisoryLock = !h.earlierLocks.hasAdvisoryLock && !s.group.Catalog.MayTakeAdvisoryLocks()
	switch {
	case !s.round.hasNoAdvisoryLock && mayWaitForFreeze:
		s.sendInternal(lockProbeStatement, noArguments, originLockProbe)
	case s.round.hasNoAdvisoryLock && !h.earlierLocks.hasOtherLock && (mayWaitForFreeze || info != nil && info.Flags.Has(sqlscan.FlagNeedsPrimary)):
		s.sendInternal(readProbeStatement, noArguments, originReadProbe)
	}
}
