package router

import (
	"encoding/binary"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// cellWaitMargin is the time for a round trip to a cell, which cellshift.get_wait_deadline also leaves.
const cellWaitMargin = 50 * time.Millisecond

// readGuard queues the statements that let the cell refuse a tenant that it does not own. Its methods require an attached backend.
// In each round, a guard precedes the first statement of each transaction that accesses a tenant's data. Its state is transaction.guard.
type readGuard struct{ *exchange }

// guardState is what the guards of a transaction have established on its backend.
type guardState struct {
	// cachedOwnership is that of the transaction's tenant. It precedes the transaction's first message, or is the result of one of its guards.
	cachedOwnership pool.CachedOwnership
	// hasSettings means that no statement since the last guard can have undone its assignments, and that these suit a later request.
	// A longest wait that is not positive does not, since that request cannot wait in the router.
	hasSettings bool
	// admissionLock says whether later guards can be omitted.
	admissionLock lockState
	// sessionTenant, unless it is empty, is the value of both tenant settings after a commit, provided that no statement assigns them.
	sessionTenant domain.TenantKey
	// assignsSessionTenant means that a guard has assigned those settings for the session.
	assignsSessionTenant bool
	// hidesOtherTenant means that the backend was attached with session-level values that can be another tenant's. The end of a transaction can reveal them.
	hidesOtherTenant bool
	// hasCommittedRestriction means that the restricted role is the session's, also after a routine's COMMIT or ROLLBACK.
	hasCommittedRestriction bool
}

// lockState is a transaction's use of its tenant's admission lock, for which a seal waits. spec/admission_lock.pml is the model.
type lockState uint8

const (
	lockAbsent lockState = iota
	// lockConfirmed means that a guard has taken the lock and then passed its cached test, or that its failure will skip every later statement.
	lockConfirmed
	// lockUnconfirmed means that the transaction can hold the lock, and cannot rely on it.
	lockUnconfirmed
)

// distrustLock follows a full check, or anything that can release the admission lock.
func (g *guardState) distrustLock() {
	if g.admissionLock == lockConfirmed {
		g.admissionLock = lockUnconfirmed
	}
}

// recordCommit follows the completion of a COMMIT.
func (g *guardState) recordCommit() {
	g.hidesOtherTenant = g.hidesOtherTenant && (!g.assignsSessionTenant || g.sessionTenant == "")
}

// recordRollback follows an error or a statement that can undo the assignments of a guard.
func (g *guardState) recordRollback() {
	g.hasSettings, g.sessionTenant, g.hasCommittedRestriction = false, "", false
	g.distrustLock()
}

// guardStatement queues the guards that a statement needs, which accesses data or is LOCK. isIrreversible means that it cannot be replayed once it has begun.
func (g readGuard) guardStatement(info *sqlscan.Statement, sql string, isIrreversible bool) error {
	t := &g.transaction
	switch {
	case info.Kind == sqlscan.KindLock:
	case info.IsChannelCommand(sql) && (t.isExplicit() || !g.request.hasOneStatement):
		// A guard would take the snapshot, which an isolation level must precede. The commit has one.
	case g.needsRestriction():
		if err := g.sendRestriction(info, isIrreversible); err != nil {
			return err
		}
	case t.tenant == nil:
	case isIrreversible && info.Kind == sqlscan.KindStandalone && t.startsTransaction():
		if err := g.runSessionGuard(); err != nil {
			return err
		}
	case isIrreversible && info.Kind == sqlscan.KindStandalone:
		if err := g.requireNoOtherTenant(); err != nil {
			return err
		}
		g.sendProcedureGuard()
	case isIrreversible:
		g.sendReplayProbe()
		g.sendGuard(g.selectGuard(), false)
	case !g.requestAttempt.isGuarded && !g.trySendBoundGuard(info, sql):
		g.sendExecutedGuard(true)
	}
	if guard := g.findFreezeGuard(info, sql); guard != "" {
		g.sendGuardStatement(guardForm{sql: guard}, 0, originGuard)
	}
	t.advanceProgress(progressStarted)
	if !isIrreversible || info.Kind != sqlscan.KindStandalone {
		return nil
	}
	if g.requestAttempt.guardProgress == guardSentInBind {
		if err := g.receiveResponses(); err != nil {
			return err
		}
	}
	g.requestAttempt.replayState = replayCommitted
	return nil
}

// sendExecutedGuard queues the cheapest guard that falls back to the full check, or nothing if the admission lock replaces it.
func (g readGuard) sendExecutedGuard(canReplay bool) {
	form := g.selectGuard()
	if form == (guardForm{kind: pool.OwnershipActive}) && g.canOmitGuard() {
		g.requestAttempt.isGuarded, g.requestAttempt.guardProgress = true, guardPassed
		return
	}
	form.takesLock = g.requestAdmissionLock(form.kind)
	g.sendReplayProbe()
	g.sendGuard(form, canReplay && !g.requestAttempt.mayCommit)
}

// canOmitGuard reports whether no seal can precede the current request's arrival without ending its transaction.
func (g readGuard) canOmitGuard() bool {
	return g.transaction.guard.admissionLock == lockConfirmed && g.backend.CanOmitGuards(g.transaction.tenant)
}

// requestAdmissionLock reports whether the next guard, which tests an admission of kind, must take the lock. Only a transaction block has later guards to omit.
func (g readGuard) requestAdmissionLock(kind pool.OwnershipKind) bool {
	t := &g.transaction
	if kind != pool.OwnershipActive || !t.isExplicit() || t.guard.admissionLock == lockConfirmed || g.isPinned || !isASCII(string(t.tenant.Key)) || !g.backend.CanOmitGuards(t.tenant) {
		return false
	}
	t.guard.admissionLock = lockConfirmed
	g.backend.RecordAdmissionLock(t.tenant)
	return true
}

// getMaxWaitMilliseconds is not positive if a refused write can wait in the router, where it holds no backend.
// A negative value is what the cell must deduct from its other waits. See cellshift.get_wait_deadline. The transaction records it.
func (g readGuard) getMaxWaitMilliseconds(canReplay bool) int64 {
	if !canReplay || !g.requestAttempt.isReplayable() {
		return max(1, g.wait.getRemainingWait().Milliseconds())
	}
	g.transaction.guard.hasSettings = false
	if g.hasWaitedNearCutover() {
		return -(g.wait.getElapsed() + cellWaitMargin).Milliseconds()
	}
	return 0
}

// hasWaitedNearCutover reports whether the cell must know the request's waits so far.
func (g readGuard) hasWaitedNearCutover() bool {
	return g.wait.getElapsed() > cellWaitMargin && (g.wait.isCutover || g.wait.mayBeNearCutover(g.transaction.tenant))
}

// getMinimumEpoch returns the least epoch at which the backend's cell can own the transaction's tenant.
func (g readGuard) getMinimumEpoch() domain.Epoch {
	if g.isPinned {
		// The backend can have been attached for another tenant.
		return g.transaction.tenant.GetRoute().GetMinimumEpoch(g.group.Address.Name)
	}
	return g.minimumEpoch
}

// useCachedOwnership must precede the transaction's first message. A snapshot that is older than an admission can lack the tenant's rows.
func (t *transaction) useCachedOwnership(backend *pool.Backend) {
	t.guard.cachedOwnership = pool.CachedOwnership{}
	if t.tenant != nil {
		t.guard.cachedOwnership = backend.FindCachedOwnership(t.tenant.Key)
	}
}

// findCachedOwnership returns the transaction's, if that covers the least epoch that the router knows.
func (g readGuard) findCachedOwnership() pool.CachedOwnership {
	t := &g.transaction
	// A cached guard can name a view.
	if t.guard.cachedOwnership.MinimumEpoch < g.getMinimumEpoch() || g.settings.forbidsViews {
		t.guard.cachedOwnership = pool.CachedOwnership{}
	}
	return t.guard.cachedOwnership
}

// selectGuard returns the cheapest guard that is sufficient for the next statement.
func (g readGuard) selectGuard() guardForm {
	if g.hasWaitedNearCutover() {
		// Only the full check always assigns the longest wait.
		return guardForm{}
	}
	t, cachedOwnership := &g.transaction, g.findCachedOwnership()
	return guardForm{kind: cachedOwnership.Kind, assignsTenant: cachedOwnership.Generation != nil && (!t.guard.hasSettings || !t.isExplicit() || g.mayResetSettings())}
}

// mayResetSettings reports whether a statement of the transaction, or a function, can undo the assignment of the tenant.
func (e *exchange) mayResetSettings() bool {
	return e.transaction.effects.Has(sqlscan.FlagChangesSettings) || e.group.Catalog.GetRisks()&cellcode.RiskSettings != 0
}

// trySendBoundGuard guards the first statement of a transaction with Bind alone, if that is possible.
// That guard fails when the admission has ended, so the request must be replayable.
func (g readGuard) trySendBoundGuard(info *sqlscan.Statement, sql string) bool {
	t, key := &g.transaction, g.transaction.tenant.Key
	if !g.requestAttempt.isReplayable() || g.requestAttempt.attachTime.IsZero() || t.isStarted() || !isASCII(string(key)) || g.findCachedOwnership().Generation == nil || g.hasWaitedNearCutover() {
		return false
	}
	form := guardForm{kind: t.guard.cachedOwnership.Kind, isBound: true, assignsTenant: t.guard.sessionTenant != key || t.assignsTenantSetting || g.mayResetSettings()}
	if form.assignsTenant && g.avoidsSessionTenant {
		return false
	}
	// A write that a view or policy hides in a query waits for a freeze in the cell, as on a direct connection.
	form.assignsMaxWait = form.kind == pool.OwnershipExporting &&
		(g.wait.hasWaited() || !g.request.hasOneStatement || info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagNeedsPrimary) || strings.Contains(sql, "("))
	if form.kind == pool.OwnershipExporting && !form.assignsMaxWait {
		g.requestAttempt.fenceWaitStart = time.Now()
	}
	values := make([][]byte, 0, 2)
	if form.assignsTenant {
		values, t.guard.sessionTenant, t.guard.assignsSessionTenant = append(values, []byte(key)), key, true
	}
	if form.assignsMaxWait {
		values = append(values, []byte("0"))
	}
	if form.takesLock = g.requestAdmissionLock(form.kind); form.takesLock {
		values = append(values, []byte(key))
	}
	guard := g.prepareGuard(form)
	g.guardArguments = wire.AppendBinaryArguments(g.guardArguments[:0], values...)
	g.backend.Output = wire.AppendBind(g.backend.Output, "", guard.Name, g.guardArguments)
	g.expectResponse(wire.Bind, originBoundGuard)
	g.requestAttempt.isGuarded, g.requestAttempt.checkedEpoch, t.guard.hasSettings = true, g.minimumEpoch, true
	g.requestAttempt.advanceGuard(guardSentInBind)
	return true
}

// saveSessionTenant tells the backend what its ended transaction has left in the tenant's settings.
func (k *stateKeeper) saveSessionTenant() {
	t := &k.transaction
	if t.assignsTenantSetting || k.mayResetSettings() {
		t.guard.sessionTenant = ""
	}
	if t.assignsTenantSetting || t.guard.assignsSessionTenant || t.guard.sessionTenant != "" {
		k.backend.RecordTenantAssignment(t.guard.sessionTenant)
	}
}

// sendGuard queues the guard without Sync: it shares the next statement's transaction, and its failure skips that statement.
func (g readGuard) sendGuard(form guardForm, canReplay bool) {
	g.requestAttempt.checkedEpoch = g.getMinimumEpoch()
	g.transaction.guard.hasSettings = true
	g.sendGuardStatement(form, g.getMaxWaitMilliseconds(canReplay), originGuard)
	g.requestAttempt.isGuarded = true
	g.requestAttempt.advanceGuard(guardSent)
}

func (g readGuard) sendGuardStatement(form guardForm, maxWaitMilliseconds int64, source origin) {
	var minimumEpoch [8]byte
	var maxWait [4]byte
	binary.BigEndian.PutUint64(minimumEpoch[:], uint64(g.requestAttempt.checkedEpoch))
	binary.BigEndian.PutUint32(maxWait[:], uint32(maxWaitMilliseconds))
	key := string(g.transaction.tenant.Key)
	form.isEncoded = !isASCII(key)
	values := [...][]byte{[]byte(key), minimumEpoch[:], maxWait[:]}
	g.guardArguments = wire.AppendBinaryArguments(g.guardArguments[:0], values[:form.countParameters()]...)
	g.sendInternal(g.prepareGuard(form), g.guardArguments, source)
}

// prepareGuard makes the backend hold the statement of form, for the generation of the transaction's admission.
func (g readGuard) prepareGuard(form guardForm) *pool.Statement {
	var generation *pool.Generation
	if form.kind != pool.OwnershipNone {
		generation = g.transaction.guard.cachedOwnership.Generation
	}
	guard := form.getStatement(generation)
	if prepared := g.backend.FindPrepared(guard.Name); prepared == nil || prepared.Source.SQL != guard.SQL {
		g.sendPrepare(guard, guard.SQL, nil, originRouter)
	}
	return guard
}

// sendProcedureGuard is sendSessionGuard for a procedure. Reading the settings after it also resets those of the guard.
func (g readGuard) sendProcedureGuard() {
	g.sendSessionGuard()
	g.transaction.effects |= sqlscan.FlagChangesSettings
}

func (g readGuard) sendSessionGuard() {
	form := guardForm{sql: sessionGuardSQL}
	if g.backend.MayHaveProcedureLock() {
		form.sql = laterSessionGuardSQL
	}
	g.backend.RecordProcedureLock(g.transaction.tenant.Key)
	g.sendGuard(form, false)
	// A retry gives the backend up without saveSessionTenant.
	g.backend.RecordTenantAssignment("")
	g.transaction.guard.sessionTenant = ""
}

// requireNoOtherTenant precedes a procedure that follows another statement of its pipeline, since its ROLLBACK would undo any guard.
func (g readGuard) requireNoOtherTenant() error {
	if !g.transaction.guard.hidesOtherTenant {
		return nil
	}
	if err := g.receiveResponses(); err != nil || !g.transaction.guard.hidesOtherTenant {
		return err
	}
	g.avoidsSessionTenant = true
	if g.requestAttempt.isReplayable() {
		return g.scheduleRetry(retry{reason: retryWithTenantReset})
	}
	failure := newError(pgerrcode.ObjectNotInPrerequisiteState, "a statement that can end transactions cannot run in this pipeline, because its connection has the settings of an earlier tenant")
	return g.failStatement(addHint(failure, "Send it in a request of its own. The router now resets the connections of this session."))
}

// runSessionGuard guards a statement that must be the first of its transaction. It waits for the result.
func (g readGuard) runSessionGuard() error {
	g.sendProcedureGuard()
	g.sendSync()
	return g.receiveResponses()
}

// formatGuard returns the guard as a statement for a script. It is the full check, since an earlier statement could deallocate a prepared one.
func (g readGuard) formatGuard(canReplay bool) string {
	g.requestAttempt.checkedEpoch = g.getMinimumEpoch()
	g.requestAttempt.advanceGuard(guardSent)
	return g.formatInlineGuard("SELECT "+cacheOwnershipSQL, g.getMaxWaitMilliseconds(canReplay))
}

// recordCachedOwnership handles the row that a guard returns after a full check.
func (r responseReader) recordCachedOwnership(row wire.Message) {
	result, _, _ := wire.CutValue(row.GetBody()[2:])
	t := &r.transaction
	t.guard.distrustLock()
	t.guard.cachedOwnership = r.backend.RecordCachedOwnership(t.tenant.Key, r.requestAttempt.checkedEpoch, result, r.requestAttempt.isFirst)
}

// recordGuardSuccess also teaches the cache an owner that was found by a refusal's hint.
func (r responseReader) recordGuardSuccess() {
	r.requestAttempt.guardProgress = guardPassed
	if owner := r.group.Address.Name; r.route != nil && owner != r.route.Cell {
		r.transaction.tenant.Redirect(r.route, owner, r.requestAttempt.checkedEpoch)
	}
}

func isASCII(text string) bool {
	for index := range len(text) {
		if text[index] >= utf8.RuneSelf {
			return false
		}
	}
	return true
}
