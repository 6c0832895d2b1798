package router

import (
	"slices"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// replayProbeStatement returns a row if the transaction has no effect that its results could hide: it holds no advisory lock, and has
// written no row. A row lock also assigns a transaction ID, but takes only ROW SHARE. The statement reads the server's whole lock table.
var replayProbeStatement = pool.NewInternalStatement(`SELECT WHERE NOT EXISTS (
	SELECT FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
		AND (locktype OPERATOR(pg_catalog.=) 'advisory' AND classid OPERATOR(pg_catalog.<>) ` + lockingReadClassSQL + `
			OR locktype OPERATOR(pg_catalog.=) 'relation' AND mode OPERATOR(pg_catalog.<>) ALL ('{AccessShareLock, RowShareLock, SIReadLock}')
				AND pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL))`)

// replayRisks are the effects that a transaction's statements can have, judged by their text.
type replayRisks struct {
	mayHoldAdvisoryLock, mayHaveWritten bool
}

// recordReplayRisks adds those of a statement to the history.
func (g readGuard) recordReplayRisks(info *sqlscan.Statement, sql string) {
	if g.history == nil || !info.Kind.AccessesData() {
		return
	}
	risks := &g.history.risks
	risks.mayHoldAdvisoryLock = risks.mayHoldAdvisoryLock || info.Flags.Has(sqlscan.FlagTakesAdvisoryLock)
	risks.mayHaveWritten = risks.mayHaveWritten || info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagWrites) ||
		slices.ContainsFunc(sqlscan.ListCalledFunctions(sql, g.settings.parameters.HasBackslashEscapes), g.group.Catalog.HasFunction)
}

// sendReplayProbe precedes the guard of a transaction that has a history, because a refusal releases the locks. info is the next statement, or nil for several.
// A move can last for days, so the lock table is read only during a cutover attempt, or if an earlier statement can have taken an advisory lock.
func (g readGuard) sendReplayProbe(info *sqlscan.Statement) {
	h := g.history
	if h == nil || h.isReplaying || !g.transaction.isStarted || g.route == nil {
		return
	}
	if route := g.transaction.tenant.GetRoute(); route.IsBuffering() || route.Epoch != g.route.Epoch {
		g.sendInternal(replayProbeStatement, noArguments, originReplayProbe)
		return
	}
	// A freeze can precede the route update for its attempt, and refuses only a transaction's first write.
	mayWaitForFreeze := !h.hasProbedWrite && (info == nil || info.Kind != sqlscan.KindSelect || !g.request.hasOneStatement)
	h.hasProbedWrite = h.hasProbedWrite || mayWaitForFreeze && info != nil && info.Kind == sqlscan.KindOther
	mayHoldAdvisoryLock := h.earlierRisks.mayHoldAdvisoryLock || g.group.Catalog.MayTakeAdvisoryLocks()
	g.round.isRepeatable = !mayHoldAdvisoryLock && !h.earlierRisks.mayHaveWritten
	if mayHoldAdvisoryLock && mayWaitForFreeze {
		g.sendInternal(replayProbeStatement, noArguments, originReplayProbe)
	}
}
