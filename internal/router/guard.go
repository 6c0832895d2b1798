package router

import (
	"encoding/binary"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// cellWaitMargin is the time for a round trip to a cell, which cellshift.get_wait_deadline also leaves.
const cellWaitMargin = 50 * time.Millisecond

// readGuard queues the statements that let the cell refuse a tenant that it does not own. Its methods require an attached backend.
// In each round, a guard precedes the first statement of each transaction that accesses a tenant's data. Its state is transaction.guard.
type readGuard struct{ *exchange }

// guardState is what the guards of a transaction have established on its backend.
type guardState struct {
	// admission is that of the transaction's tenant. It precedes the transaction's first message, or is the result of one of its guards.
	admission pool.Admission
	// hasSettings means that no statement since the last guard can have undone its assignments.
	hasSettings bool
	// hasDeductedWait means that a guard has assigned a negative longest wait, which lasts for the transaction.
	hasDeductedWait bool
	// sessionTenant, unless it is empty, is the value of both tenant settings after a commit, provided that no statement assigns them.
	sessionTenant domain.TenantKey
	// assignsSessionTenant means that a guard has assigned those settings for the session.
	assignsSessionTenant bool
	// hidesOtherTenant means that the backend was attached with session-level values that can be another tenant's. The end of a transaction can reveal them.
	hidesOtherTenant bool
}

// recordCommit follows the completion of a COMMIT.
func (g *guardState) recordCommit() {
	g.hidesOtherTenant = g.hidesOtherTenant && (!g.assignsSessionTenant || g.sessionTenant == "")
}

// recordRollback follows an error or a statement that can undo the assignments of a guard.
func (g *guardState) recordRollback() { g.hasSettings, g.sessionTenant = false, "" }

// guardStatement queues the guards that a statement needs, which accesses data or is LOCK. isIrreversible means that it cannot be replayed once it has begun.
func (g readGuard) guardStatement(info *sqlscan.Statement, sql string, isIrreversible bool) error {
	t := &g.transaction
	switch {
	case t.tenant == nil || info.Kind == sqlscan.KindLock:
	case isIrreversible && info.Kind == sqlscan.KindStandalone && (!t.isStarted && len(t.prelude) == 0 || t.isAfterTransactionEnd):
		if err := g.runSessionGuard(); err != nil {
			return err
		}
	case isIrreversible && info.Kind == sqlscan.KindStandalone:
		if err := g.requireNoOtherTenant(); err != nil {
			return err
		}
		g.sendSessionGuard()
	case isIrreversible:
		g.sendReplayProbe()
		g.sendGuard(g.selectGuard(), false)
	case !g.round.isGuarded && !g.trySendBoundGuard(info, sql):
		g.sendReplayProbe()
		g.sendGuard(g.selectGuard(), !g.round.mayCommit)
	}
	if guard := g.findFreezeGuard(info, sql); guard != "" {
		g.sendGuardStatement(guardForm{sql: guard}, 0, originGuard)
	}
	t.isStarted = true
	if !isIrreversible || info.Kind != sqlscan.KindStandalone {
		return nil
	}
	if g.round.hasSentBoundGuard && !g.round.hasPassedGuard {
		if err := g.receiveResponses(); err != nil {
			return err
		}
	}
	g.round.hasCommitted, g.round.isReplayable = true, false
	return nil
}

// getMaxWaitMilliseconds is not positive if a refused write can wait in the router, where it holds no backend.
// A negative value is what the cell must deduct from its other waits. See cellshift.get_wait_deadline. The transaction records it.
func (g readGuard) getMaxWaitMilliseconds(canReplay bool) int64 {
	switch {
	case !canReplay || !g.round.isReplayable:
		return max(1, g.wait.getRemainingWait().Milliseconds())
	case g.hasWaitedNearCutover():
		g.transaction.guard.hasDeductedWait = true
		return -(g.wait.getElapsed() + cellWaitMargin).Milliseconds()
	default:
		return 0
	}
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

// adoptAdmission must precede the transaction's first message. A snapshot that is older than an admission can lack the tenant's rows.
func (t *transaction) adoptAdmission(backend *pool.Backend) {
	t.guard.admission = pool.Admission{}
	if t.tenant != nil {
		t.guard.admission = backend.FindAdmission(t.tenant.Key)
	}
}

// findAdmission returns the transaction's, if that covers the least epoch that the router knows.
func (g readGuard) findAdmission() pool.Admission {
	t := &g.transaction
	// pg_dump forbids views with this setting, and a cached guard can name one.
	if t.guard.admission.MinimumEpoch < g.getMinimumEpoch() || g.settings.current.Values["restrict_nonsystem_relation_kind"] != "" {
		t.guard.admission = pool.Admission{}
	}
	return t.guard.admission
}

// selectGuard returns the cheapest guard that is sufficient for the next statement.
func (g readGuard) selectGuard() guardForm {
	if g.hasWaitedNearCutover() || g.transaction.guard.hasDeductedWait {
		// Only the full check always assigns the longest wait.
		return guardForm{}
	}
	t, admission := &g.transaction, g.findAdmission()
	return guardForm{kind: admission.Kind, assignsTenant: admission.Generation != nil && (!t.guard.hasSettings || !t.isExplicit || g.mayResetSettings())}
}

// mayResetSettings reports whether a statement of the transaction, or a function, can undo the assignment of the tenant.
func (e *exchange) mayResetSettings() bool {
	return e.transaction.effects.Has(sqlscan.FlagChangesSettings) || e.group.Catalog.GetRisks()&pool.RiskSettings != 0
}

// trySendBoundGuard guards the first statement of a transaction with Bind alone, if that is possible.
// That guard fails when the admission has ended, so the request must be replayable.
func (g readGuard) trySendBoundGuard(info *sqlscan.Statement, sql string) bool {
	t, key := &g.transaction, g.transaction.tenant.Key
	if !g.round.isReplayable || g.round.attachTime.IsZero() || t.isStarted || !isASCII(string(key)) || g.findAdmission().Generation == nil || g.hasWaitedNearCutover() {
		return false
	}
	form := guardForm{kind: t.guard.admission.Kind, isBound: true, assignsTenant: t.guard.sessionTenant != key || t.assignsTenantSetting || g.mayResetSettings()}
	if form.assignsTenant && g.avoidsSessionTenant {
		return false
	}
	// A write that a view or policy hides in a query waits for a freeze in the cell, as on a direct connection.
	form.assignsMaxWait = form.kind == pool.AdmissionExporting &&
		(g.wait.hasWaited() || !g.request.hasOneStatement || info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagNeedsPrimary) || strings.Contains(sql, "("))
	if form.kind == pool.AdmissionExporting && !form.assignsMaxWait {
		g.round.fenceWaitStart = time.Now()
	}
	values := make([][]byte, 0, 2)
	if form.assignsTenant {
		values, t.guard.sessionTenant, t.guard.assignsSessionTenant = append(values, []byte(key)), key, true
	}
	if form.assignsMaxWait {
		values = append(values, []byte("0"))
	}
	guard := g.prepareGuard(form)
	g.guardArguments = wire.AppendBinaryArguments(g.guardArguments[:0], values...)
	g.backend.Output = wire.AppendBind(g.backend.Output, "", guard.Name, g.guardArguments)
	g.expectResponse(wire.Bind, originBoundGuard)
	g.round.isGuarded, g.round.hasSentGuard, g.round.hasSentBoundGuard, g.round.checkedEpoch, t.guard.hasSettings = true, true, true, g.minimumEpoch, true
	g.round.checkedTenant = t.tenant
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
	g.round.checkedEpoch, g.round.checkedTenant = g.getMinimumEpoch(), g.transaction.tenant
	g.sendGuardStatement(form, g.getMaxWaitMilliseconds(canReplay), originGuard)
	g.round.isGuarded, g.round.hasSentGuard, g.transaction.guard.hasSettings = true, true, true
}

func (g readGuard) sendGuardStatement(form guardForm, maxWaitMilliseconds int64, source origin) {
	var minimumEpoch [8]byte
	var maxWait [4]byte
	binary.BigEndian.PutUint64(minimumEpoch[:], uint64(g.round.checkedEpoch))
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
	if form.kind != pool.AdmissionNone {
		generation = g.transaction.guard.admission.Generation
	}
	guard := form.getStatement(generation)
	if prepared := g.backend.FindPrepared(guard.Name); prepared == nil || prepared.Source.SQL != guard.SQL {
		g.sendPrepare(guard, guard.SQL, nil, originRouter)
	}
	return guard
}

func (g readGuard) sendSessionGuard() {
	g.backend.RecordProcedureLock()
	g.sendGuard(guardForm{sql: sessionGuardSQL}, false)
	g.transaction.effects |= sqlscan.FlagChangesSettings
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
	if g.round.isReplayable {
		return g.scheduleRetry(retry{reason: retryWithTenantReset})
	}
	failure := newError(pgerrcode.ObjectNotInPrerequisiteState, "a statement that can end transactions cannot run in this pipeline, because its connection has the settings of an earlier tenant")
	return g.failStatement(addHint(failure, "Send it in a request of its own. The router now resets the connections of this session."))
}

// runSessionGuard guards a statement that must be the first of its transaction. It waits for the result.
func (g readGuard) runSessionGuard() error {
	g.sendSessionGuard()
	g.sendSync()
	return g.receiveResponses()
}

// formatGuard returns the guard as a statement for a script. It is the full check, since an earlier statement could deallocate a prepared one.
func (g readGuard) formatGuard(canReplay bool) string {
	g.round.hasSentGuard, g.round.checkedEpoch, g.round.checkedTenant = true, g.getMinimumEpoch(), g.transaction.tenant
	return g.formatInlineGuard("SELECT "+admitSQL, g.getMaxWaitMilliseconds(canReplay))
}

// recordAdmission handles the row that a guard returns after a full check.
func (r responseReader) recordAdmission(row wire.Message) {
	result, _, _ := wire.CutValue(row.GetBody()[2:])
	t := &r.transaction
	t.guard.admission = r.backend.RecordAdmission(t.tenant.Key, r.round.checkedEpoch, result, r.round.isFirst)
}

// recordGuardSuccess also teaches the cache an owner that was found by a refusal's hint.
func (r responseReader) recordGuardSuccess() {
	r.round.hasPassedGuard = true
	if owner := r.group.Address.Name; r.route != nil && owner != r.route.Cell {
		r.transaction.tenant.Redirect(r.route, owner, r.round.checkedEpoch)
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
