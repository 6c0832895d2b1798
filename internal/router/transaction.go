package router

import (
	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// maxPreludeLength bounds the statements that are kept for a replay.
const maxPreludeLength = 64

// transaction is the client's view of its transaction. A retry restores a copy of it.
type transaction struct {
	// tenant is in effect now. pendingTenant follows a commit, and previousTenant a rollback.
	tenant, pendingTenant, previousTenant *routes.Tenant
	tenantScope
	// assignsTenantSetting means that a statement of the client assigns the tenant's setting on the backend, for the session.
	assignsTenantSetting bool

	// isExplicit follows the translated statements, and each ReadyForQuery corrects it.
	isExplicit bool
	isReadOnly bool
	isFailed   bool
	// isStarted means that the transaction cannot be rebuilt on another backend from prelude.
	isStarted bool
	// isAborted means that the transaction's last event was an error or a rollback.
	isAborted bool
	// isSkipping means that messages are ignored until Sync, after an error.
	isSkipping bool
	// isBeginFailed means that the BEGIN which the router acknowledged has failed on the backend.
	isBeginFailed bool
	guard         guardState
	// isCommitFailed means that the guard before COMMIT has failed.
	isCommitFailed bool

	// prelude holds BEGIN and the statements that followed it, as long as none has accessed data.
	prelude []*pool.Statement
	// effects and customSettings accumulate those of the transaction's statements.
	effects        sqlscan.Flags
	customSettings []string
	timing         transactionTiming
}

func newTransaction(tenant *routes.Tenant) transaction {
	return transaction{tenant: tenant, pendingTenant: tenant, previousTenant: tenant, tenantScope: tenantScope{namedTenant: tenant, committedTenant: tenant}}
}

func (t *transaction) getStatus() byte {
	switch {
	case t.isFailed:
		return wire.StatusFailed
	case t.isExplicit:
		return wire.StatusOpen
	default:
		return wire.StatusIdle
	}
}

func (t *transaction) recordStatus(status byte) {
	t.isExplicit = status != wire.StatusIdle || t.isBeginFailed
	t.isFailed = status == wire.StatusFailed || t.isBeginFailed
}

func (s *session) endTransaction() {
	tenant := s.transaction.pendingTenant
	if s.transaction.isAborted {
		tenant = s.transaction.previousTenant
	}
	timing := s.router.classes.finishTiming(s.transaction.timing)
	s.transaction = newTransaction(tenant)
	s.transaction.timing = timing
	s.portals.removeAll()
}

// recordExecution updates the transaction for a statement that is about to run.
func (s *session) recordExecution(info *sqlscan.Statement, sql string) {
	s.trackTenant(info, sql, s.transaction.isFailed)
	s.recordProgress(info, sql)
}

// recordProgress is the part of recordExecution that does not concern the tenant.
func (s *session) recordProgress(info *sqlscan.Statement, sql string) {
	t := &s.transaction
	switch info.Kind {
	case sqlscan.KindBegin, sqlscan.KindSetup:
		t.isExplicit = t.isExplicit || info.Kind == sqlscan.KindBegin
		t.isReadOnly = t.isReadOnly || info.Flags.Has(sqlscan.FlagReadOnly)
		// ROLLBACK TO SAVEPOINT undoes the guard's settings.
		s.round.isGuarded = false
		t.guard.recordRollback()
		// In a failed transaction, this is ROLLBACK TO, or the next ReadyForQuery corrects it.
		t.isFailed = t.isBeginFailed
		t.isStarted = t.isStarted || len(t.prelude) >= maxPreludeLength
		if !t.isStarted {
			t.prelude = append(t.prelude, s.settings.newInternalStatement(sql))
			if assignment := s.settings.formatStartupAssignment(s.group, info, sql); assignment != "" {
				t.prelude = append(t.prelude, pool.NewInternalStatement(assignment))
			}
		}
	case sqlscan.KindCommit, sqlscan.KindRollback:
		s.round.mayCommit = s.round.mayCommit || info.Kind == sqlscan.KindCommit
		t.isExplicit, t.isReadOnly, t.isStarted, s.round.isGuarded, t.guard.hasSettings = false, false, true, false, false
		if info.Kind == sqlscan.KindRollback {
			t.guard.recordRollback()
		}
	case sqlscan.KindSession, sqlscan.KindSetTenant, sqlscan.KindDeallocate:
	default:
		t.isStarted = true
		s.round.mayCommit = s.round.mayCommit || !t.isExplicit
	}
}

// isLocal reports whether the router handles the statement's Parse, Bind and Describe without a backend.
func isLocal(info *sqlscan.Statement) bool {
	return info.Flags.Has(sqlscan.FlagPlain) || info.Kind == sqlscan.KindSetTenant || info.Kind == sqlscan.KindDeallocate
}

// executeLocally answers a local statement, if no backend needs to see it. Answering BEGIN
// here saves a round trip, and a transaction that waits for a cutover then holds no backend.
func (s *session) executeLocally(info *sqlscan.Statement, sql string) (isHandled bool, err error) {
	t := &s.transaction
	var tag string
	if err := s.applyTenantComment(info, false); err != nil {
		return true, err
	}
	switch {
	case info.Kind == sqlscan.KindSetTenant:
		tag, err = "SET", s.setTenant(info)
	case info.Kind == sqlscan.KindDeallocate:
		if s.statements.getStatement([]byte(info.Argument)) == nil {
			return false, nil
		}
		tag, err = "DEALLOCATE", s.requireUsableTransaction()
		if err == nil {
			s.replaceStatement(info.Argument, nil)
		}
	case s.backend != nil:
		return false, nil
	case info.Kind == sqlscan.KindBegin && !t.isExplicit:
		tag = "BEGIN"
		if info.Flags.Has(sqlscan.FlagStart) {
			tag = "START TRANSACTION"
		}
		s.recordExecution(info, sql)
	case info.Kind != sqlscan.KindBegin && t.isExplicit && (t.isFailed || len(t.prelude) == 1):
		tag, t.isAborted = "COMMIT", t.isFailed || info.Kind == sqlscan.KindRollback
		if t.isAborted {
			tag = "ROLLBACK"
		}
		s.endTransaction()
	default:
		return false, nil
	}
	if err == nil {
		s.client.Output = wire.AppendText(s.client.Output, wire.CommandComplete, tag)
	}
	return true, err
}

// requireUsableTransaction waits for the earlier statements of a pipeline, and fails in a failed transaction.
func (s *session) requireUsableTransaction() error {
	if err := s.receiveResponses(); err != nil {
		return err
	}
	if s.transaction.isFailed {
		return s.failStatement(newError(pgerrcode.InFailedSQLTransaction, "current transaction is aborted, commands ignored until end of transaction block"))
	}
	return nil
}
