package router

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const (
	maxSettingNameLength = 200
	// routeCheckInterval is how soon an idle pinned session notices that its tenant has moved.
	routeCheckInterval = 50 * time.Millisecond
)

// finishBackendRound takes over the session state that an ended transaction has left on its backend,
// and releases the backend unless some of that state cannot be carried to another.
func (s *session) finishBackendRound() error {
	isIdle := s.backend.Status == wire.StatusIdle
	if isIdle {
		if err := s.captureSessionState(); err != nil {
			s.discardBackend()
			return newLostBackendError(err, false)
		}
	}
	s.reportParameters(s.backend.Parameters)
	s.client.Output = append(s.client.Output, s.backend.Notifications...)
	s.backend.Notifications = nil
	if isIdle && !s.isPinned {
		s.releaseBackend()
	}
	return nil
}

// captureSessionState asks the server for the facts. The statements' flags only say when that is necessary.
func (s *session) captureSessionState() error {
	effects := s.transaction.effects
	if effects.Has(sqlscan.FlagChangesSettings) {
		if err := s.captureSettings(); err != nil {
			return err
		}
	}
	if !s.isPinned && effects.Has(sqlscan.FlagMayPin) || s.isPinned && effects.Has(sqlscan.FlagMayUnpin) {
		hasState, err := s.backend.HasSessionState()
		if err != nil {
			return err
		}
		if hasState && !s.isPinned {
			pinnedSessions.Inc()
		} else if !hasState && s.isPinned {
			pinnedSessions.Dec()
		}
		s.isPinned = hasState
	}
	return nil
}

func (s *session) captureSettings() error {
	names := slices.AppendSeq(slices.Clone(s.transaction.customSettings), maps.Keys(s.settings.Values))
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.Contains(name, ".") || name == sqlscan.TenantSetting
	})
	slices.Sort(names)
	s.backend.InvalidateSettings()
	assigned, err := s.backend.ReadSettings(slices.Compact(names))
	if err != nil {
		return err
	}
	// RESET returns a setting to its startup value, which the backend does not know.
	values := maps.Clone(s.startupSettings.Values)
	maps.Copy(values, assigned)
	s.settings = pool.NewSettings(values)
	return s.backend.ApplySettings(s.settings)
}

// recordParameter handles a ParameterStatus, which also reveals some changes made inside functions.
func (s *session) recordParameter(message wire.Message) {
	s.backend.RecordParameter(message)
	s.transaction.effects |= sqlscan.FlagChangesSettings
}

// relayNotifications serves the backend of a pinned session until the client sends a message.
func (s *session) relayNotifications() error {
	if err := s.checkPinnedRoute(); err != nil || s.client.HasInput() {
		return err
	}
	backend := s.backend
	var hasClientSpoken atomic.Bool
	var watcher sync.WaitGroup
	watcher.Go(func() {
		// The session's next read repeats any error.
		_, _ = s.client.PeekMessage()
		hasClientSpoken.Store(true)
		_ = backend.SetReadDeadline(time.Now())
	})
	for {
		_ = backend.SetReadDeadline(time.Now().Add(routeCheckInterval))
		if hasClientSpoken.Load() {
			watcher.Wait()
			return backend.SetReadDeadline(time.Time{})
		}
		if err := s.relayNotification(); err != nil {
			// The watcher ends when the client's connection is closed.
			return err
		}
	}
}

func (s *session) relayNotification() error {
	switch message, err := s.backend.ReadMessage(); {
	case isTimeout(err):
	case err != nil:
		return newLostBackendError(err, false)
	case message.GetType() == wire.ErrorResponse:
		return newLostBackendError(wire.DecodeError(message), false)
	case message.GetType() == wire.ParameterStatus:
		s.backend.RecordParameter(message)
	default:
		if _, err := s.client.Write(message); err != nil {
			return err
		}
	}
	return s.checkPinnedRoute()
}

// checkPinnedRoute ends a pinned session whose tenant has moved. An open transaction is left to the guard.
func (s *session) checkPinnedRoute() error {
	t := &s.transaction
	if t.tenant == nil || t.isExplicit || t.isStarted || t.tenant.GetRoute().Cell == s.group.Address.Name {
		return nil
	}
	return s.newPinnedCutoverError()
}

func (s *session) newPinnedCutoverError() *pgconn.PgError {
	failure := newFatalError(pgerrcode.SerializationFailure, "tenant %q has moved to another cell, and the state of this session cannot follow it", s.transaction.tenant.Key)
	failure.Detail = "The session uses LISTEN, temporary objects, session advisory locks, WITH HOLD cursors or PREPARE."
	return addHint(failure, "Reconnect and retry.")
}
