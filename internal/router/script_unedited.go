package router

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

var (
	beginStatement, commitStatement, rollbackStatement = pool.NewInternalStatement("BEGIN"), pool.NewInternalStatement("COMMIT"), pool.NewInternalStatement("ROLLBACK")

	// queryAdmissionStatement makes the full check in Bind: see cellshift.admit_query, which has these names for the results of findFreezeGuard.
	queryAdmissionStatement = pool.NewInternalStatement("SELECT $1::cellshift.query_admission")
	freezeGuardNames        = map[string]string{"": "none", writerGuardSQL: "writer", lockingReadGuardSQL: "locking_read"}
)

// lateChecks are those that a transaction inside an unedited string needs, but which can only follow the string.
type lateChecks struct {
	readsGlobalTables, readsSequencePosition bool
	// mayNotify covers the cell's triggers and opaque code, and namesNotification only the text.
	mayNotify, namesNotification bool
	// mayLock and namesLock are their counterparts for a session-level advisory lock.
	mayLock, namesLock bool
}

// runUneditedScript sends sql as the client wrote it, which is what current_query() and the server's log show. One guard precedes it.
func (tr *translator) runUneditedScript(sql string, statements []sqlscan.Statement) error {
	t, plan := &tr.transaction, tr.planScript(sql, statements)
	if plan.obstacle != "" {
		if tr.backend.Status == wire.StatusIdle && !t.isExplicit() {
			tr.failUnsentBegin(statements)
		}
		return tr.refuseScript(plan.obstacleIndex, plan.obstacle)
	}
	// The guard runs the ROLLBACK with which a string ends a started transaction.
	hasBlock := t.isExplicit() && (!t.isStarted() || !plan.canRestart)
	if plan.accessesData {
		tr.guard.guardScript(plan, sql, statements)
	}
	sent := tr.script.startScript(sql)
	followUps, checks := tr.recordScript(sent, statements)
	commitsImplicitly := !t.isExplicit() && t.hasSnapshot()
	tr.backend.Output, tr.backend.Unnamed = sent.appendQuery(tr.backend.Output), nil
	tr.expectResponse(wire.Query, originClient).script = sent
	err := tr.receiveResponses()
	if ignoreInterruption(err) != nil || tr.requestAttempt.retry.isScheduled() {
		return err
	}
	if !tr.isSynchronized {
		// A guard has failed, and the server has skipped the string.
		if !hasBlock {
			tr.failUnsentBegin(statements)
		}
		return err
	}
	if err == nil {
		// Without a transaction block, only the restoration of a startup value and the check of the restriction can still apply.
		tr.sendFollowUps(slices.DeleteFunc(followUps, func(next followUp) bool { return next.isCheck && !t.isExplicit() }))
		sent.hasCommitWithoutWrite = sent.hasCommitWithoutWrite || commitsImplicitly && !sent.hasWritten
		if t.isExplicit() && !slices.ContainsFunc(statements, func(info sqlscan.Statement) bool { return endsOrRollsBack(info, sql) }) {
			return nil
		}
	}
	return tr.runLateChecks(checks, sent, commitsImplicitly && err == nil)
}

func endsOrRollsBack(info sqlscan.Statement, sql string) bool {
	command, _ := sqlscan.ParseSavepoint(sql[info.Start:info.End])
	return endsTransaction(info) || command == sqlscan.SavepointRollBack
}

// failUnsentBegin keeps the client's next statements from committing by themselves, if a string that has not run would have left a transaction open.
func (tr *translator) failUnsentBegin(statements []sqlscan.Statement) {
	if !tr.isPinned && findLastControl(statements) == sqlscan.KindBegin {
		tr.transaction.blockState = blockUnbegun
	}
}

// recordScript applies statements to the transaction. The follow-ups are those of the last transaction.
func (tr *translator) recordScript(sent *script, statements []sqlscan.Statement) (followUps []followUp, checks lateChecks) {
	t, hasAccessedData := &tr.transaction, false
	// Only a COMMIT that no data statement precedes needs a guard of its own, which then precedes the string.
	canGuardCommit := t.isExplicit() && t.isStarted() && !t.isFailed()
	for index := range statements {
		info := &statements[index]
		text := sent.original[info.Start:info.End]
		if canGuardCommit && !hasAccessedData {
			tr.guard.sendCommitGuard(info)
		}
		t.assignsTenantSetting = t.assignsTenantSetting || info.Kind == sqlscan.KindSetTenant && !info.Flags.Has(sqlscan.FlagLocal)
		if endsTransaction(*info) {
			followUps, canGuardCommit = nil, false
		}
		if !info.Kind.AccessesData() || assignsRole(info, text) {
			// The check could not tell this statement's change of the role from that of the cell's code.
			followUps = slices.DeleteFunc(followUps, func(next followUp) bool { return next.source == originRestrictionCheck })
		}
		hasAccessedData = hasAccessedData || info.Kind.AccessesData()
		tr.recordProgress(info, text)
		if translated, query := tr.translateCatalogQuery(info, text); query != nil {
			sent.addCatalogQuery(info, translated, query)
		}
		sent.results = append(sent.results, originClient)
		for _, next := range tr.listFollowUps(info, text) {
			if !slices.Contains(followUps, next) {
				followUps = append(followUps, next)
			}
		}
		checks.readsGlobalTables = checks.readsGlobalTables || tr.needsGlobalReadCheck(info)
		checks.readsSequencePosition = checks.readsSequencePosition || tr.needsSequencePositionCheck(info)
		checks.namesLock = checks.namesLock || info.Flags.Has(sqlscan.FlagTakesSessionLock)
		checks.namesNotification = checks.namesNotification || info.Flags.Has(sqlscan.FlagNotifies)
	}
	checks.mayNotify = hasAccessedData && t.effects.Has(sqlscan.FlagNotifies)
	checks.mayLock = hasAccessedData && t.effects.Has(sqlscan.FlagTakesSessionLock)
	return followUps, checks
}

// runLateChecks asks whether a seal has followed the guard of sent. Its transactions have ended, so they are treated like those of a procedure.
func (tr *translator) runLateChecks(checks lateChecks, sent *script, hasCommittedImplicitly bool) error {
	// A freeze waits for a transaction that has written, so its notifications and locks precede the seal.
	hasCommitted := tr.requestAttempt.hasCommitted() || hasCommittedImplicitly
	mustFail := tr.requestAttempt.failure == nil && (checks.readsSequencePosition || checks.mayNotify && hasCommitted && (checks.namesNotification || sent.hasCommitWithoutWrite) ||
		checks.mayLock && (checks.namesLock || sent.hasCommitWithoutWrite))
	if !mustFail && !checks.readsGlobalTables || sent.completedCount == 0 || tr.transaction.tenant == nil || tr.standby != nil {
		return nil
	}
	if len(tr.pending) > 0 {
		tr.sendSync()
		if err := tr.receiveResponses(); err != nil {
			return err
		}
	}
	refusal, err := tr.findLateRefusal()
	switch {
	case err != nil:
		tr.discardBackend()
		return newLostBackendError(err, true)
	case refusal == nil:
		return nil
	case mustFail:
		return tr.failStatement(newLateCutoverError())
	case refusal.Owner == "":
		return nil
	default:
		return tr.waitForOwnerGlobalTables(refusal.Owner)
	}
}

// guardScript queues the guard of a string that accesses data.
func (g readGuard) guardScript(plan scriptPlan, sql string, statements []sqlscan.Statement) {
	t, canReplay := &g.transaction, !hasCopyIn(statements)
	first := &sqlscan.Statement{}
	if len(statements) == 1 {
		first = &statements[0]
	}
	switch {
	case plan.needsSessionGuard || t.tenant == nil && !t.isExplicit():
		g.guardAllTransactions(plan.canRestart)
	case t.tenant == nil:
		g.sendRoleAssignment(true)
	case plan.freezeGuard == "" && canReplay && g.trySendBoundGuard(first, sql):
	case t.isExplicit():
		g.sendExecutedGuard(canReplay)
		if plan.freezeGuard != "" {
			g.sendGuardStatement(guardForm{sql: plan.freezeGuard}, 0, originGuard)
		}
	default:
		g.sendQueryAdmission(plan.freezeGuard, canReplay && !g.requestAttempt.mayCommit)
	}
}

// guardAllTransactions queues the guard of a procedure. If canRestart, that commits before the client's transaction, which is rebuilt.
func (g readGuard) guardAllTransactions(canRestart bool) {
	t := &g.transaction
	sendControl := func(isNeeded bool, statement *pool.Statement) {
		if isNeeded && canRestart {
			g.sendInternal(statement, noArguments, originRouter)
		}
	}
	// If the guard fails, the backend's transaction has the status that the client expects.
	sendControl(t.isExplicit() || len(t.prelude) > 0, rollbackStatement)
	keepsBlock := t.isExplicit() && !t.isStarted()
	sendControl(keepsBlock, beginStatement)
	if t.tenant == nil {
		g.sendRoleAssignment(false)
	} else {
		if !canRestart {
			g.sendReplayProbe()
		}
		g.sendSessionGuard()
	}
	sendControl(!keepsBlock, beginStatement)
	sendControl(true, commitStatement)
	// The string's ROLLBACK needs a transaction.
	sendControl(t.isStarted(), beginStatement)
	if t.isStarted() {
		return
	}
	for index, statement := range t.prelude {
		g.sendPreludeStatement(index)
		for _, sql := range g.formatGuardRestoration(statement.SQL) {
			g.sendInternal(pool.NewInternalStatement(sql), noArguments, originRouter)
		}
	}
}

// formatGuardRestoration returns the statements that repeat the assignments of guardAllTransactions, if sql of the prelude resets them.
// They must follow it directly, since the string can roll back to a later savepoint of the prelude.
func (g readGuard) formatGuardRestoration(sql string) []string {
	info := sqlscan.AppendStatements(nil, g.settings.maskText(sql), g.settings.parameters.HasBackslashEscapes)[0]
	var values map[string]string
	switch tenant := g.transaction.tenant; {
	case tenant == nil && isRoleSetting(info.Argument):
		values = map[string]string{"role": g.backend.RestrictedRole}
	case tenant != nil && info.Flags.Has(sqlscan.FlagDefault):
		values = map[string]string{
			sqlscan.TenantSetting: string(tenant.Key), "cellshift.checked_tenant": string(tenant.Key),
			"cellshift.max_wait_ms": strconv.FormatInt(g.getMaxWaitMilliseconds(false), 10),
		}
	}
	return pool.FormatSetStatements(values, info.Flags.Has(sqlscan.FlagLocal))
}

// sendQueryAdmission queues the full check and freezeGuard without an Execute, so that the Query which follows commits as usual.
func (g readGuard) sendQueryAdmission(freezeGuard string, canReplay bool) {
	if g.backend.FindPrepared(queryAdmissionStatement.Name) == nil {
		g.sendPrepare(queryAdmissionStatement, queryAdmissionStatement.SQL, nil, originRouter)
	}
	attempt := &g.requestAttempt
	attempt.checkedEpoch, attempt.isGuarded, g.transaction.guard.hasSettings = g.getMinimumEpoch(), true, true
	attempt.advanceGuard(guardSent)
	arguments := fmt.Appendf(nil, "%d %d %s %s", attempt.checkedEpoch, g.getMaxWaitMilliseconds(canReplay), freezeGuardNames[freezeGuard], g.transaction.tenant.Key)
	g.guardArguments = wire.AppendBinaryArguments(g.guardArguments[:0], arguments)
	g.backend.Output = wire.AppendBind(g.backend.Output, "", queryAdmissionStatement.Name, g.guardArguments)
	g.expectResponse(wire.Bind, originBoundGuard)
}
