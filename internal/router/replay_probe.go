package router

import "github.com/cellshift/cellshift/internal/router/pool"

// replayProbeStatement returns a row if the transaction has written and locked nothing. A write or a row lock assigns a transaction ID.
// The accepted modes are those of a statement that has matched no row. The statement reads the server's whole lock table.
var replayProbeStatement = pool.NewInternalStatement(`SELECT WHERE pg_catalog.pg_current_xact_id_if_assigned() IS NULL AND NOT EXISTS (
	SELECT FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
		AND (locktype OPERATOR(pg_catalog.=) 'advisory' AND classid OPERATOR(pg_catalog.<>) ` + lockingReadClassSQL + `
			OR locktype OPERATOR(pg_catalog.=) 'relation' AND mode OPERATOR(pg_catalog.<>) ALL ('{AccessShareLock, RowShareLock, RowExclusiveLock, SIReadLock}')))`)

// needsReplayProbe reports whether the probe must precede the next guard, whose refusal releases the locks.
// The probe takes the transaction's snapshot, so it must not run earlier than that.
func (g readGuard) needsReplayProbe() bool {
	h := g.history
	return h != nil && !h.isReplaying && h.hasStarted && g.route != nil
}

func (g readGuard) sendReplayProbe() {
	if g.needsReplayProbe() {
		g.sendInternal(replayProbeStatement, noArguments, originReplayProbe)
	}
}
