package pool

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

const (
	// maxLearnedNameCount bounds the names of custom settings that a router collects from statements.
	maxLearnedNameCount = 500

	// isUnlistedSettingSQL is true if the setting in the column name exists, but not in pg_settings.
	isUnlistedSettingSQL = `'NO_SHOW_ALL' OPERATOR(pg_catalog.=) ANY (pg_catalog.pg_settings_get_flags(name))`
)

// StateCatalog knows what session state the functions, views and policies of a cell can create.
// It selects the checks of a hand-over, which decide who keeps a backend. The reset does not depend on it.
type StateCatalog struct {
	group   *Group
	learned *SettingNames

	code atomic.Pointer[cellcode.Summary]
	// analysis is nil while code is cellcode.Unknown. It is stored after code, so its versions are never too recent for that.
	analysis atomic.Pointer[cellcode.Analysis]
	checks   atomic.Pointer[handOverChecks]
	catalogRefresh
}

// handOverChecks are the statements for one summary and one set of learned names.
type handOverChecks struct {
	code        *cellcode.Summary
	learned     *nameSet
	customNames []string
	statements  [cellcode.AllRisks + 1]*Statement
	// fingerprint hashes the values of all known settings. It is nil if no code changes them, or if their names are unknown.
	fingerprint *Statement
}

// GetRisks returns the risks of the cell's code, as last read.
func (c *StateCatalog) GetRisks() cellcode.Risks { return c.code.Load().Risks }

// GetCallEffects returns the functions whose calls need the router's attention, by name.
func (c *StateCatalog) GetCallEffects() map[string]cellcode.CallEffects {
	return c.code.Load().CallEffects
}

// GetImplicitEffects returns the Flags and ResetSettings of the code that a statement can run without naming it. mayWrite adds triggers and defaults.
func (c *StateCatalog) GetImplicitEffects(mayWrite bool) cellcode.CallEffects {
	if mayWrite {
		return c.code.Load().WriteEffects
	}
	return c.code.Load().ReadEffects
}

// GetHiddenState says which statements can take a session-level advisory lock, or define a custom setting, through the cell's code.
func (c *StateCatalog) GetHiddenState() cellcode.HiddenState { return c.code.Load().HiddenState }

// HasFunction reports whether the cell has a function of that name, in another language than C.
func (c *StateCatalog) HasFunction(name string) bool { return c.code.Load().FunctionNames[name] }

// mayBeVolatile reports whether one of functions can have a side effect.
func (c *StateCatalog) mayBeVolatile(functions []string) bool {
	code := c.code.Load()
	return slices.ContainsFunc(functions, func(name string) bool { return code == cellcode.Unknown || code.VolatileNames[name] })
}

// HasRuleOrDeferrableTrigger reports whether the application has a rule on INSERT, UPDATE or DELETE, or a trigger that can run at a commit.
func (c *StateCatalog) HasRuleOrDeferrableTrigger() bool {
	return c.code.Load().HasRuleOrDeferrableTrigger
}

// HasGlobalTables reports whether the cell has global tables.
func (c *StateCatalog) HasGlobalTables() bool { return c.code.Load().HasGlobalTables }

// NamesTenantSequence reports whether sql can read a tenant's own sequence as a relation.
func (c *StateCatalog) NamesTenantSequence(sql string, hasBackslashEscapes bool) bool {
	relations := &c.code.Load().SequenceRelations
	return relations.TenantPattern != "" && sqlscan.HasReadRelation(sql, hasBackslashEscapes, relations.IsTenantSequence)
}

// NamesSequenceRelation reports whether sql can read any sequence as a relation, or a view of one.
func (c *StateCatalog) NamesSequenceRelation(sql string, hasBackslashEscapes bool) bool {
	return sqlscan.HasReadRelation(sql, hasBackslashEscapes, c.code.Load().SequenceRelations.HasRelation)
}

// ReadsSeedingView reports whether sql can read a view that calls setseed.
func (c *StateCatalog) ReadsSeedingView(sql string, hasBackslashEscapes bool) bool {
	return c.code.Load().ReadsSeedingView(sql, hasBackslashEscapes)
}

// ReadsServerState reports whether sql can read state that a standby does not receive.
func (c *StateCatalog) ReadsServerState(sql string, hasBackslashEscapes bool) bool {
	return c.code.Load().ReadsServerState(sql, hasBackslashEscapes)
}

// getStamp returns that of the summary, or an earlier one.
func (c *StateCatalog) getStamp() cellcode.Stamp {
	if analysis := c.analysis.Load(); analysis != nil {
		return analysis.Stamp
	}
	return cellcode.Stamp{CodeVersion: cellcode.UnknownVersion, LockVersion: cellcode.UnknownVersion}
}

func (c *StateCatalog) getChecks() *handOverChecks {
	code, learned, previous := c.code.Load(), c.learned.names.Load(), c.checks.Load()
	if previous != nil && previous.code == code && previous.learned == learned {
		return previous
	}
	names := slices.Clone(code.CustomNames)
	if learned != nil {
		names = slices.AppendSeq(names, maps.Keys(*learned))
	}
	slices.Sort(names)
	names = slices.DeleteFunc(slices.Compact(names), func(name string) bool { return slices.Contains(guardSettings, name) })
	checks := &handOverChecks{code: code, learned: learned, customNames: names}
	// A custom setting that was never assigned and one that was reset must give the same result.
	// An extension's settings are listed once the backend has loaded its library. Reading one by name can need a privilege, so the
	// last branch takes them from the server's list. That is slow, and its one-time filter omits it unless one of lateNames is listed.
	lateNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(code.ListedNames, name) })
	fingerprintSQL := `SELECT pg_catalog.md5(pg_catalog.string_agg(CASE WHEN pg_catalog.current_setting(name, true) OPERATOR(pg_catalog.<>) ''
			THEN name OPERATOR(pg_catalog.||) pg_catalog.current_setting(name, true) END, '|'))
		FROM (SELECT pg_catalog.unnest(` + pg.QuoteLiteral("{"+strings.Join(append([]string{"role", "session_authorization"}, code.ListedNames...), ",")+"}") + `::pg_catalog.text[])
		UNION ALL SELECT name FROM pg_catalog.unnest(` + EncodeTextArray(names) + `) AS name WHERE ` + isUnlistedSettingSQL + `
		UNION ALL SELECT name FROM pg_catalog.pg_show_all_settings() WHERE source OPERATOR(pg_catalog.=) 'session'
			AND context OPERATOR(pg_catalog.=) 'user' AND pg_catalog.strpos(name, '.') OPERATOR(pg_catalog.>) 0
			AND EXISTS (SELECT FROM pg_catalog.unnest(` + EncodeTextArray(lateNames) + `) AS name WHERE NOT ` + isUnlistedSettingSQL + `)) AS names (name)`
	if code != cellcode.Unknown && code.Risks&cellcode.RiskSettings != 0 {
		checks.fingerprint = NewInternalStatement(fingerprintSQL)
	}
	for risks := range checks.statements {
		checks.statements[risks] = newCheckStatement(cellcode.Risks(risks), fingerprintSQL)
	}
	if !c.checks.CompareAndSwap(previous, checks) {
		return c.getChecks()
	}
	return checks
}

type nameSet map[string]bool

// SettingNames collects the names of custom settings that clients use. A function can compute a name that no code contains.
type SettingNames struct {
	mutex sync.Mutex
	names atomic.Pointer[nameSet]
}

// AddNames records those of names that are new. Every client's queries contain them, so it omits any that could make one fail.
func (n *SettingNames) AddNames(names []string) {
	for _, name := range names {
		if known := n.names.Load(); known == nil || !(*known)[name] && len(*known) < maxLearnedNameCount {
			n.addName(name)
		}
	}
}

// AddSettings records the names of the custom ones among settings.
func (n *SettingNames) AddSettings(settings *Settings) {
	for name := range settings.Values {
		n.AddNames(sqlscan.AppendSettingNames(nil, name))
	}
}

func (n *SettingNames) addName(name string) {
	if !sqlscan.IsPlainSettingName(name) {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	extended := nameSet{strings.Clone(name): true}
	if known := n.names.Load(); known != nil {
		maps.Copy(extended, *known)
	}
	n.names.Store(&extended)
}
