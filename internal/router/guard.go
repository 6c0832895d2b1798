package router

import (
	"encoding/binary"
	"fmt"
	"strings"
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

// guardState is what the guards of a transaction have established on its backend.
type guardState struct {
	// admission is that of the transaction's tenant. It precedes the transaction's first message, or is the result of one of its guards.
	admission pool.Admission
	// hasSettings means that no statement since the last guard can have undone its assignments.
	hasSettings bool
	// sessionTenant, unless it is empty, is the value of both tenant settings after a commit, provided that no statement assigns them.
	sessionTenant domain.TenantKey
	// assignsSessionTenant means that a guard has assigned those settings for the session.
	assignsSessionTenant bool
}

// recordRollback follows an error or a statement that can undo the assignments of a guard.
func (g *guardState) recordRollback() { g.hasSettings, g.sessionTenant = false, "" }

// admitStatement attaches a backend for one statement, and sends the guard if the statement needs it.
func (s *session) admitStatement(info *sqlscan.Statement, sql string) error {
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
	case isIrreversible && info.Kind == sqlscan.KindStandalone:
		// A commit inside the statement would reveal the session's tenant, which can be that of an earlier transaction.
		s.sendSessionGuard()
	case isIrreversible:
		s.sendReplayProbe(info)
		s.sendGuard(s.selectGuard(), false)
	case !s.round.isGuarded && !s.trySendBoundGuard(info, sql):
		s.sendReplayProbe(info)
		s.sendGuard(s.selectGuard(), !s.round.mayCommit)
	}
	if guard := s.transaction.findFreezeGuard(info); guard != "" {
		s.sendGuardStatement(guardForm{sql: guard}, 0, originGuard)
	}
	t.isStarted = true
	if !isIrreversible || info.Kind != sqlscan.KindStandalone {
		return nil
	}
	if s.round.hasSentBoundGuard && !s.round.hasPassedGuard {
		if err := s.receiveResponses(); err != nil {
			return err
		}
	}
	s.round.hasCommitted, s.round.isReplayable = true, false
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
	return max(0, s.wait.getRemainingWait().Milliseconds())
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
func (t *transaction) adoptAdmission(backend *pool.Backend) {
	t.guard.admission = pool.Admission{}
	if t.tenant != nil {
		t.guard.admission = backend.FindAdmission(t.tenant.Key)
	}
}

// findAdmission returns the transaction's, if that covers the least epoch that the router knows.
func (s *session) findAdmission() pool.Admission {
	t := &s.transaction
	if t.guard.admission.MinimumEpoch < s.getMinimumEpoch() {
		t.guard.admission = pool.Admission{}
	}
	return t.guard.admission
}

// selectGuard returns the cheapest guard that is sufficient for the next statement.
func (s *session) selectGuard() guardForm {
	t, admission := &s.transaction, s.findAdmission()
	return guardForm{kind: admission.Kind, assignsTenant: admission.Generation != nil && (!t.guard.hasSettings || !t.isExplicit || s.mayResetSettings())}
}

// mayResetSettings reports whether a statement of the transaction, or a function, can undo the assignment of the tenant.
func (s *session) mayResetSettings() bool {
	return s.transaction.effects.Has(sqlscan.FlagChangesSettings) || s.group.Catalog.GetRisks()&pool.RiskSettings != 0
}

// trySendBoundGuard guards the first statement of a transaction with Bind alone, if that is possible.
// That guard fails when the admission has ended, so the request must be replayable.
func (s *session) trySendBoundGuard(info *sqlscan.Statement, sql string) bool {
	t, key := &s.transaction, s.transaction.tenant.Key
	if !s.round.isReplayable || !s.round.hasAttached || t.isStarted || !isASCII(string(key)) || s.findAdmission().Generation == nil {
		return false
	}
	form := guardForm{kind: t.guard.admission.Kind, isBound: true, assignsTenant: t.guard.sessionTenant != key || t.assignsTenantSetting || s.mayResetSettings()}
	if form.assignsTenant && !s.settings.hasScannableEncoding() {
		// The unguarded statements of a script would see the session's tenant, which can be that of an earlier transaction.
		return false
	}
	// A write that a view or policy hides in a query waits for a freeze in the cell, as on a direct connection.
	form.assignsMaxWait = form.kind == pool.AdmissionExporting &&
		(!s.request.hasOneStatement || info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagNeedsPrimary) || strings.Contains(sql, "("))
	values := make([][]byte, 0, 2)
	if form.assignsTenant {
		values, t.guard.sessionTenant, t.guard.assignsSessionTenant = append(values, []byte(key)), key, true
	}
	if form.assignsMaxWait {
		values = append(values, []byte("0"))
	}
	guard := s.prepareGuard(form)
	s.guardArguments = wire.AppendBinaryArguments(s.guardArguments[:0], values...)
	s.backend.Output = wire.AppendBind(s.backend.Output, "", guard.Name, s.guardArguments)
	s.expectResponse(wire.Bind, originBoundGuard)
	s.round.isGuarded, s.round.hasSentGuard, s.round.hasSentBoundGuard, s.round.checkedEpoch, t.guard.hasSettings = true, true, true, s.minimumEpoch, true
	return true
}

// saveSessionTenant tells the backend what its ended transaction has left in the tenant's settings.
func (s *session) saveSessionTenant() {
	t := &s.transaction
	if t.assignsTenantSetting || s.mayResetSettings() {
		t.guard.sessionTenant = ""
	}
	if t.assignsTenantSetting || t.guard.assignsSessionTenant || t.guard.sessionTenant != "" {
		s.backend.RecordTenantAssignment(t.guard.sessionTenant)
	}
}

// sendGuard queues the guard without Sync: it shares the next statement's transaction, and its failure skips that statement.
func (s *session) sendGuard(form guardForm, canReplay bool) {
	s.round.checkedEpoch = s.getMinimumEpoch()
	s.sendGuardStatement(form, s.getMaxWaitMilliseconds(canReplay), originGuard)
	s.round.isGuarded, s.round.hasSentGuard, s.transaction.guard.hasSettings = true, true, true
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
		generation = s.transaction.guard.admission.Generation
	}
	guard := form.getStatement(generation)
	if prepared := s.backend.FindPrepared(guard.Name); prepared == nil || prepared.Source.SQL != guard.SQL {
		s.sendPrepare(guard, nil, originRouter)
	}
	return guard
}

func (s *session) sendSessionGuard() {
	s.sendGuard(guardForm{sql: sessionGuardSQL}, false)
	s.transaction.effects |= sqlscan.FlagChangesSettings
}

// runSessionGuard guards a statement that must be the first of its transaction. It waits for the result.
func (s *session) runSessionGuard() error {
	s.sendSessionGuard()
	s.sendSync()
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
	t.guard.admission = s.backend.RecordAdmission(t.tenant.Key, s.round.checkedEpoch, result, s.round.isFirst)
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
	s.transaction.guard.recordRollback()
}

func isASCII(text string) bool {
	for index := range len(text) {
		if text[index] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
