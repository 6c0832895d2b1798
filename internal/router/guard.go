package router

import (
	"encoding/binary"
	"fmt"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// internalPortal is used while the client's unnamed portal must survive.
const internalPortal = "cellshift"

var (
	noArguments = wire.AppendBinaryArguments(nil)

	// failingStatement aborts the backend's transaction when the router itself fails a statement.
	failingStatement = pool.NewInternalStatement("the Cellshift router failed a statement")
)

// admitStatement attaches a backend for one statement, and sends the guard if the statement needs it.
func (s *session) admitStatement(info *sqlscan.Statement) error {
	t := &s.transaction
	if err := s.checkStatement(info); err != nil {
		return err
	}
	if s.backend != nil && !s.round.isGuarded && s.needsCommitGuard(info) {
		s.sendCommitGuard()
	}
	if !info.Kind.AccessesData() && info.Kind != sqlscan.KindLock {
		return s.attachBackend(info)
	}
	// These cannot be replayed after they have begun.
	isIrreversible := info.Kind == sqlscan.KindCopyIn || info.Kind == sqlscan.KindStandalone && !t.isExplicit
	if isIrreversible || t.isExplicit && !t.isReadOnly {
		if err := s.holdDuringCutover(); err != nil {
			return err
		}
	} else if err := s.holdBeforeFreeze(info); err != nil {
		return err
	}
	if err := s.attachBackend(info); err != nil {
		return err
	}
	if err := s.waitForStandby(); err != nil {
		return err
	}
	switch {
	case t.tenant == nil || info.Kind == sqlscan.KindLock:
	case isIrreversible && info.Kind == sqlscan.KindStandalone && !t.isStarted && len(t.prelude) == 0:
		if err := s.runSessionGuard(); err != nil {
			return err
		}
	case !s.round.isGuarded || isIrreversible:
		s.sendReplayProbe(info)
		s.sendGuard(s.selectGuard(), !isIrreversible && !s.round.mayCommit)
	}
	if sql := s.findFreezeGuard(info); sql != "" {
		s.sendGuardStatement(guardForm{sql: sql}, 0, originGuard)
	}
	t.isStarted = true
	if isIrreversible && info.Kind == sqlscan.KindStandalone {
		s.round.hasCommitted, s.round.isReplayable = true, false
	}
	return nil
}

// checkStatement fails a statement that the router cannot serve correctly, and records the effects of any other.
func (s *session) checkStatement(info *sqlscan.Statement) error {
	mayPin := info.Flags.Has(sqlscan.FlagMayPin | sqlscan.FlagHidesSettingName)
	switch {
	case s.isRestricted() && (mayPin || info.Kind == sqlscan.KindLock || info.Kind.AccessesData() && info.Kind != sqlscan.KindSelect):
		return s.failStatement(newNoTenantError())
	case mayPin && s.standby != nil:
		return s.failStatement(newError(pgerrcode.ReadOnlySQLTransaction, "cannot create session state in a transaction that runs on a standby"))
	}
	s.transaction.effects |= info.Flags
	s.addCustomSettings(info.CustomSettings)
	s.router.pools.SettingNames.AddNames(info.ReadSettings)
	return nil
}

// getMaxWaitMilliseconds is zero if a refused write can wait in the router, where it holds no backend.
func (s *session) getMaxWaitMilliseconds(canReplay bool) int64 {
	if canReplay && s.round.isReplayable {
		return 0
	}
	return max(0, s.getRemainingWait().Milliseconds())
}

// getMinimumEpoch returns the least epoch at which the backend's cell can own the transaction's tenant.
func (s *session) getMinimumEpoch() domain.Epoch {
	if s.isPinned {
		// The backend can have been attached for another tenant.
		return s.transaction.tenant.GetRoute().GetMinimumEpoch(s.group.Address.Name)
	}
	return s.minimumEpoch
}

// adoptAdmission must precede the transaction's first message. A snapshot that is older than an admission can lack the tenant's rows.
func (s *session) adoptAdmission() {
	t := &s.transaction
	t.admission = pool.Admission{}
	if t.tenant != nil {
		t.admission = s.backend.FindAdmission(t.tenant.Key)
	}
}

// findAdmission returns the transaction's, if that covers the least epoch that the router knows.
func (s *session) findAdmission() pool.Admission {
	t := &s.transaction
	if t.admission.MinimumEpoch < s.getMinimumEpoch() {
		t.admission = pool.Admission{}
	}
	return t.admission
}

// selectGuard returns the cheapest guard that is sufficient for the next statement.
func (s *session) selectGuard() guardForm {
	t, admission := &s.transaction, s.findAdmission()
	form := guardForm{kind: admission.Kind}
	if admission.Generation != nil {
		form.isLater = !s.round.hasAttached
		form.assignsTenant = !form.isLater || !t.hasGuardSettings || !t.isExplicit || s.mayResetSettings()
	}
	return form
}

// mayResetSettings reports whether a statement of the transaction, or a function, can undo the assignment of the tenant.
func (s *session) mayResetSettings() bool {
	return s.transaction.effects.Has(sqlscan.FlagChangesSettings) || s.group.Catalog.GetRisks()&pool.RiskSettings != 0
}

// trySendBoundGuard guards an autocommit Query, which no Execute may precede, if that is possible with Bind alone.
// That guard fails when the admission has ended, so the request must be replayable.
func (s *session) trySendBoundGuard() bool {
	t := &s.transaction
	if !s.round.isReplayable || !s.round.hasAttached || t.isStarted || !isASCII(string(t.tenant.Key)) || s.findAdmission().Generation == nil {
		return false
	}
	form := guardForm{kind: t.admission.Kind, sql: boundGuardSQL}
	if form.kind == pool.AdmissionExporting {
		form.sql = boundExportGuardSQL
	}
	guard := s.prepareGuard(form)
	s.guardArguments = wire.AppendBinaryArguments(s.guardArguments[:0], []byte(t.tenant.Key))
	s.backend.Output = wire.AppendBind(s.backend.Output, "", guard.Name, s.guardArguments)
	s.expectResponse(wire.Bind, originBoundGuard)
	s.round.isGuarded, s.round.hasSentGuard, s.round.checkedEpoch, t.hasGuardSettings = true, true, s.minimumEpoch, true
	return true
}

// sendGuard queues the guard without Sync: it shares the next statement's transaction, and its failure skips that statement.
func (s *session) sendGuard(form guardForm, canReplay bool) {
	s.round.checkedEpoch = s.getMinimumEpoch()
	s.sendGuardStatement(form, s.getMaxWaitMilliseconds(canReplay), originGuard)
	s.round.isGuarded, s.round.hasSentGuard, s.transaction.hasGuardSettings = true, true, true
}

func (s *session) sendGuardStatement(form guardForm, maxWaitMilliseconds int64, source origin) {
	var minimumEpoch [8]byte
	var maxWait [4]byte
	binary.BigEndian.PutUint64(minimumEpoch[:], uint64(s.round.checkedEpoch))
	binary.BigEndian.PutUint32(maxWait[:], uint32(maxWaitMilliseconds))
	key := string(s.transaction.tenant.Key)
	form.isEncoded = !isASCII(key)
	values := [...][]byte{[]byte(key), minimumEpoch[:], maxWait[:]}
	s.guardArguments = wire.AppendBinaryArguments(s.guardArguments[:0], values[:form.countParameters()]...)
	s.sendInternal(s.prepareGuard(form), s.guardArguments, source)
}

// prepareGuard makes the backend hold the statement of form, for the generation of the transaction's admission.
func (s *session) prepareGuard(form guardForm) *pool.Statement {
	var generation *pool.Generation
	if form.kind != pool.AdmissionNone {
		generation = s.transaction.admission.Generation
	}
	guard := form.getStatement(generation)
	if prepared := s.backend.FindPrepared(guard.Name); prepared == nil || prepared.Source.SQL != guard.SQL {
		s.sendPrepare(guard, nil, originRouter)
	}
	return guard
}

// runSessionGuard guards a statement that must be the first of its transaction. It waits for the result.
func (s *session) runSessionGuard() error {
	s.sendGuard(guardForm{sql: sessionGuardSQL}, false)
	s.sendSync()
	s.transaction.effects |= sqlscan.FlagChangesSettings
	return s.receiveResponses()
}

// formatGuard returns the guard as a statement for a script.
func (s *session) formatGuard(statements []sqlscan.Statement, canReplay bool) string {
	s.round.hasSentGuard, s.round.checkedEpoch = true, s.getMinimumEpoch()
	key, maxWait := string(s.transaction.tenant.Key), s.getMaxWaitMilliseconds(canReplay)
	// An earlier statement of the script could deallocate the prepared guard.
	if len(statements) > 1 || !isASCII(key) {
		return s.formatInlineGuard("SELECT "+admitSQL, maxWait)
	}
	// A quoted constant gets its parameter's type without a cast.
	return fmt.Sprintf(`EXECUTE "%s"(%s, '%d', %d); `, s.prepareGuard(s.selectGuard()).Name, pg.QuoteLiteral(key), s.round.checkedEpoch, maxWait)
}

// recordAdmission handles the row that a guard returns after a full check.
func (s *session) recordAdmission(row wire.Message) {
	result, _, _ := wire.CutValue(row.GetBody()[2:])
	t := &s.transaction
	t.admission = s.backend.RecordAdmission(t.tenant.Key, s.round.checkedEpoch, result, s.round.isFirst)
}

// recordGuardSuccess also teaches the cache an owner that was found by a refusal's hint.
func (s *session) recordGuardSuccess() {
	s.round.hasPassedGuard = true
	if owner := s.group.Address.Name; s.route != nil && owner != s.route.Cell {
		s.transaction.tenant.Redirect(s.route, owner, s.round.checkedEpoch)
	}
}

// sendInternal queues a statement that the client did not bind. With originClient, the client sees its result.
func (s *session) sendInternal(statement *pool.Statement, arguments []byte, source origin) {
	hidden := source
	if source == originClient {
		hidden = originRouter
	}
	if s.backend.FindPrepared(statement.Name) == nil {
		s.sendPrepare(statement, nil, hidden)
	}
	portal := ""
	if bound := s.portals.unnamed; bound != nil && !isLocal(bound.info) {
		portal = internalPortal
	}
	s.backend.Output = wire.AppendExecute(wire.AppendBind(s.backend.Output, portal, statement.Name, arguments), portal)
	s.expectResponse(wire.Bind, hidden)
	s.expectResponse(wire.Execute, source)
	if portal != "" {
		s.backend.Output = wire.AppendTargeted(s.backend.Output, wire.Close, wire.TargetPortal, portal)
		s.expectResponse(wire.Close, originRouter)
	}
}

// failStatement reports an error of the router's own, after the responses to earlier messages.
func (s *session) failStatement(failure *pgconn.PgError) error {
	if s.backend != nil {
		s.sendPrepare(failingStatement, nil, originRouter)
		s.pending[len(s.pending)-1].replacement = failure
		return s.receiveResponses()
	}
	s.transaction.isFailed = s.transaction.isExplicit
	s.recordFailure(failure)
	s.client.Output = wire.AppendError(s.client.Output, failure)
	return errInterrupted
}

func (s *session) recordFailure(failure *pgconn.PgError) {
	s.round.failure, s.round.isReplayable = failure, false
	s.transaction.isSkipping, s.transaction.isAborted, s.transaction.isStarted = true, true, true
}

func isASCII(text string) bool {
	for index := range len(text) {
		if text[index] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
