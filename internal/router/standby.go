package router

import (
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// standbySetting lets a session's reads run on standbys. It is off by default: it takes load
// from the primary, but adds two barriers to each read's latency. See journal/router-standby-reads.md.
const standbySetting = "cellshift.standby_reads"

// standbyQueueTimeout is how long a read waits for a standby's pool before it uses the primary.
const standbyQueueTimeout = 250 * time.Millisecond

const unconfirmedResultsMessage = "the primary did not confirm the results of a standby"

// primaryFlags mark statements that need the primary, or whose effects outlive the transaction.
const primaryFlags = sqlscan.FlagNeedsPrimary | sqlscan.FlagMayPin | unreadableEffects | sqlscan.FlagChangesSettings | sqlscan.FlagReadsSequencePosition

// standbyBarrier records the replay barrier of one attachment.
type standbyBarrier struct {
	// isSent means that the attached standby has been made to catch up since the request arrived.
	isSent bool
	// ownership is what the standby's results rest on.
	ownership pool.Ownership
}

// selectStandby returns a standby for a read-only transaction or a single query, or nil for the primary.
func (a *attacher) selectStandby(group *pool.Group, info *sqlscan.Statement) *pool.Server {
	t := &a.transaction
	if !a.settings.allowsStandbyReads || a.avoidsStandbys || t.tenant == nil || a.wait.needsPrimary || !a.requestAttempt.isReplayable() ||
		info == nil || info.Kind != sqlscan.KindSelect || (t.effects | info.Flags).Has(primaryFlags) {
		return nil
	}
	if t.isExplicit() && t.isReadOnly || !t.isExplicit() && a.request.hasOneStatement {
		return group.SelectStandby()
	}
	return nil
}

// waitForStandby runs the replay barrier once for each standby that an attempt reads from.
func (a *attacher) waitForStandby() error {
	if a.standby == nil || a.standbyBarrier.isSent {
		return nil
	}
	a.standbyBarrier.isSent = true
	if tenant := a.transaction.tenant; tenant != nil {
		a.standbyBarrier.ownership = pool.Ownership{Tenant: tenant.Key, Epoch: max(a.route.Epoch, a.minimumEpoch)}
	}
	// Only a current summary shows whether a statement reads a sequence or takes a lock. A transaction that cannot move to the primary waits for one.
	codeVersion, err := a.standby.WaitForReplay()
	if err == nil && (!a.group.Catalog.IsOutdated(codeVersion) || !a.requestAttempt.isReplayable() && a.group.Catalog.WaitForVersion(codeVersion)) {
		return nil
	}
	if a.requestAttempt.isReplayable() {
		return a.scheduleRetry(retry{reason: retryOnPrimary})
	}
	message := "the standby that runs this transaction has fallen behind"
	if err == nil {
		message = "the router has no analysis of the cell's latest migration, and this transaction runs on a standby"
	}
	return a.failStatement(addHint(newError(pgerrcode.SerializationFailure, "%s", message), "Retry the transaction."))
}

// confirmStandbyResults delays results until a later read on the primary cannot return older data. It also repeats the guard,
// because no mover waits for a standby's readers before it changes or purges an old copy.
func (e *exchange) confirmStandbyResults() error {
	if e.standby == nil || !e.standbyBarrier.isSent || !e.requestAttempt.hasPassedGuard() || e.standby.WaitForVisibility(e.standbyBarrier.ownership) == nil {
		return nil
	}
	if e.requestAttempt.isReplayable() {
		e.requestAttempt.retry = retry{reason: retryOnPrimary}
		return nil
	}
	return uncommittedError{addHint(newFatalError(pgerrcode.SerializationFailure, unconfirmedResultsMessage), "Reconnect and retry the transaction.")}
}

// replaceStandbyResults fails a finished request whose results the primary has not confirmed, and drops those that are still buffered.
func (tr *translator) replaceStandbyResults() error {
	rest := tr.client.Output
	for len(rest) > 0 && slices.Contains([]byte{wire.ParseComplete, wire.BindComplete, wire.CloseComplete, wire.ParameterDescription, wire.RowDescription, wire.NoData}, rest[0]) {
		_, rest = wire.CutMessage(rest)
	}
	tr.client.Output = tr.client.Output[:len(tr.client.Output)-len(rest)]
	// Any other error can depend on the old copy's data.
	failure := tr.requestAttempt.failure
	if failure == nil || failure.Code != pgerrcode.QueryCanceled {
		failure = addHint(newError(pgerrcode.SerializationFailure, unconfirmedResultsMessage), "Retry the transaction.")
	}
	if err := ignoreInterruption(tr.failStatement(failure)); err != nil {
		return err
	}
	return tr.translateSync()
}

// refuseStandbyLock keeps a statement that can take an advisory lock or pin its session off a standby, whose locks exclude no session of the primary.
// It also serves a read of a sequence, whose position on a standby is up to 32 values ahead, and of state that a standby lacks.
func (e *exchange) refuseStandbyLock() error {
	if e.requestAttempt.isReplayable() {
		return e.scheduleRetry(retry{reason: retryOnPrimary})
	}
	e.avoidsStandbys = true
	return e.failStatement(addHint(newError(pgerrcode.SerializationFailure, "the statement can take an advisory lock, read the position of a sequence or other state of the primary, or create session state, and its transaction runs on a standby"),
		"Retry the transaction. This session now uses the primary."))
}

// leaveStandby replaces the backend with one of the primary if a standby's transaction has ended before its request, because the next transaction can write.
func (tr *translator) leaveStandby() error {
	t := &tr.transaction
	if !t.hasEndedOnStandby || tr.standby == nil {
		return nil
	}
	t.hasEndedOnStandby = false
	// After an error, the client's own Sync must end the skipping of messages.
	if err := tr.receiveResponses(); err != nil {
		return err
	}
	if !tr.isSynchronized {
		tr.sendSync()
	}
	// AND CHAIN begins another READ ONLY transaction.
	if err := tr.receiveResponses(); err != nil || tr.backend.Status != wire.StatusIdle {
		return err
	}
	tr.requestAttempt.forbidReplay()
	if err := tr.confirmStandbyResults(); err != nil {
		return err
	}
	t.prelude = nil
	if err := tr.state.finishBackendAttempt(); err != nil {
		return err
	}
	return tr.attacher.attachBackend(nil)
}

// splitStandbyScript runs sql up to the byte offset end, at which a standby's transaction ends, and then sends the remainder.
func (tr *translator) splitStandbyScript(sql string, end int) error {
	if err := tr.sendScript(sql[:end], tr.scanStatements(sql[:end])); err != nil {
		return err
	}
	if err := tr.receiveResponses(); err != nil {
		return err
	}
	if err := tr.leaveStandby(); err != nil {
		return err
	}
	// The spaces keep the positions of errors.
	remainder := strings.Repeat(" ", utf8.RuneCountInString(sql[:end])) + sql[end:]
	return tr.sendScript(remainder, tr.scanStatements(remainder))
}
