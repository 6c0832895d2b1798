package router

import (
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// waitForGlobalReads withholds a response that can have global rows which the tenant's next owner lacks.
func (e *exchange) waitForGlobalReads() error {
	if e.backend.MayHaveProcedureLock() && e.backend.Status == wire.StatusIdle {
		return e.waitForProcedureReads()
	}
	return e.waitForReadsAcrossCutover()
}

// waitForProcedureReads precedes the response to a procedure. One that has outlasted its tenant's seal can have read global rows that
// the next owner lacks. It can also have committed, so it is not refused: the response waits until that owner has those rows.
func (e *exchange) waitForProcedureReads() error {
	t := &e.transaction
	if t.tenant == nil || !e.group.Catalog.HasGlobalTables() {
		return nil
	}
	// The release of the procedure's lock reports a lost connection.
	_, err := e.backend.Query(pool.ReadCommittedSQL + t.formatTenantSQL("SELECT cellshift.check_owner(@key@)"))
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError {
		return nil
	}
	refusal, isRefusal := fence.ParseRefusal(serverError)
	if !isRefusal || refusal.Owner == "" {
		return nil
	}
	return e.waitForOwnerGlobalTables(refusal.Owner)
}

// waitForReadsAcrossCutover precedes the response to a request that has passed its guard, and has then outlasted a whole cutover.
// Its first statement can have taken its snapshot after the seal, as after a wait for a lock, and no check follows that statement.
func (e *exchange) waitForReadsAcrossCutover() error {
	tenant, hasResults := e.transaction.tenant, e.round.hasPassedGuard && e.round.hasDataStatement && e.round.failure == nil
	if tenant == nil || !hasResults || e.standby != nil {
		return nil
	}
	route, cell := tenant.GetRoute(), e.group.Address.Name
	if route.Cell == cell || route.GetMinimumEpoch(cell) <= e.round.checkedEpoch || tenant != e.round.checkedTenant || !e.group.Catalog.HasGlobalTables() {
		return nil
	}
	return e.waitForOwnerGlobalTables(route.Cell)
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
