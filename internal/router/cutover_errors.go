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
