package router

import (
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	// hasNoEffectSQL is true if the transaction has written and locked nothing. A write or a row lock assigns a transaction ID.
	// The accepted modes are those of a statement that has matched no row. It reads the server's whole lock table.
	hasNoEffectSQL = `pg_catalog.pg_current_xact_id_if_assigned() IS NULL AND NOT EXISTS (
	SELECT FROM pg_catalog.pg_lock_status() WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()
		AND (locktype OPERATOR(pg_catalog.=) 'advisory' AND classid OPERATOR(pg_catalog.<>) ALL (ARRAY[` + pool.RouterLockClassSQL + ", " + pool.AdmissionLockClassSQL + `])
			OR locktype OPERATOR(pg_catalog.=) 'relation' AND mode OPERATOR(pg_catalog.<>) ALL ('{AccessShareLock, RowShareLock, RowExclusiveLock, SIReadLock}')))`

	// The planner reduces these probes to false while the transaction's admission holds. The announcement of a cutover ends it,
	// and precedes every refusal that a replay can follow. The domain makes the backend process invalidations.
	conditionalProbeSQL       = "SELECT WHERE NOT @is_current AND $1::cellshift.checked_generation IS NOT NULL AND " + hasNoEffectSQL
	inlineConditionalProbeSQL = "SELECT WHERE NOT @is_current AND " + hasNoEffectSQL
	// acceptInvalidationsSQL precedes inlineConditionalProbeSQL, since the domain checks a constant only after the planning of its statement.
	acceptInvalidationsSQL = "SELECT WHERE 0::cellshift.checked_generation IS NULL;"
)

var (
	// replayProbeStatement returns a row if a replay may repeat the transaction.
	replayProbeStatement      = pool.NewInternalStatement("SELECT WHERE " + hasNoEffectSQL)
	conditionalProbeArguments = wire.AppendBinaryArguments(nil, make([]byte, 8))
)

// needsReplayProbe reports whether the probe must precede the next guard, whose refusal releases the locks.
// The probe takes the transaction's snapshot, so it must not run earlier than that.
func (g readGuard) needsReplayProbe() bool {
	h := g.history
	return h != nil && !h.isReplaying && h.hasStarted && g.route != nil
}

func (g readGuard) sendReplayProbe() {
	if !g.needsReplayProbe() {
		return
	}
	if form := (guardForm{kind: g.findCachedOwnership().Kind, sql: conditionalProbeSQL}); form.testsGeneration() {
		g.sendInternal(g.prepareGuard(form), conditionalProbeArguments, originReplayProbe)
	} else {
		g.sendInternal(replayProbeStatement, noArguments, originReplayProbe)
	}
}

// insertReplayProbe is sendReplayProbe for the statement of edited that starts at offset.
func (g readGuard) insertReplayProbe(edited *script, offset int) {
	probe, cachedOwnership := replayProbeStatement, g.findCachedOwnership()
	if form := (guardForm{kind: cachedOwnership.Kind, sql: inlineConditionalProbeSQL}); form.testsGeneration() {
		probe = form.getStatement(cachedOwnership.Generation)
		edited.insertStatement(offset, acceptInvalidationsSQL, originRouter)
	}
	edited.insertStatement(offset, probe.SQL+";", originReplayProbe)
}
