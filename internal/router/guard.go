package router

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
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
		if canReplay := !isIrreversible && !s.round.mayCommit; !s.trySendBoundGuard(canReplay) {
			guard, admission := s.selectGuard()
			s.sendGuard(guard, admission, canReplay)
		}
	}
	if guard := s.findFreezeGuard(info); guard != nil {
		s.sendFreezeGuard(guard)
	}
	t.isStarted = true
	if isIrreversible && info.Kind == sqlscan.KindStandalone {
		if err := s.waitForBoundGuard(); err != nil {
			return err
		}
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

func (s *session) findAdmission() pool.Admission {
	return s.backend.FindAdmission(s.transaction.tenant.Key, s.getMinimumEpoch())
}

// selectGuard returns the cheapest guard that is sufficient for the next statement.
func (s *session) selectGuard() (*guardStatement, pool.Admission) {
	t, admission := &s.transaction, s.findAdmission()
	switch {
	case admission.Kind == pool.AdmissionNone:
		return fullGuard, admission
	case admission.Kind == pool.AdmissionBeforeCutover:
		return cutoverGuard, admission
	case admission.Kind == pool.AdmissionExporting:
		return s.selectExportGuard(admission), admission
	case s.round.hasAttached:
		return firstRoundGuard, admission
	case t.hasGuardSettings && t.isExplicit && !s.mayResetSettings():
		if folded := s.findFoldedGuards(admission); folded != nil {
			return folded.assigned, admission
		}
		return assignedGuard, admission
	default:
		return laterRoundGuard, admission
	}
}

func (s *session) selectExportGuard(admission pool.Admission) *guardStatement {
	folded := s.findFoldedGuards(admission)
	switch {
	case folded == nil || s.mayResetSettings() || !s.round.hasAttached && !s.transaction.hasGuardSettings:
		return exportGuard
	case s.round.hasAttached:
		return folded.firstExport
	default:
		return folded.laterExport
	}
}

// mayResetSettings reports whether a statement of the transaction, or a function, can undo the assignment of the tenant.
func (s *session) mayResetSettings() bool {
	return s.transaction.effects.Has(sqlscan.FlagChangesSettings) || s.group.Catalog.GetRisks()&pool.RiskSettings != 0
}

// trySendBoundGuard queues the cheapest guard, if that suffices. It assigns nothing, and
// it fails when the admission has ended, so it can only precede a request that can be replayed.
func (s *session) trySendBoundGuard(canReplay bool) bool {
	t := &s.transaction
	if !canReplay || !s.round.isReplayable || !s.round.hasAttached || t.isStarted || s.portals.unnamed != nil ||
		!s.backend.HasSessionTenant(t.tenant.Key) || s.mayResetSettings() || s.findAdmission().Kind != pool.AdmissionActive {
		return false
	}
	guard := s.backend.GetBoundGuard(t.tenant.Key)
	if s.backend.FindPrepared(guard.Name) == nil {
		s.sendPrepare(guard, nil, originRouter)
	}
	s.backend.Output = wire.AppendBind(s.backend.Output, "", guard.Name, noArguments)
	s.expectResponse(wire.Bind, originBoundGuard)
	s.round.isGuarded, s.round.hasSentGuard, s.round.checkedEpoch, t.hasGuardSettings = true, true, s.minimumEpoch, true
	return true
}

// waitForBoundGuard receives the result of a queued bound guard, while the request can still be replayed.
func (s *session) waitForBoundGuard() error {
	if !slices.ContainsFunc(s.pending, func(e expectation) bool { return e.source == originBoundGuard }) {
		return nil
	}
	return s.receiveResponses()
}

// sendGuard queues the guard without Sync: it shares the next statement's transaction, and its failure skips that statement.
func (s *session) sendGuard(guard *guardStatement, admission pool.Admission, canReplay bool) {
	var maxWait [4]byte
	var minimumEpoch [8]byte
	s.round.checkedEpoch = s.getMinimumEpoch()
	binary.BigEndian.PutUint32(maxWait[:], uint32(s.getMaxWaitMilliseconds(canReplay)))
	binary.BigEndian.PutUint64(minimumEpoch[:], uint64(s.round.checkedEpoch))
	s.sendGuardStatement(guard, admission, originGuard, maxWait[:], minimumEpoch[:])
	s.round.isGuarded, s.round.hasSentGuard, s.transaction.hasGuardSettings = true, true, true
}

// sendGuardStatement binds the tenant's key, then arguments, and then those of the admission.
func (s *session) sendGuardStatement(guard *guardStatement, admission pool.Admission, source origin, arguments ...[]byte) {
	var bucket [4]byte
	var generation [8]byte
	key := string(s.transaction.tenant.Key)
	values := append(append(make([][]byte, 0, 5), []byte(key)), arguments...)
	if admission.Kind.HasGeneration() {
		binary.BigEndian.PutUint32(bucket[:], uint32(admission.Bucket))
		binary.BigEndian.PutUint64(generation[:], uint64(admission.Generation))
		values = append(values, bucket[:], generation[:])
	}
	s.guardArguments = wire.AppendBinaryArguments(s.guardArguments[:0], values...)
	s.sendInternal(guard.selectForm(key), s.guardArguments, source)
}

// runSessionGuard guards a statement that must be the first of its transaction. It waits for the result.
func (s *session) runSessionGuard() error {
	s.sendGuard(sessionGuard, pool.Admission{}, false)
	s.sendSync()
	s.transaction.effects |= sqlscan.FlagChangesSettings
	return s.receiveResponses()
}

// formatGuard returns the guard as a statement for a script.
func (s *session) formatGuard(statements []sqlscan.Statement, canReplay bool) string {
	s.round.hasSentGuard, s.round.checkedEpoch = true, s.getMinimumEpoch()
	key, maxWait := string(s.transaction.tenant.Key), strconv.FormatInt(s.getMaxWaitMilliseconds(canReplay), 10)
	minimumEpoch := strconv.FormatInt(int64(s.round.checkedEpoch), 10)
	// An earlier statement of the script could deallocate the prepared guard.
	if len(statements) > 1 || !isASCII(key) {
		return fmt.Sprintf(admitFormat, pool.EncodeText(key), maxWait, minimumEpoch) + ";"
	}
	guard, admission := s.selectGuard()
	if s.backend.FindPrepared(guard.ascii.Name) == nil {
		s.sendPrepare(guard.ascii, nil, originRouter)
	}
	// A quoted constant gets its parameter's type without a cast.
	arguments := pg.QuoteLiteral(key) + ", " + maxWait + ", '" + minimumEpoch + "'"
	if admission.Kind.HasGeneration() {
		arguments += ", " + strconv.Itoa(int(admission.Bucket)) + ", '" + strconv.FormatInt(admission.Generation, 10) + "'"
	}
	return `EXECUTE "` + guard.ascii.Name + `"(` + arguments + "); "
}

// recordAdmission handles the row that a guard returns after a full check.
func (s *session) recordAdmission(row wire.Message) {
	result, _, _ := wire.CutValue(row.GetBody()[2:])
	s.backend.RecordAdmission(s.transaction.tenant.Key, s.round.checkedEpoch, result)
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
