package router

import (
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// allEffects makes recordSessionState read every kind of state.
const allEffects = sqlscan.FlagChangesSettings | sqlscan.FlagMayPin

// unreadableEffects leave state that the server does not show, so they pin a session without a query.
const unreadableEffects = sqlscan.FlagHidesSettingName | sqlscan.FlagSeedsRandom

// pinningEffects are those of a transaction that can have created state which pins its session.
const pinningEffects = sqlscan.FlagMayPin | unreadableEffects | sqlscan.FlagTakesSessionLock

// maxLockingTenantCount bounds stateKeeper.lockingTenants. A session that reaches it has its backend checked.
const maxLockingTenantCount = 64

// stateKeeper gives backends up. It first reads the session state that can follow the client, and pins the session for any other.
type stateKeeper struct {
	*exchange
	// poolClient has a lease on the last backend, until the client has recorded the state on it or cannot have left any.
	poolClient pool.Client
	// lastTenant is the one to which the state that recordSessionState finds belongs: that of the last transaction on the leased backend.
	lastTenant pinningTenant
	// lockingTenants are those whose transactions can have left a session lock on that backend, which nothing has checked yet.
	lockingTenants []pinningTenant
	// ownerPollTime is the end of the last query of pollPinningTenants.
	ownerPollTime time.Time
	// hasSeed means that the session has seeded random() since its last DISCARD ALL. It implies isPinned between transactions.
	hasSeed bool
	// hasHiddenSettings means that the backend can have a setting whose name the router does not know, or which it may not assign. It implies isPinned between transactions.
	hasHiddenSettings bool
	// hasReadSequenceState means that one of the session's statements could call currval or lastval. It is never cleared.
	hasReadSequenceState bool
}

// finishBackendAttempt records the session state that an ended transaction is known to have left on its backend,
// and releases the backend unless some of that state cannot be carried to another.
func (k *stateKeeper) finishBackendAttempt() error {
	if err := k.endFailedCommit(); err != nil {
		return err
	}
	k.backend.ShrinkInput()
	t := &k.transaction
	if k.backend.Parameters.Hash != k.settings.parameters.Hash {
		// A reported parameter also reveals a change that a function has made.
		t.effects |= sqlscan.FlagChangesSettings
	}
	isIdle := k.backend.Status == wire.StatusIdle
	if isIdle {
		if t.effects.Has(sqlscan.FlagChangesCatalog) {
			k.group.Catalog.Invalidate()
		}
		if !t.isAborted && t.effects.Has(sqlscan.FlagDefault) {
			k.hasHiddenSettings = false
			k.hasSeed = k.hasSeed && !t.effects.Has(sqlscan.FlagDeallocatesAll)
		}
		k.hasSeed = k.hasSeed || t.effects.Has(sqlscan.FlagSeedsRandom)
		k.hasHiddenSettings = k.hasHiddenSettings || t.effects.Has(sqlscan.FlagHidesSettingName)
		k.saveSessionTenant()
		if t.tenant != nil {
			k.lastTenant = pinningTenant{t.tenant, t.tenant.GetRoute().Epoch}
		} else if k.isPinned || t.effects.Has(pinningEffects) {
			k.lastTenant = pinningTenant{}
		}
		if t.hasPossibleLock && t.tenant != nil && !slices.Contains(k.lockingTenants, k.lastTenant) {
			if k.lockingTenants = append(k.lockingTenants, k.lastTenant); len(k.lockingTenants) >= maxLockingTenantCount {
				t.effects |= sqlscan.FlagMayPin
			}
		}
		if err := k.recordAssignments(); err != nil {
			return err
		}
		if err := k.recordSessionState(t.effects, t.customSettings); err != nil {
			return err
		}
	}
	k.relayBackendReports()
	if isIdle && !k.isPinned {
		k.releaseBackend(false)
	}
	return nil
}

// recordAssignments records the settings of a transaction that has only run SET, and then clears its effects.
func (k *stateKeeper) recordAssignments() error {
	t := &k.transaction
	if t.effects != sqlscan.FlagChangesSettings || t.isStarted() || t.isAborted || len(t.prelude) == 0 {
		return nil
	}
	settings, err := k.backend.RecordAssignments(t.prelude, k.settings.current)
	if err != nil {
		k.discardBackend()
		return newLostBackendError(err, false)
	}
	if settings != nil {
		t.effects = 0
		k.adoptSettings(settings)
	}
	return nil
}

func (k *stateKeeper) adoptSettings(settings *pool.Settings) {
	k.settings.setCurrent(settings)
	k.router.pools.SettingNames.AddSettings(settings)
}

func (k *stateKeeper) relayBackendReports() {
	k.settings.reportParameters(&k.client, k.backend.Parameters)
	k.client.Output = k.appendNotifications(k.client.Output, k.backend.Notifications)
	k.backend.Notifications = nil
}

// recordSessionState asks an idle backend for the state that effects can have changed. An error ends the session.
func (k *stateKeeper) recordSessionState(effects sqlscan.Flags, customSettings []string) error {
	wasPinned := k.isPinned
	err := k.backend.ReleaseProcedureLock()
	if err == nil {
		err = k.updatePinning(effects)
	}
	if err == nil && !k.isPinned {
		err = k.backend.PrepareLockCheck()
	}
	if err == nil && k.isPinned {
		// A pinned session changes its tenant without attaching the backend again.
		err = k.backend.ResetTenantAssignment()
	}
	if err == nil && k.isPinned {
		err = k.backend.PrepareSequenceState(k.isSequenceReader())
	}
	if err == nil && k.isPinned {
		err = k.backend.EvictPrepared()
	}
	// EXECUTE and cursors can change settings while the session is pinned.
	if err == nil && (effects.Has(sqlscan.FlagChangesSettings) || wasPinned && !k.isPinned) {
		var settings *pool.Settings
		settings, err = k.backend.RecordSettings(customSettings, k.settings.startup)
		if err == nil {
			k.adoptSettings(settings)
		}
	}
	if err != nil {
		k.discardBackend()
		return newLostBackendError(err, false)
	}
	if !k.isPinned && !k.backend.IsStandby && k.settings.current.NeedsOtherRole() {
		k.hasHiddenSettings = true
		return k.recordSessionState(sqlscan.FlagHidesSettingName, nil)
	}
	return nil
}

// updatePinning pins or unpins the session after effects, and records lastTenant if they have added to its state.
func (k *stateKeeper) updatePinning(effects sqlscan.Flags) (err error) {
	hasState, addsState := k.isPinned, effects.Has(sqlscan.FlagMayPin|unreadableEffects)
	if !addsState && effects.Has(sqlscan.FlagTakesSessionLock) {
		// After a later transaction, the tenant of a function's lock would be unknown.
		if !k.isPinned {
			addsState = true
		} else if addsState, err = k.backend.HasSessionLock(); err != nil {
			return err
		}
	}
	// Code that can take a session lock can also release one.
	if !k.isPinned && addsState || k.isPinned && effects.Has(sqlscan.FlagMayUnpin|sqlscan.FlagDefault|sqlscan.FlagTakesSessionLock) {
		if hasState = k.hasHiddenSettings || k.hasSeed || k.processIDs.isPinnedLogin; !hasState {
			hasState, err = k.backend.HasPinningState()
		}
	}
	k.setPinned(hasState)
	if hasState && addsState {
		k.addPinningTenant(k.lastTenant)
	}
	if hasState {
		for _, tenant := range k.lockingTenants {
			k.addPinningTenant(tenant)
		}
	}
	if hasState || !k.backend.HasPossibleLock() {
		k.lockingTenants = k.lockingTenants[:0]
	}
	return err
}

func (k *stateKeeper) setPinned(isPinned bool) {
	if isPinned && !k.isPinned {
		pinnedSessions.Inc()
	} else if !isPinned && k.isPinned {
		pinnedSessions.Dec()
		k.pinningTenants, k.remoteTenant = nil, nil
	}
	if isPinned != k.isPinned && k.backend != nil {
		k.backend.SetPinned(isPinned)
	}
	k.isPinned = isPinned
}

// settleLease records the state of the client's last backend, if that is necessary before a request
// to next. The backend is then attached, and the session is pinned if the state cannot be carried.
func (k *stateKeeper) settleLease(next *pool.Pool) error {
	own := k.poolClient.Settle(next)
	if own != nil {
		k.setBackend(own, nil)
		k.isSynchronized = true
	}
	// The pool's interruption has been served, and must not end a later read.
	k.client.clearInterruption()
	if k.poolClient.HasLostState() {
		failure := newLostStateError()
		if k.wait.isCutover && k.requestAttempt.isReplayable() {
			// abandonBackend closes a backend whose lock can be the refused request's, which has not been applied.
			failure.Code = pgerrcode.SerializationFailure
		}
		return failure
	}
	if own == nil {
		return nil
	}
	if err := k.recordSessionState(allEffects, nil); err != nil {
		return err
	}
	if k.isPinned && own.IsStandby {
		return newFatalError(pgerrcode.ReadOnlySQLTransaction, "a function has created session state on a standby, where it cannot be kept")
	}
	return nil
}

// serveRecall records the state of a backend that the pool has reserved for the idle client.
func (k *stateKeeper) serveRecall() error {
	k.takeBuffers()
	defer k.releaseBuffers()
	if err := k.settleLease(nil); err != nil || k.backend == nil {
		return err
	}
	k.relayBackendReports()
	if !k.isPinned {
		k.releaseBackend(true)
	}
	return k.client.Flush()
}

// checkLockingTenants ends a session that holds a lock for a tenant that has moved. It precedes a request.
func (k *stateKeeper) checkLockingTenants() error {
	if len(k.lockingTenants) == 0 || k.transaction.isExplicit() || k.backend != nil || !hasMovedTenant(k.lockingTenants, k.group.Address.Name) {
		return nil
	}
	err := k.serveRecall()
	if k.lockingTenants = nil; err != nil || !k.isPinned {
		return err
	}
	return k.checkPinnedRoute()
}

// endLease releases the locks and temporary objects of a client that has disconnected.
func (k *stateKeeper) endLease() {
	own := k.poolClient.Settle(nil)
	if own == nil {
		return
	}
	if own.ReleasePossibleLock() != nil {
		own.Discard()
	} else if hasState, err := own.HasPinningState(); hasState || err != nil {
		own.Discard()
	} else {
		own.Relinquish()
	}
}

func newLostStateError() *pgconn.PgError {
	failure := newFatalError(pgerrcode.ConnectionFailure, "the connection to the cell that held the state of this session was lost")
	failure.Detail = "A function can have changed a setting, taken a session lock or created a temporary object on it."
	return addHint(failure, "Reconnect.")
}

// releaseBackend returns the backend to the pool. isRecorded means that no statement has run since its state was read.
func (k *stateKeeper) releaseBackend(isRecorded bool) {
	k.backend.ForgetAdmissionLock()
	k.backend.Release(isRecorded)
	k.backend, k.standby = nil, nil
}

// abandonBackend rolls back the backend's transaction and gives the backend up.
func (k *stateKeeper) abandonBackend() {
	if k.backend == nil {
		return
	}
	if len(k.pending) > 0 || k.isPinned || k.rollBack() != nil || k.backend.ReleaseProcedureLock() != nil {
		k.discardBackend()
		return
	}
	// A rollback releases no session lock, which a replay would take a second time. After a failed bound guard, nothing has run.
	mayHaveRun := k.transaction.isStarted() && k.requestAttempt.retry.reason != retryWithFullCheck
	if mayHaveRun && (!k.requestAttempt.isFirst || !k.requestAttempt.isGuardPending()) {
		// Neither does it restore currval and lastval.
		k.backend.RecordAbandonedStatement()
	}
	mayHaveLocked := k.transaction.effects.Has(sqlscan.FlagMayPin|sqlscan.FlagTakesSessionLock) || k.transaction.hasPossibleLock
	// The check would also find the lock of an earlier transaction. The lease keeps that one, and settleLease pins the session for it.
	if mayHaveRun && (mayHaveLocked || !k.backend.HasPossibleLock() && k.group.Catalog.GetRisks()&cellcode.RiskPinningState != 0) {
		if hasState, err := k.backend.HasPinningState(); hasState || err != nil {
			k.discardBackend()
			return
		}
	}
	k.releaseBackend(false)
}

// leaveBackend gives up the backend of a transaction that can be rebuilt from its prelude.
func (k *stateKeeper) leaveBackend() error {
	if k.backend == nil || k.isPinned {
		return nil
	}
	// Sync commits nothing here, and unlike an abort it leaves no error in the server's log.
	if t := &k.transaction; !k.isSynchronized && (t.isExplicit() || len(t.prelude) == 0) {
		k.sendSync()
		if err := k.receiveResponses(); err != nil {
			return err
		}
	}
	k.abandonBackend()
	return nil
}
