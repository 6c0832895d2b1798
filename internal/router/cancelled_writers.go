package router

import (
	"cmp"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// minCancellableAge is below the age from which a mover cancels a writer, also with the lowest max-pause.
const minCancellableAge = 10 * time.Millisecond

// precedesCommit reports whether a server that has not finished current cannot have committed any of the request.
func (r responseReader) precedesCommit(current *expectation) bool {
	switch {
	case !r.pipeline.mayHaveCommitted:
		return true
	case r.requestAttempt.hasCompletedStatement || current.requestType == wire.Sync:
		return false
	case current.getOrigin() != originClient:
		return true
	case current.requestType == wire.Execute:
		return r.requestAttempt.isReplayable() // Such a statement commits at Sync.
	}
	return !current.endsWithReadyForQuery()
}

// isCancelledWriter reports whether lost is how a move ends a long writer or the holder of an admission lock, and the transaction is certainly rolled back.
// Only the termination of a backend ends a transaction that is idle.
func (s *session) isCancelledWriter(lost *backendError) bool {
	t := &s.transaction
	return lost.precedesCommit && pg.HasCode(lost.cause, pgerrcode.AdminShutdown) && !s.standbyBarrier.isSent &&
		(s.mayCancelWriter(cmp.Or(t.timing.start, time.Now())) && t.timing.hasAccessedData || t.isStarted() && s.router.routes.HasMove(s.group.Address.Name) ||
			t.guard.admissionLock != lockAbsent && s.group.MayExpectSeal(t.tenant))
}

func (e *exchange) mayCancelWriter(start time.Time) bool {
	return e.group != nil && e.router.routes.MayCancelWriter(e.group.Address.Name, start)
}

// reserveCancellableBackend keeps other clients off the backend of a writer that a mover may have selected
// for termination. The signal names a process, and can arrive after the transaction has ended.
func (k *stateKeeper) reserveCancellableBackend() {
	t := &k.transaction
	if start := t.timing.start; !start.IsZero() && k.mayCancelWriter(start) && time.Since(start) >= minCancellableAge {
		k.backend.IsProcessChanged = true
	}
}

func newCancelledWriterError() *pgconn.PgError {
	return addHint(newFatalError(pgerrcode.SerializationFailure, "the transaction was rolled back because it delayed a tenant's cutover"),
		"Reconnect and retry the transaction.")
}
