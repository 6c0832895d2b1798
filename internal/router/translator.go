package router

import (
	"errors"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// translator turns the messages of a request into those for a backend, or answers them itself.
// A retry calls it again, after it has restored the transaction and the statements and has dropped the client's output.
type translator struct {
	*exchange
	state    *stateKeeper
	attacher *attacher
	tenants  *tenantSelector
	guard    readGuard
}

// translateRequest makes one attempt to serve the request, and leaves the responses in the client's output.
func (tr *translator) translateRequest() error {
	tr.types.hasReloaded = false
	for frames := tr.request.frames; len(frames) > 0 && !tr.requestAttempt.retry.isScheduled(); {
		var message wire.Message
		message, frames = wire.CutMessage(frames)
		if tr.transaction.isSkipping && message.GetType() != wire.Sync {
			continue
		}
		tr.requestAttempt.undoLength = len(tr.undoLog)
		err := tr.translateMessage(message)
		if errors.Is(err, errCopyConsumedRequest) {
			frames = skipSync(frames)
		} else if err != nil && !errors.Is(err, errInterrupted) {
			return err
		}
	}
	if err := ignoreInterruption(tr.receiveResponses()); err != nil || tr.requestAttempt.retry.isScheduled() {
		return err
	}
	err := tr.confirmStandbyResults()
	if err != nil && tr.request.hasOneStatement && !tr.requestAttempt.hasTransactionEnd {
		return tr.replaceStandbyResults()
	}
	return err
}

func (tr *translator) translateMessage(message wire.Message) error {
	if message.GetType() != wire.Sync && message.GetType() != wire.Close {
		if err := tr.leaveStandby(); err != nil {
			return err
		}
	}
	switch message.GetType() {
	case wire.Parse:
		return tr.translateParse(message)
	case wire.Bind:
		return tr.translateBind(message)
	case wire.Describe:
		return tr.translateDescribe(message)
	case wire.Execute:
		return tr.translateExecute(message)
	case wire.Close:
		return tr.translateClose(message)
	case discardedMessage:
		return tr.failWithoutMemory()
	case wire.Sync:
		return tr.translateSync()
	default:
		return tr.translateQuery(message)
	}
}

// translateSync ends the implicit transaction, if there is one, and the skipping of messages after an error.
func (tr *translator) translateSync() error {
	if tr.requestAttempt.retry.isScheduled() {
		return errInterrupted
	}
	if t := &tr.transaction; tr.backend == nil && !t.isExplicit() && !t.isAborted && len(t.prelude) > 0 {
		// A change of tenant has rolled back the settings that this Sync commits.
		if err := tr.attacher.attachBackend(nil); ignoreInterruption(err) != nil || tr.requestAttempt.retry.isScheduled() {
			return err
		}
	}
	if tr.backend != nil && !tr.isSynchronized {
		tr.sendCommittingSync()
	}
	err := tr.receiveResponses()
	tr.transaction.isSkipping, tr.requestAttempt.isComplete = false, true
	return err
}

// sendCommittingSync queues the Sync that ends a request, after the guard of an implicit transaction's commit.
func (tr *translator) sendCommittingSync() {
	if t := &tr.transaction; !t.isExplicit() && !t.isStandalone {
		tr.guard.sendDeferredRestrictionCheck()
	}
	if tr.guard.needsImplicitCommitGuard() {
		tr.guard.sendGuardStatement(guardForm{sql: notificationGuardSQL}, 0, originCommitGuard)
	}
	tr.sendSync()
}

// attachForStatement attaches a backend for one statement, and sends the guard if the statement needs it.
func (tr *translator) attachForStatement(info *sqlscan.Statement, sql string) error {
	t := &tr.transaction
	if err := tr.checkStatement(info); err != nil {
		return err
	}
	if !info.Kind.AccessesData() && info.Kind != sqlscan.KindLock {
		err := tr.attacher.attachBackend(info)
		if err == nil {
			tr.guard.sendCommitGuard(info)
		}
		return err
	}
	// These cannot be replayed after they have begun.
	isIrreversible := info.Kind == sqlscan.KindCopyIn || info.Kind == sqlscan.KindStandalone && !t.isExplicit()
	// A freeze waits for prepared transactions, so their ends must not wait for it.
	if isIrreversible && !info.Flags.Has(sqlscan.FlagEndsPrepared) || t.isExplicit() && !t.isReadOnly {
		if err := tr.attacher.delayDuringCutover(); err != nil {
			return err
		}
	} else if err := tr.attacher.delayBeforeFreeze(info); err != nil {
		return err
	}
	if err := tr.attacher.attachBackend(info); err != nil {
		return err
	}
	if err := tr.attacher.waitForStandby(); err != nil {
		return err
	}
	return tr.guard.guardStatement(info, sql, isIrreversible)
}

// checkStatement fails a statement that the router cannot serve correctly, and records the effects of any other.
func (tr *translator) checkStatement(info *sqlscan.Statement) error {
	mayPin := info.Flags.Has(sqlscan.FlagMayPin | unreadableEffects)
	switch {
	case tr.attacher.isRestricted() && (mayPin || info.Kind == sqlscan.KindLock || info.Kind.AccessesData() && info.Kind != sqlscan.KindSelect):
		return tr.failStatement(newNoTenantError())
	case tr.transaction.tenant == tr.remoteTenant && tr.isOnOtherCell(tr.remoteTenant) && (info.Kind.AccessesData() || info.Kind == sqlscan.KindLock):
		failure := newError(pgerrcode.ObjectNotInPrerequisiteState, "the session has returned to tenant %q, which is on another cell than its state", tr.remoteTenant.Key)
		return tr.failStatement(addHint(failure, "Release that state first, or run DISCARD ALL."))
	case mayPin && tr.standby != nil:
		return tr.refuseStandbyLock()
	}
	tr.transaction.effects |= info.Flags
	tr.tenants.addCustomSettings(info.CustomSettings)
	tr.router.pools.SettingNames.AddNames(info.ReadSettings)
	return nil
}

// scanStatements classifies sql. The result is valid until the next call.
func (tr *translator) scanStatements(sql string) []sqlscan.Statement {
	tr.scanned = sqlscan.AppendStatements(tr.scanned[:0], tr.settings.maskText(sql), tr.settings.parameters.HasBackslashEscapes)
	return tr.scanned
}
