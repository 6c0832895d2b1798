package router

import (
	"errors"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/fence"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// waitForProcedureReads precedes the response to a procedure. One that has outlasted its tenant's seal can have read global rows that
// the next owner lacks. It can also have committed, so it is not refused: the response waits until that owner has those rows.
func (e *exchange) waitForProcedureReads() error {
	t := &e.transaction
	if !e.backend.MayHaveProcedureLock() || e.backend.Status != wire.StatusIdle || t.tenant == nil || !e.group.Catalog.HasGlobalTables() {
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
	if address := e.router.routes.GetCell(refusal.Owner); address != nil && e.router.pools.GetGroup(address, e.user).WaitForGlobalTables() == nil {
		return nil
	}
	return addHint(newFatalError(pgerrcode.TransactionResolutionUnknown,
		"the tenant has moved to cell %q during this request, which can have committed, and the global tables of that cell are not current", refusal.Owner),
		"Check what has been applied before running it again. `cellshift cell list` shows the cause.")
}
