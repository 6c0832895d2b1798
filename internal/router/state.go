package router

import (
	"slices"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// allEffects makes recordSessionState read every kind of state.
const allEffects = sqlscan.FlagChangesSettings | sqlscan.FlagMayPin

// finishBackendRound records the session state that an ended transaction is known to have left on its backend,
// and releases the backend unless some of that state cannot be carried to another.
func (s *session) finishBackendRound() error {
	if err := s.endFailedCommit(); err != nil {
		return err
	}
	s.backend.ShrinkInput()
	t := &s.transaction
	if s.backend.Parameters.Hash != s.settings.parameters.Hash {
		// A reported parameter also reveals a change that a function has made.
		t.effects |= sqlscan.FlagChangesSettings
	}
	isIdle := s.backend.Status == wire.StatusIdle
	if isIdle {
		if t.effects.Has(sqlscan.FlagChangesCatalog) {
			s.group.Catalog.Invalidate()
		}
		if !t.isAborted && t.effects.Has(sqlscan.FlagDefault) {
			s.hasHiddenSettings = false
		}
		s.hasHiddenSettings = s.hasHiddenSettings || t.effects.Has(sqlscan.FlagHidesSettingName)
		s.saveSessionTenant()
		if err := s.recordSessionState(t.effects, t.customSettings); err != nil {
			return err
		}
		if s.isPinned && t.tenant != nil && t.effects.Has(sqlscan.FlagMayPin) && !slices.Contains(s.pinningTenants, t.tenant) {
			s.pinningTenants = append(s.pinningTenants, t.tenant)
		}
	}
	s.relayBackendReports()
	if isIdle && !s.isPinned {
		s.releaseBackend(false)
	}
	return nil
}

func (s *session) relayBackendReports() {
	s.settings.reportParameters(&s.client, s.backend.Parameters)
	s.client.Output = append(s.client.Output, s.backend.Notifications...)
	s.backend.Notifications = nil
}

// recordSessionState asks an idle backend for the state that effects can have changed. An error ends the session.
func (s *session) recordSessionState(effects sqlscan.Flags, customSettings []string) error {
	var err error
	wasPinned := s.isPinned
	if !wasPinned && effects.Has(sqlscan.FlagMayPin|sqlscan.FlagHidesSettingName) || wasPinned && effects.Has(sqlscan.FlagMayUnpin|sqlscan.FlagDefault) {
		hasState := s.hasHiddenSettings
		if !hasState {
			hasState, err = s.backend.HasPinningState()
		}
		s.setPinned(hasState)
	}
	if err == nil && s.isPinned {
		// A pinned session changes its tenant without attaching the backend again.
		err = s.backend.ResetTenantAssignment()
	}
	if err == nil && s.isPinned {
		err = s.backend.PrepareSequenceState(s.isSequenceReader())
	}
	// EXECUTE and cursors can change settings while the session is pinned.
	if err == nil && (effects.Has(sqlscan.FlagChangesSettings) || wasPinned && !s.isPinned) {
		var settings *pool.Settings
		settings, err = s.backend.RecordSettings(customSettings, s.settings.startup)
		if err == nil {
			s.settings.setCurrent(settings)
			s.router.pools.SettingNames.AddSettings(settings)
		}
	}
	if err != nil {
		s.discardBackend()
		return newLostBackendError(err, false)
	}
	return nil
}

func (s *session) setPinned(isPinned bool) {
	if isPinned && !s.isPinned {
		pinnedSessions.Inc()
	} else if !isPinned && s.isPinned {
		pinnedSessions.Dec()
		s.pinningTenants = nil
	}
	s.isPinned = isPinned
}

// settleLease records the state of the client's last backend, if that is necessary before a request
// to next. The backend is then attached, and the session is pinned if the state cannot be carried.
func (s *session) settleLease(next *pool.Pool) error {
	own := s.poolClient.Settle(next)
	if own != nil {
		s.backend, s.group, s.isSynchronized = own, own.GetGroup(), true
	}
	// The pool's interruption has been served, and must not end a later read.
	s.client.clearInterruption()
	if s.poolClient.HasLostState() {
		return newLostStateError()
	}
	if own == nil {
		return nil
	}
	if err := s.recordSessionState(allEffects, nil); err != nil {
		return err
	}
	if s.isPinned && own.IsStandby {
		return newFatalError(pgerrcode.ReadOnlySQLTransaction, "a function has created session state on a standby, where it cannot be kept")
	}
	return nil
}

// serveRecall records the state of a backend that the pool has reserved for the idle client.
func (s *session) serveRecall() error {
	s.takeBuffers()
	defer s.releaseBuffers()
	if err := s.settleLease(nil); err != nil || s.backend == nil {
		return err
	}
	s.relayBackendReports()
	if !s.isPinned {
		s.releaseBackend(true)
	}
	return s.client.Flush()
}

// endLease releases the locks and temporary objects of a client that has disconnected.
func (s *session) endLease() {
	own := s.poolClient.Settle(nil)
	if own == nil {
		return
	}
	if hasState, err := own.HasPinningState(); hasState || err != nil {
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
