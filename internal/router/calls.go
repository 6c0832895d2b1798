package router

import (
	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// findCallEffects returns those of the cell's functions that a statement names.
func findCallEffects(group *pool.Group, info *sqlscan.Statement, sql string, hasBackslashEscapes bool) pool.CallEffects {
	effects := pool.CallEffects{ResetSettings: info.ResetSettings, ChangesProcess: info.Flags.Has(sqlscan.FlagChangesProcess)}
	byFunction := group.Catalog.GetCallEffects()
	if len(byFunction) == 0 || !info.Kind.AccessesData() {
		return effects
	}
	for _, function := range sqlscan.ListCalledFunctions(sql, hasBackslashEscapes) {
		if called, hasEffects := byFunction[function]; hasEffects {
			effects = effects.Merge(called)
		}
	}
	return effects
}

// admitCalls records the effects of a statement's calls, or fails it. arguments are those of Bind, or nil.
func (tr *translator) admitCalls(info *sqlscan.Statement, sql string, arguments []byte) error {
	tr.guard.recordReplayRisks(info, sql)
	effects := findCallEffects(tr.group, info, sql, tr.settings.parameters.HasBackslashEscapes)
	if effects.AssignsTenant {
		return tr.failStatement(addHint(newError(pgerrcode.FeatureNotSupported, "the statement calls a function that assigns %s, which the router cannot follow", sqlscan.TenantSetting),
			"Name the tenant with SET, or with set_config in the statement itself."))
	}
	if effects.ReadsSequenceState || info.Flags.Has(sqlscan.FlagReadsSequenceState) {
		if err := tr.state.admitSequenceRead(); err != nil {
			return err
		}
	}
	if info.Kind.AccessesData() {
		tr.backend.RecordDataAccess()
	}
	tr.backend.IsProcessChanged = tr.backend.IsProcessChanged || effects.ChangesProcess
	var names []string
	for _, prefix := range effects.NamePrefixes {
		for _, constant := range sqlscan.ListStrings(sql, tr.settings.parameters.HasBackslashEscapes) {
			names = sqlscan.AppendSettingNames(names, prefix+constant)
		}
		for _, value := range listParameters(arguments) {
			names = sqlscan.AppendSettingNames(names, prefix+string(value))
		}
	}
	if t := &tr.transaction; len(names) > 0 {
		t.effects, t.customSettings = t.effects|sqlscan.FlagChangesSettings, append(t.customSettings, names...)
	}
	return nil
}

// restoreStartupSettings queues formatStartupAssignment's query, if there is one.
func (tr *translator) restoreStartupSettings(info *sqlscan.Statement, sql string) {
	if assignment := tr.settings.formatStartupAssignment(tr.group, info, sql); assignment != "" {
		tr.sendInternal(pool.NewInternalStatement(assignment), noArguments, originRouter)
	}
}
