package router

import (
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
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
	// tenantSpellings are the keys, other than the canonical one, with which calls of set_config have named tenant on the backend.
	tenantSpellings []string

	blockState
	progressState
	isReadOnly bool
	// hasEndedOnStandby means that COMMIT or ROLLBACK has been translated for a standby, and leaveStandby has not run since.
	hasEndedOnStandby bool
	// isAfterTransactionEnd means that the last translated statement is COMMIT or ROLLBACK, without AND CHAIN.
	isAfterTransactionEnd bool
	// mayHaveNewTypes means that DDL has followed the last readUncommittedTypes.
	mayHaveNewTypes bool
	// isStandalone means that the last statement to access data can have committed by itself.
	isStandalone bool
	// isAborted means that the transaction's last event was an error or a rollback.
	isAborted bool
	// isSkipping means that messages are ignored until Sync, after an error.
	isSkipping bool
	guard      guardState
	// hasPossibleLock means that a statement has reached code that can take a session lock, and does not name one.
	hasPossibleLock bool
	// mayResetRole means that a restricted statement can have reached code whose text resets the role.
	mayResetRole bool
	// isCommitFailed means that the guard before COMMIT has failed.
	isCommitFailed bool
	// replayFailure is the error of a transaction whose replay has failed, or nil.
	replayFailure *pgconn.PgError

	// prelude holds BEGIN and the statements that followed it, as long as none has accessed data.
	prelude []*pool.Statement
	// effects and customSettings accumulate those of the transaction's statements.
	effects        sqlscan.Flags
	customSettings []string
	timing         transactionTiming
	// delayedUntil is zero unless a move slows the transaction.
	delayedUntil time.Time
}

func newTransaction(tenant *routes.Tenant) transaction {
	return transaction{tenant: tenant, pendingTenant: tenant, previousTenant: tenant, tenantScope: tenantScope{namedTenant: tenant, committedTenant: tenant}}
}

func (e *exchange) endTransaction() {
	tenant := e.transaction.pendingTenant
	if e.transaction.isPendingTenantInvalid {
		tenant = e.transaction.previousTenant
	}
	if !e.isOnOtherCell(tenant) {
		e.remoteTenant = nil
	} else if tenant != e.transaction.tenant {
		e.remoteTenant = tenant
	}
	timing := e.router.classes.finishTiming(e.transaction.timing)
	e.transaction = newTransaction(tenant)
	e.transaction.timing = timing
	e.portals.removeAll()
	e.types.transactionCount++
}

// recordExecution updates the transaction for a statement that is about to run.
func (tr *translator) recordExecution(info *sqlscan.Statement, sql string) {
	tr.tenants.trackTenant(info, sql, tr.transaction.isFailed())
	tr.recordProgress(info, sql)
}

// recordProgress is the part of recordExecution that does not concern the tenant.
func (tr *translator) recordProgress(info *sqlscan.Statement, sql string) {
	t := &tr.transaction
	t.isAfterTransactionEnd = endsTransaction(*info) && info.Flags.Has(sqlscan.FlagPlain)
	switch info.Kind {
	case sqlscan.KindBegin, sqlscan.KindSetup:
		if info.Kind == sqlscan.KindBegin {
			t.setBlock(blockOpen)
		}
		t.isReadOnly = t.isReadOnly || info.Flags.Has(sqlscan.FlagReadOnly)
		// ROLLBACK TO SAVEPOINT undoes the guard's settings.
		tr.requestAttempt.isGuarded = false
		t.guard.recordRollback()
		// In a failed transaction, this is ROLLBACK TO, or the next ReadyForQuery corrects it.
		t.recoverBlock()
		if len(t.prelude) >= maxPreludeLength {
			t.advanceProgress(progressStarted)
		}
		if !t.isStarted() {
			t.prelude = append(t.prelude, tr.settings.newInternalStatement(sql))
			for _, assignment := range tr.settings.formatStartupAssignments(tr.group, info, sql) {
				t.prelude = append(t.prelude, pool.NewInternalStatement(assignment))
			}
		}
	case sqlscan.KindCommit, sqlscan.KindRollback:
		tr.requestAttempt.mayCommit = tr.requestAttempt.mayCommit || info.Kind == sqlscan.KindCommit
		tr.requestAttempt.hasTransactionEnd, tr.requestAttempt.isGuarded = true, false
		t.setBlock(blockNone)
		t.progressState, t.isReadOnly, t.guard.hasSettings, t.hasEndedOnStandby = progressStarted, false, false, tr.standby != nil
		t.guard.distrustLock()
		if info.Kind == sqlscan.KindRollback {
			t.guard.recordRollback()
		}
	case sqlscan.KindSession, sqlscan.KindSetTenant, sqlscan.KindDeallocate:
	default:
		isChannelCommand := info.IsChannelCommand(sql)
		t.advanceProgress(progressStarted)
		if info.Kind.AccessesData() && (!isChannelCommand || !t.isExplicit()) {
			t.advanceProgress(progressSnapshot)
		}
		if isChannelCommand {
			// LISTEN needs the guard of the commit too.
			t.effects |= sqlscan.FlagNotifies
		}
		// Every CREATE, ALTER and DROP has FlagMayUnpin.
		t.mayHaveNewTypes = t.mayHaveNewTypes || info.Flags.Has(sqlscan.FlagMayUnpin)
		t.isStandalone = info.Kind == sqlscan.KindStandalone && !t.isExplicit()
		tr.requestAttempt.mayCommit = tr.requestAttempt.mayCommit || !t.isExplicit()
	}
}

// isLocal reports whether the router handles the statement's Parse, Bind and Describe without a backend.
func isLocal(info *sqlscan.Statement) bool {
	return info.Flags.Has(sqlscan.FlagPlain) || info.Kind == sqlscan.KindSetTenant || info.Kind == sqlscan.KindDeallocate
}

// executeLocally answers a local statement, if no backend needs to see it. Answering BEGIN
// here saves a round trip, and a transaction that waits for a cutover then holds no backend.
func (tr *translator) executeLocally(info *sqlscan.Statement, sql string) (isHandled bool, err error) {
	t := &tr.transaction
	var tag string
	if err := tr.tenants.applyTenantComment(info, false); err != nil {
		return true, err
	}
	switch {
	case info.Kind == sqlscan.KindSetTenant:
		tag, err = "SET", tr.tenants.setTenant(info)
	case info.Kind == sqlscan.KindDeallocate:
		if tr.statements.getStatement([]byte(info.Argument)) == nil {
			return false, nil
		}
		tag, err = "DEALLOCATE", tr.requireUsableTransaction()
		if err == nil {
			tr.replaceStatement(info.Argument, nil)
		}
	case tr.backend != nil:
		return false, nil
	case info.Kind == sqlscan.KindBegin && !t.isExplicit():
		tag = "BEGIN"
		if info.Flags.Has(sqlscan.FlagStart) {
			tag = "START TRANSACTION"
		}
		tr.recordExecution(info, sql)
	case info.Kind != sqlscan.KindBegin && t.isExplicit() && (t.isFailed() || len(t.prelude) == 1):
		tag, t.isAborted = "COMMIT", t.isFailed() || info.Kind == sqlscan.KindRollback
		if t.isAborted {
			tag, t.isPendingTenantInvalid = "ROLLBACK", true
		}
		tr.endTransaction()
	default:
		return false, nil
	}
	if err == nil {
		tr.client.Output = wire.AppendText(tr.client.Output, wire.CommandComplete, tag)
	}
	return true, err
}
