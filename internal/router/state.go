package router

import (
	"maps"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
	"github.com/cellshift/cellshift/internal/router/wire"
)

const maxSettingNameLength = 200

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
	s.setSettings(pool.NewSettings(values))
	return s.backend.ApplySettings(s.settings)
}

// recordParameter handles a ParameterStatus, which also reveals some changes made inside functions.
func (s *session) recordParameter(message wire.Message) {
	s.backend.RecordParameter(message)
	s.transaction.effects |= sqlscan.FlagChangesSettings
}
