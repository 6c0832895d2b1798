package router

import (
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// findCallEffects returns those of the cell's functions that a statement names.
func (s *session) findCallEffects(info *sqlscan.Statement, sql string) pool.CallEffects {
	effects := pool.CallEffects{ResetSettings: info.ResetSettings, ChangesProcess: info.Flags.Has(sqlscan.FlagChangesProcess)}
	byFunction := s.group.Catalog.GetCallEffects()
	if len(byFunction) == 0 || !info.Kind.AccessesData() {
		return effects
	}
	for _, function := range sqlscan.ListCalledFunctions(sql, s.parameters.HasBackslashEscapes) {
		if called, hasEffects := byFunction[function]; hasEffects {
			effects = effects.Merge(called)
		}
	}
	return effects
}

// admitCalls records the effects of a statement's calls, or fails it. arguments are those of Bind, or nil.
func (s *session) admitCalls(info *sqlscan.Statement, sql string, arguments []byte) error {
	s.recordReplayRisks(info, sql)
	effects := s.findCallEffects(info, sql)
	if effects.AssignsTenant {
		return s.failStatement(addHint(newError(pgerrcode.FeatureNotSupported, "the statement calls a function that assigns %s, which the router cannot follow", sqlscan.TenantSetting),
			"Name the tenant with SET, or with set_config in the statement itself."))
	}
	if effects.ReadsSequenceState || info.Flags.Has(sqlscan.FlagReadsSequenceState) {
		if err := s.admitSequenceRead(); err != nil {
			return err
		}
	}
	if info.Kind.AccessesData() {
		s.backend.RecordDataAccess()
	}
	s.backend.IsProcessChanged = s.backend.IsProcessChanged || effects.ChangesProcess
	var names []string
	for _, prefix := range effects.NamePrefixes {
		for _, constant := range sqlscan.ListStrings(sql, s.parameters.HasBackslashEscapes) {
			names = sqlscan.AppendSettingNames(names, prefix+constant)
		}
		for _, value := range listParameters(arguments) {
			names = sqlscan.AppendSettingNames(names, prefix+string(value))
		}
	}
	if t := &s.transaction; len(names) > 0 {
		t.effects, t.customSettings = t.effects|sqlscan.FlagChangesSettings, append(t.customSettings, names...)
	}
	return nil
}

// formatStartupAssignment returns the query that must follow a statement which can reset settings, or "".
// On a direct connection they return to the client's startup values, but a backend was opened without those.
func (s *session) formatStartupAssignment(info *sqlscan.Statement, sql string) string {
	if len(s.startupSettings.Values) == 0 {
		return ""
	}
	if info.Kind.AccessesData() {
		values := s.selectStartupValues(s.findCallEffects(info, sql).ResetSettings, false)
		// An empty value that the client has assigned looks like a reset one.
		maps.DeleteFunc(values, func(name, _ string) bool {
			return s.settings.Values[name] == "" || name == "role" && s.settings.Values[name] == "none"
		})
		if len(values) == 0 {
			return ""
		}
		return pool.FormatRestoration(values)
	}
	if info.Argument == "" || info.Kind != sqlscan.KindSetup && info.Kind != sqlscan.KindSession {
		return ""
	}
	values := s.selectStartupValues([]string{info.Argument}, info.Kind == sqlscan.KindSession)
	if len(values) == 0 {
		return ""
	}
	return pool.FormatAssignment(values, info.Flags.Has(sqlscan.FlagLocal))
}

// selectStartupValues returns those of resetNames. RESET ALL leaves the role and the session's user, and DISCARD ALL does not.
func (s *session) selectStartupValues(resetNames []string, isDiscard bool) map[string]string {
	if len(resetNames) == 0 {
		return nil
	}
	values, isAll := maps.Clone(s.startupSettings.Values), slices.Contains(resetNames, sqlscan.AllSettings)
	maps.DeleteFunc(values, func(name, _ string) bool {
		return !slices.Contains(resetNames, name) && (!isAll || !isDiscard && (name == "role" || name == "session_authorization"))
	})
	return values
}

// restoreStartupSettings queues formatStartupAssignment's query, if there is one.
func (s *session) restoreStartupSettings(info *sqlscan.Statement, sql string) {
	if assignment := s.formatStartupAssignment(info, sql); assignment != "" {
		s.sendInternal(pool.NewInternalStatement(assignment), noArguments, originRouter)
	}
}
