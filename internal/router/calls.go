package router

import (
	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// findCallEffects returns those of a statement, of the functions that it names, and of the cell's views, policies and triggers.
func findCallEffects(group *pool.Group, info *sqlscan.Statement, sql string, hasBackslashEscapes bool) cellcode.CallEffects {
	effects := cellcode.CallEffects{ResetSettings: info.ResetSettings, ChangesProcess: info.Flags.Has(sqlscan.FlagChangesProcess)}
	if !info.Kind.AccessesData() {
		return effects
	}
	// FROM and TABLE imply FlagConditional, so a long INSERT ... VALUES is not searched.
	if info.Flags.Has(sqlscan.FlagConditional) && group.Catalog.NamesTenantSequence(sql, hasBackslashEscapes) {
		effects.Flags |= sqlscan.FlagReadsSequencePosition
	}
	if info.Flags.Has(sqlscan.FlagConditional) && group.Catalog.ReadsSeedingView(sql, hasBackslashEscapes) {
		effects.Flags |= sqlscan.FlagSeedsRandom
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
	effects = effects.Merge(group.Catalog.GetHiddenState().FindEffects(info, sql, hasBackslashEscapes))
	if effects.AssignsComputedName {
		effects.ReadsRows = effects.ReadsRows || sqlscan.ReadsRows(sql, hasBackslashEscapes, true)
		effects.Flags |= effects.GetRowFlags()
	}
	return effects.Merge(group.Catalog.GetImplicitEffects(mayWrite))
}

// checkCalls records the effects of a statement's calls, or fails it. arguments are those of Bind, or nil.
func (tr *translator) checkCalls(info *sqlscan.Statement, sql string, arguments []byte) error {
	if info.Kind.AccessesData() {
		// The barrier confirms the summary, and so precedes its use.
		if err := tr.attacher.waitForStandby(); err != nil {
			return err
		}
	}
	sql = tr.settings.maskText(sql)
	tr.backend.RecordStatement()
	effects := findCallEffects(tr.group, info, sql, tr.settings.parameters.HasBackslashEscapes)
	for _, name := range listParameterSettings(info, arguments) {
		effects.Flags |= sqlscan.GetAssignmentFlags(name)
	}
	if effects.MayTakeSessionLock && tr.isPinned {
		// No hand-over will check this backend.
		effects.Flags |= sqlscan.FlagTakesSessionLock
	}
	if (effects.Flags | info.Flags).Has(sqlscan.FlagTakesSessionLock) {
		tr.backend.ExpectSessionLock()
	} else if effects.MayTakeSessionLock {
		tr.backend.RecordPossibleLock()
		tr.transaction.hasPossibleLock = true
	}
	if effects.AssignsTenant {
		return tr.failStatement(addHint(newError(pgerrcode.FeatureNotSupported, "the statement calls a function that assigns %s, which the router cannot follow", sqlscan.TenantSetting),
			"Name the tenant with SET, or with set_config in the statement itself."))
	}
	tr.guard.recordOwnRoleAssignment(info, sql, arguments)
	if err := tr.guard.checkRoleReset(info, sql, effects); err != nil {
		return err
	}
	if err := tr.checkTableLookup(info, sql, arguments); err != nil {
		return err
	}
	tr.transaction.effects |= effects.Flags
	catalog, hasEscapes := &tr.group.Catalog, tr.settings.parameters.HasBackslashEscapes
	if tr.standby != nil && ((effects.Flags | info.Flags).Has(sqlscan.FlagTakesAdvisoryLock|sqlscan.FlagReadsSequencePosition|unreadableEffects) || effects.NeedsPrimary ||
		info.Kind.AccessesData() && (catalog.NamesSequenceRelation(sql, hasEscapes) || catalog.ReadsServerState(sql, hasEscapes))) {
		return tr.refuseStandbyLock()
	}
	// A transaction block on a standby is READ ONLY, so the primary would refuse its write too.
	if tr.standby != nil && effects.MayHideWrite && !tr.transaction.isExplicit() {
		return tr.scheduleRetry(retry{reason: retryOnPrimary, cell: tr.group.Address.Name})
	}
	if effects.ReadsSequenceState || info.Flags.Has(sqlscan.FlagReadsSequenceState) {
		if err := tr.state.checkSequenceRead(); err != nil {
			return err
		}
	}
	if err := tr.attacher.checkSettingReads(info, sql, arguments, effects); err != nil {
		return err
	}
	if info.Kind.AccessesData() {
		tr.backend.RecordDataAccess()
	}
	tr.backend.IsProcessChanged = tr.backend.IsProcessChanged || effects.ChangesProcess || effects.Flags.Has(sqlscan.FlagSeedsRandom)
	if effects.ChangesProcess {
		if err := tr.recordProcessAccess(); err != nil {
			return err
		}
	}
	names := tr.listComputedNames(effects.NamePrefixes, sql, arguments)
	if t := &tr.transaction; len(names) > 0 {
		t.effects, t.customSettings = t.effects|sqlscan.FlagChangesSettings, append(t.customSettings, names...)
	}
	return nil
}

// listComputedNames returns the names of settings that one of prefixes can form with a constant or a parameter of a statement.
func (tr *translator) listComputedNames(prefixes []string, sql string, arguments []byte) (names []string) {
	for _, prefix := range prefixes {
		for _, constant := range sqlscan.ListStrings(sql, tr.settings.parameters.HasBackslashEscapes) {
			names = sqlscan.AppendSettingNames(names, prefix+constant)
		}
		for _, value := range listParameters(arguments) {
			names = sqlscan.AppendSettingNames(names, prefix+string(value))
		}
	}
	return names
}

// listParameterSettings returns the values of the parameters that name a setting in a statement's calls of set_config.
func listParameterSettings(info *sqlscan.Statement, arguments []byte) (names []string) {
	for _, call := range info.SetConfigCalls {
		if call.Name.Parameter == 0 {
			continue
		}
		if values := listParameters(arguments); call.Name.Parameter <= len(values) {
			names = append(names, string(values[call.Name.Parameter-1]))
		}
	}
	return names
}
