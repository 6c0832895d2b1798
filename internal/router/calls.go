package router

import (
	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// findCallEffects returns those of a statement, of the functions that it names, and of the cell's views, policies and triggers.
func findCallEffects(group *pool.Group, info *sqlscan.Statement, sql string, hasBackslashEscapes bool) pool.CallEffects {
	effects := pool.CallEffects{ResetSettings: info.ResetSettings, ChangesProcess: info.Flags.Has(sqlscan.FlagChangesProcess)}
	if !info.Kind.AccessesData() {
		return effects
	}
	// FROM and TABLE imply FlagConditional, so a long INSERT ... VALUES is not searched.
	if info.Flags.Has(sqlscan.FlagConditional) && group.Catalog.NamesTenantSequence(sql, hasBackslashEscapes) {
		effects.Flags |= sqlscan.FlagReadsSequencePosition
	}
	mayWrite := info.Kind != sqlscan.KindSelect || info.Flags.Has(sqlscan.FlagWrites)
	if byFunction := group.Catalog.GetCallEffects(); len(byFunction) > 0 {
		for _, function := range sqlscan.ListCalledFunctions(sql, hasBackslashEscapes) {
			mayWrite = mayWrite || group.Catalog.HasFunction(function)
			if called, hasEffects := byFunction[function]; hasEffects {
				effects = effects.Merge(called)
			}
		}
	}
	return effects.Merge(group.Catalog.GetImplicitEffects(mayWrite))
}

// admitCalls records the effects of a statement's calls, or fails it. arguments are those of Bind, or nil.
func (tr *translator) admitCalls(info *sqlscan.Statement, sql string, arguments []byte) error {
	sql = tr.settings.maskText(sql)
	effects := findCallEffects(tr.group, info, sql, tr.settings.parameters.HasBackslashEscapes)
	if effects.AssignsTenant {
		return tr.failStatement(addHint(newError(pgerrcode.FeatureNotSupported, "the statement calls a function that assigns %s, which the router cannot follow", sqlscan.TenantSetting),
			"Name the tenant with SET, or with set_config in the statement itself."))
	}
	tr.transaction.effects |= effects.Flags
	if tr.standby != nil && ((effects.Flags | info.Flags).Has(sqlscan.FlagTakesAdvisoryLock|sqlscan.FlagReadsSequencePosition) ||
		info.Kind.AccessesData() && tr.group.Catalog.NamesSequenceRelation(sql, tr.settings.parameters.HasBackslashEscapes)) {
		return tr.refuseStandbyLock()
	}
	// A transaction block on a standby is READ ONLY, so the primary would refuse its write too.
	if tr.standby != nil && effects.MayHideWrite && !tr.transaction.isExplicit {
		return tr.scheduleRetry(retry{reason: retryOnPrimary, cell: tr.group.Address.Name})
	}
	if effects.ReadsSequenceState || info.Flags.Has(sqlscan.FlagReadsSequenceState) {
		if err := tr.state.admitSequenceRead(); err != nil {
			return err
		}
	}
	if (effects.Flags | info.Flags).Has(sqlscan.FlagReadsRandom) {
		if err := tr.state.admitRandomRead(); err != nil {
			return err
		}
	}
	if err := tr.attacher.admitSettingReads(info, sql); err != nil {
		return err
	}
	if info.Kind.AccessesData() {
		tr.backend.RecordDataAccess()
	}
	tr.backend.IsProcessChanged = tr.backend.IsProcessChanged || effects.ChangesProcess
	tr.mayKnowServerProcessID = tr.mayKnowServerProcessID || effects.ChangesProcess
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
