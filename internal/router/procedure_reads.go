package router

import (
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// waitForProcedureReads precedes the response to a procedure. One that has outlasted its tenant's seal can have read global rows that
// the next owner lacks. It can also have committed, so it is not refused: the response waits until that owner has those rows.
// If it can have notified or taken a session lock, the client gets an error, because the listeners and the lock's other users have moved.
func (e *exchange) waitForProcedureReads() error {
	t := &e.transaction
	hasCellEffect := t.isStandalone && t.effects.Has(sqlscan.FlagNotifies|sqlscan.FlagTakesSessionLock) && e.requestAttempt.failure == nil
	if !e.backend.MayHaveProcedureLock() || e.backend.Status != wire.StatusIdle || t.tenant == nil || !hasCellEffect && !e.group.Catalog.HasGlobalTables() {
		return nil
	}
	// The release of the procedure's lock reports a lost connection.
	refusal, _ := e.findLateRefusal()
	if refusal != nil && hasCellEffect {
		e.client.Output = wire.AppendError(e.client.Output, newLateCutoverError())
	}
	if refusal == nil || refusal.Owner == "" || !e.group.Catalog.HasGlobalTables() {
		return nil
	}
	return e.waitForOwnerGlobalTables(refusal.Owner)
}

func newLateCutoverError() *pgconn.PgError {
	refusedRequests.Inc()
	failure := newError(pgerrcode.ObjectNotInPrerequisiteState, "a cutover began during this request, which has run to its end on the previous cell")
	failure.Detail = "Its notifications can have reached no listener, its advisory locks exclude nobody, and the position of a sequence that it has read can be wrong. Its writes have been applied."
	return failure
}

// findLateRefusal asks the cell of a synchronized backend whether it still owns the tenant. It returns nil if so. It affects no open transaction.
func (e *exchange) findLateRefusal() (*fence.Refusal, error) {
	query := e.backend.Query
	if e.backend.Status != wire.StatusIdle {
		query = e.group.QueryPrimary
	}
	_, err := query(pool.ReadCommittedSQL + e.transaction.formatTenantSQL(checkOwnerSQL))
	if serverError, isServerError := errors.AsType[*pgconn.PgError](err); isServerError {
		if refusal, isRefusal := fence.ParseRefusal(serverError); isRefusal {
			return &refusal, nil
		}
	}
	return nil, err
}

// waitForOwnerGlobalTables returns a fatal error unless the global tables of owner become current.
func (e *exchange) waitForOwnerGlobalTables(owner domain.CellName) error {
	if address := e.router.routes.GetCell(owner); address != nil && e.router.pools.GetGroup(address, e.user).WaitForGlobalTables() == nil {
		return nil
	}
	return addHint(newFatalError(pgerrcode.TransactionResolutionUnknown,
		"the tenant has moved to cell %q during this request, which can have committed, and the global tables of that cell are not current", owner),
		"Check what has been applied before running it again. `cellshift cell list` shows the cause.")
}
