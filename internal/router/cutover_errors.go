package router

import (
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"
)

// isCausedByCutover reports whether failure is no refusal, but a cutover of the transaction's tenant can have caused it:
//
//   - The seal exhausts the tenant's own sequences.
//   - The fence refuses writes after they have changed their row. PostgreSQL can fail an UPDATE of a key-share locked
//     row, whose previous updater is rolling back, with "new multixact has more than one updating member".
func (r responseReader) isCausedByCutover(failure *pgconn.PgError) bool {
	isMultixactRace := failure.Code == pgerrcode.InternalError && failure.Routine == "MultiXactIdCreateFromMembers"
	if !isMultixactRace && failure.Code != pgerrcode.SequenceGeneratorLimitExceeded || r.route == nil || r.transaction.tenant == nil {
		return false
	}
	route := r.transaction.tenant.GetRoute()
	return r.route.IsBuffering() || route.IsBuffering() || route.Epoch != r.route.Epoch
}

func newCutoverSideEffectError(failure *pgconn.PgError) *pgconn.PgError {
	return addHint(newError(pgerrcode.SerializationFailure, "the statement has failed during the tenant's cutover: %s (SQLSTATE %s)", failure.Message, failure.Code), "Retry the transaction.")
}

// isRetryableAfterCommit reports whether failure is a serialization failure of the fence or the router, in a request
// of which a part can have committed. A client that repeats the request would apply that part twice.
func (r responseReader) isRetryableAfterCommit(current *expectation, failure *pgconn.PgError) bool {
	// hasCommitted is already set when the router fails a procedure that it has not sent.
	isRouterFailure := failure == current.replacement && r.requestAttempt.hasCompletedStatement
	return r.requestAttempt.hasCommitted() && failure.Code == pgerrcode.SerializationFailure && (failure.SchemaName == "cellshift" || isRouterFailure)
}

func newPartialCommitError(failure *pgconn.PgError) *pgconn.PgError {
	return addHint(newError(pgerrcode.ObjectNotInPrerequisiteState, "an earlier part of the request may have committed, and a later one has failed: %s", failure.Message),
		"Check what has been applied before running it again.")
}
