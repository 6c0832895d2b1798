package cellcode

import (
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// These are the languages of the rows of codeSQL that have no code.
const (
	// cachedSequenceMarker reports a sequence with a CACHE above 1.
	cachedSequenceMarker = "cached sequence"
	// tenantSequenceMarker has the result of tenancy.SequenceRules.FormatReadPattern.
	tenantSequenceMarker = "tenant sequence"
	// sequenceRelationMarker has the schema and the name of a sequence, or of a view that reads one.
	sequenceRelationMarker = "sequence relation"
	// seedingViewMarker has the name of a view that calls setseed, or reads such a view.
	seedingViewMarker = "seeding view"
	// serverViewMarker has the name of a view of serverViewsSQL, or of one that reads such a view.
	serverViewMarker = "server view"
	// unloggedTableMarker reports an unlogged relation of the application.
	unloggedTableMarker = "unlogged table"
	// ruleOrTriggerMarker reports a rule that is not a view's, or a deferrable trigger of the application.
	ruleOrTriggerMarker = "rule or trigger"
	// globalTableMarker reports a cell with global tables.
	globalTableMarker = "global table"
	// implicitCallMarker names a function that a trigger, view or other object calls. Its last column is true if only a write does so.
	implicitCallMarker = "implicit call"
	// compiledFunctionMarker names a function in C that can read sequence state. One that is PARALLEL SAFE or IMMUTABLE must not.
	compiledFunctionMarker = "compiled function"
	// volatileFunctionMarker names a function that is VOLATILE, or a STABLE one of the application, which can call such.
	volatileFunctionMarker = "volatile function"
	// lockSourceMarker has code that only findHiddenState needs. Without a name, no statement shows its call.
	lockSourceMarker = "lock source"
	// eventTriggerMarker has a call of an event trigger's function.
	eventTriggerMarker = "event trigger"
	// noLockMarker has the name of functions that all have NoLockDeclaration.
	noLockMarker = "no lock"
)

var sequenceReadPattern = regexp.MustCompile(`(?i)\b(currval|lastval)\b`)

// hiddenWritePattern matches code that can catch a standby's refusal of a write, or call code that no text shows.
var hiddenWritePattern = regexp.MustCompile(
	`(?i)\b(others|sqlstate|read_only_sql_transaction|invalid_transaction_state|feature_not_supported|object_not_in_prerequisite_state|execute)\b`)

// rowSourcePattern matches code that can take the name of a setting from a row, which no argument or constant shows.
var rowSourcePattern = regexp.MustCompile(`(?i)\b(from|fetch|table)\b`)

// dateConstantPattern matches the start of a constant that is a date.
var dateConstantPattern = regexp.MustCompile(`(?i)'\s*(\d+[-/.]\d+[-/.]\d+|\d{8}\b|today|tomorrow|yesterday|[a-z]{3,9} \d+,? \d{4}|\d+ [a-z]{3,9} \d{4})`)

var statementOrCursorPattern = regexp.MustCompile(`(?i)prepare\b|hold\b`)

// Risks are the kinds of session state that a statement can create without showing it in its text.
type Risks uint8

// Kinds of risk.
const (
	// RiskSettings is a session-level change of a setting or of the role.
	RiskSettings Risks = 1 << iota
	// RiskPinningState is state that cannot move to another backend.
	RiskPinningState
	// RiskStatementOrCursor is the part of that state which only a list of the backend's statements and cursors shows. It implies RiskPinningState.
	RiskStatementOrCursor
	// RiskSessionLock is a session-level advisory lock. It belongs to a backend that has run code of HiddenState.PossibleLockers.
	RiskSessionLock
	// AllRisks has every kind.
	AllRisks = RiskSettings | RiskPinningState | RiskStatementOrCursor | RiskSessionLock
)

// Summary is what a router knows about the functions, views and policies of a cell.
type Summary struct {
	// Hash is equal for summaries of equal code.
	Hash                     int64
	Risks                    Risks
	ListedNames, CustomNames []string
	CallEffects              map[string]CallEffects
	FunctionNames            map[string]bool
	// VolatileNames are those of volatileFunctionMarker.
	VolatileNames map[string]bool
	// NullableNames are the names of sqlscan.FindNullableSettings, with the required ones.
	NullableNames []string
	// ReadEffects and WriteEffects are the Flags and ResetSettings of the code that a statement can run without naming it. The latter include triggers and defaults.
	ReadEffects, WriteEffects CallEffects
	// PlansHoldSettings means that an immutable function reads a setting, whose value the planner then stores in a plan.
	PlansHoldSettings bool
	// HasDateConstant means that a function in PL/pgSQL or SQL has one, which its cached plan holds.
	HasDateConstant bool
	// ReadsSequenceState means that some code names currval or lastval, or can call them for a statement that does not name that code.
	HasCachedSequence, ReadsSequenceState       bool
	HasRuleOrDeferrableTrigger, HasGlobalTables bool
	SequenceRelations                           SequenceRelations
	// SeedingViews are the names of seedingViewMarker. As a part of ReadEffects, one unused view would pin every session.
	SeedingViews []string
	// ServerViews are the names of serverViewMarker.
	ServerViews []string
	HiddenState HiddenState
}

// ReadsSeedingView reports whether sql can read a view that calls setseed.
func (s *Summary) ReadsSeedingView(sql string, hasBackslashEscapes bool) bool {
	return len(s.SeedingViews) > 0 && sqlscan.HasReadRelation(sql, hasBackslashEscapes, func(relation sqlscan.RelationName) bool {
		return slices.Contains(s.SeedingViews, relation.Name)
	})
}

// serverLocalFlags are the effects that reach only the sessions of one server.
const serverLocalFlags = sqlscan.FlagNotifies | sqlscan.FlagTakesAdvisoryLock

// Unknown assumes the worst of code that could not be read.
var Unknown = &Summary{
	Risks: AllRisks, PlansHoldSettings: true, HasRuleOrDeferrableTrigger: true,
	ReadEffects: CallEffects{Flags: serverLocalFlags}, WriteEffects: CallEffects{Flags: serverLocalFlags},
	HiddenState: HiddenState{Lockers: map[sqlscan.CallKey]bool{sqlscan.CallOfRead: true}, Assigners: map[sqlscan.CallKey]bool{sqlscan.CallOfRead: true}},
}

// CallEffects are what a function can do, by itself or through others, that no check of a hand-over finds.
type CallEffects struct {
	// NamePrefixes are those that it can add to an argument to make the name of a setting.
	NamePrefixes []string
	// ResetSettings are those of sqlscan.Statement.
	ResetSettings  []string
	AssignsTenant  bool
	ChangesProcess bool
	// ReadsSequenceState includes SQL that the function does not show.
	ReadsSequenceState bool
	// AssignsComputedName means that it assigns a setting for the session under a name that is no constant.
	// ReadsRows means that it can get a value from a row. It is set only on a cell with code that has AssignsComputedName.
	AssignsComputedName, ReadsRows bool
	// ReadsUnknownSetting is sqlscan.NullableSettings.HasUnknownName.
	ReadsUnknownSetting bool
	// Only HiddenState.FindEffects sets these.
	MayDefineSetting, MayTakeSessionLock bool
	// MayHideWrite means that the call can succeed on a standby without a write that it makes on a primary.
	MayHideWrite bool
	// NeedsPrimary means that even a read can give another result on a standby: it reads the server's state, or can catch the refusal of an unlogged table.
	NeedsPrimary bool
	// Flags is a subset of serverLocalFlags, FlagSeedsRandom, FlagMayUnpin, FlagHidesSettingName, FlagComputesSettingName, FlagReadsSequencePosition and FlagWritesUnfenced.
	Flags sqlscan.Flags
}

func newCallEffects(code string, scanned sqlscan.Statement) CallEffects {
	effects := CallEffects{
		Flags:         scanned.Flags & (serverLocalFlags | sqlscan.FlagWritesUnfenced | sqlscan.FlagMayUnpin | sqlscan.FlagComputesSettingName | sqlscan.FlagReadsSequencePosition | sqlscan.FlagSeedsRandom),
		ResetSettings: scanned.ResetSettings, ChangesProcess: scanned.Flags.Has(sqlscan.FlagChangesProcess),
		ReadsSequenceState: scanned.Flags.Has(sqlscan.FlagReadsSequenceState),
		AssignsTenant:      slices.ContainsFunc(scanned.SetConfigCalls, func(call sqlscan.SetConfigCall) bool { return call.Name.Text == sqlscan.TenantSetting }),
	}
	if scanned.Flags.Has(sqlscan.FlagHidesSettingName | sqlscan.FlagRunsDynamicSQL) {
		effects.NamePrefixes = append(sqlscan.ListSettingPrefixes(code), "")
	}
	if rowSourcePattern.MatchString(code) {
		// Unlike ReadsRows, this includes the dynamic SQL of the assigning function itself.
		effects.Flags |= scanned.Flags & sqlscan.FlagHidesSettingName
	}
	effects.AssignsComputedName = scanned.Flags.Has(sqlscan.FlagHidesSettingName)
	for _, call := range scanned.SetConfigCalls {
		// The parameter is the function's.
		if call.Name.Parameter != 0 {
			effects.Flags |= sqlscan.FlagComputesSettingName
			effects.AssignsComputedName = effects.AssignsComputedName || call.IsLocal.IsComputed || !sqlscan.IsTrue(call.IsLocal.Text)
		}
	}
	if effects.AssignsComputedName && len(effects.NamePrefixes) == 0 {
		effects.NamePrefixes = []string{""}
	}
	return effects
}

// Merge returns the effects of both calls.
func (e CallEffects) Merge(other CallEffects) CallEffects {
	return CallEffects{
		NamePrefixes: MergeSets(e.NamePrefixes, other.NamePrefixes), ResetSettings: MergeSets(e.ResetSettings, other.ResetSettings),
		AssignsTenant: e.AssignsTenant || other.AssignsTenant, ChangesProcess: e.ChangesProcess || other.ChangesProcess,
		AssignsComputedName: e.AssignsComputedName || other.AssignsComputedName, ReadsRows: e.ReadsRows || other.ReadsRows, ReadsUnknownSetting: e.ReadsUnknownSetting || other.ReadsUnknownSetting,
		MayDefineSetting: e.MayDefineSetting || other.MayDefineSetting, MayTakeSessionLock: e.MayTakeSessionLock || other.MayTakeSessionLock,
		ReadsSequenceState: e.ReadsSequenceState || other.ReadsSequenceState, MayHideWrite: e.MayHideWrite || other.MayHideWrite,
		NeedsPrimary: e.NeedsPrimary || other.NeedsPrimary, Flags: e.Flags | other.Flags,
	}
}

// GetRowFlags returns the effects to expect because the name of a setting can come from a row, which no text or argument shows.
func (e CallEffects) GetRowFlags() sqlscan.Flags {
	if e.ReadsRows && e.AssignsComputedName {
		return sqlscan.FlagHidesSettingName
	}
	return 0
}

func (e CallEffects) isEmpty() bool {
	return len(e.NamePrefixes) == 0 && len(e.ResetSettings) == 0 && !e.AssignsTenant && !e.ChangesProcess && !e.ReadsSequenceState && !e.MayHideWrite && !e.NeedsPrimary && !e.ReadsRows && !e.ReadsUnknownSetting && e.Flags == 0
}

// MergeSets returns the sorted union.
func MergeSets(first, second []string) []string {
	if len(first)+len(second) == 0 {
		return nil
	}
	merged := slices.Concat(first, second)
	slices.Sort(merged)
	return slices.Compact(merged)
}

// callGraph relates functions by name, so overloads count as one function.
type callGraph struct {
	callers, constants map[string][]string
}

func (g callGraph) addFunction(name, code string) {
	functions, constants := sqlscan.ListCalls(code)
	g.constants[name] = append(g.constants[name], constants...)
	for _, callee := range MergeSets(functions, nil) {
		g.callers[callee] = append(g.callers[callee], name)
	}
}

// findCallers returns the functions of names, and those that call one of them directly or indirectly.
func findCallers[Name comparable](callers map[Name][]Name, names ...Name) map[Name]bool {
	found := map[Name]bool{}
	for index := 0; index < len(names); index++ {
		if name := names[index]; !found[name] {
			found[name], names = true, append(names, callers[name]...)
		}
	}
	return found
}

// summarizeCode takes the rows of codeSQL.
func summarizeCode(rows [][]string) *Summary {
	summary := &Summary{CallEffects: map[string]CallEffects{}, FunctionNames: map[string]bool{}, VolatileNames: map[string]bool{}, SequenceRelations: newSequenceRelations(rows)}
	graph := callGraph{callers: map[string][]string{}, constants: map[string][]string{}}
	ownEffects := map[string]CallEffects{}
	var immutableNames, readerNames, rowReaderNames []string
	// The value is true if a read can call the function. The empty name stands for the expressions of views, policies and defaults.
	implicitCalls := map[string]bool{"": true}
	// Each sign-up can add a sequence of its tenant, which must not change the hash.
	rows = slices.DeleteFunc(rows, func(row []string) bool {
		return row[1] == sequenceRelationMarker && summary.SequenceRelations.IsTenantSequence(parseRelationName(row[2]))
	})
	summary.Hash, summary.HiddenState = hashRows(rows), findHiddenState(rows)
	rows = slices.DeleteFunc(rows, func(row []string) bool {
		return row[1] == lockSourceMarker || row[1] == eventTriggerMarker || row[1] == noLockMarker
	})
	hasUnloggedTable := false
	for _, row := range rows {
		switch row[1] {
		case seedingViewMarker:
			summary.SeedingViews = append(summary.SeedingViews, row[2])
		case serverViewMarker:
			summary.ServerViews = append(summary.ServerViews, row[2])
		case unloggedTableMarker:
			hasUnloggedTable = true
		}
	}
	for _, row := range rows {
		name, language, text := row[0], row[1], row[2]
		if language == volatileFunctionMarker {
			summary.VolatileNames[text] = true
			continue
		}
		summary.ReadsSequenceState = summary.ReadsSequenceState || sequenceReadPattern.MatchString(text)
		switch language {
		case cachedSequenceMarker:
			summary.HasCachedSequence = true
		case tenantSequenceMarker, sequenceRelationMarker, seedingViewMarker, serverViewMarker, unloggedTableMarker:
		case ruleOrTriggerMarker:
			summary.HasRuleOrDeferrableTrigger = true
		case globalTableMarker:
			summary.HasGlobalTables = true
		case implicitCallMarker:
			implicitCalls[text] = implicitCalls[text] || row[3] != "t"
		case compiledFunctionMarker:
			ownEffects[text] = ownEffects[text].Merge(CallEffects{ReadsSequenceState: true})
		case "":
			summary.ListedNames = append(summary.ListedNames, text)
		case "sql", "plpgsql":
			scanned := sqlscan.ScanCode(text)
			if row[3] == "t" {
				// An immutable function, such as a cast with a handler, inserts no row.
				scanned.Flags &^= sqlscan.FlagWritesUnfenced
			}
			if sqlscan.HasReadRelation(text, false, summary.SequenceRelations.HasRelation) {
				scanned.Flags |= sqlscan.FlagReadsSequencePosition
			}
			if name != "" && summary.ReadsSeedingView(text, false) {
				scanned.Flags |= sqlscan.FlagSeedsRandom
			}
			summary.addScannedCode(text, scanned)
			nullable := sqlscan.FindNullableSettings(text, false, nil)
			summary.NullableNames = MergeSets(summary.NullableNames, append(nullable.Names, nullable.RequiredNames...))
			summary.HasDateConstant = summary.HasDateConstant || name != "" && dateConstantPattern.MatchString(text)
			effects := newCallEffects(text, scanned)
			effects.ReadsUnknownSetting = nullable.HasUnknownName
			effects.MayHideWrite = language == "plpgsql" && row[3] != "t" && hiddenWritePattern.MatchString(text)
			effects.NeedsPrimary = effects.MayHideWrite && hasUnloggedTable || name != "" && (serverStatePattern.MatchString(text) || summary.ReadsServerState(text, false))
			ownEffects[name] = ownEffects[name].Merge(effects)
		default:
			summary.Risks, summary.CustomNames = AllRisks, sqlscan.AppendSettingNames(summary.CustomNames, text)
			ownEffects[name] = ownEffects[name].Merge(CallEffects{ReadsSequenceState: true, Flags: serverLocalFlags})
		}
		if name == "" {
			continue
		}
		summary.FunctionNames[name] = true
		graph.addFunction(name, text)
		if sqlscan.ReadsRows(text, false, false) {
			rowReaderNames = append(rowReaderNames, name)
		}
		if row[3] == "t" {
			immutableNames = append(immutableNames, name)
		}
		if strings.Contains(strings.ToLower(text), "current_setting") {
			readerNames = append(readerNames, name)
		}
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(ownEffects)), func(effects CallEffects) bool { return effects.AssignsComputedName }) {
		for _, name := range rowReaderNames {
			ownEffects[name] = ownEffects[name].Merge(CallEffects{ReadsRows: true})
		}
	}
	for name, effects := range ownEffects {
		if name != "" && !effects.isEmpty() {
			summary.addCallEffects(graph, name, effects)
		}
	}
	for name, isCalledByRead := range implicitCalls {
		summary.addImplicitEffects(summary.CallEffects[name].Merge(ownEffects[name]), isCalledByRead)
	}
	readers := findCallers(graph.callers, readerNames...)
	summary.PlansHoldSettings = slices.ContainsFunc(immutableNames, func(name string) bool { return readers[name] })
	// The text is in the encoding of the database, and the scanner replaces bytes that are not UTF-8.
	summary.CustomNames = slices.DeleteFunc(summary.CustomNames, func(name string) bool { return strings.ContainsRune(name, utf8.RuneError) })
	return summary
}

func (s *Summary) addImplicitEffects(effects CallEffects, isCalledByRead bool) {
	s.ReadsSequenceState = s.ReadsSequenceState || effects.ReadsSequenceState
	effects.Flags |= effects.GetRowFlags()
	// A default or a trigger calls nextval for a write, which the fence sees.
	effects = CallEffects{
		Flags: effects.Flags &^ sqlscan.FlagWritesUnfenced, ResetSettings: effects.ResetSettings, MayHideWrite: effects.MayHideWrite, ReadsUnknownSetting: effects.ReadsUnknownSetting,
	}
	s.WriteEffects = s.WriteEffects.Merge(effects)
	if isCalledByRead {
		s.ReadEffects = s.ReadEffects.Merge(effects)
	}
}

func (s *Summary) addScannedCode(text string, scanned sqlscan.Statement) {
	s.CustomNames = append(append(s.CustomNames, scanned.CustomSettings...), scanned.ReadSettings...)
	if scanned.Flags.Has(sqlscan.FlagChangesSettings) {
		s.Risks |= RiskSettings
	}
	if scanned.Flags.Has(sqlscan.FlagMayPin) {
		s.Risks |= RiskPinningState
		if scanned.IsOpaque() || statementOrCursorPattern.MatchString(text) {
			s.Risks |= RiskStatementOrCursor
		}
	}
}

// addCallEffects gives a function's effects to its callers too, and records the names of settings that their constants can make.
func (s *Summary) addCallEffects(graph callGraph, name string, effects CallEffects) {
	for caller := range findCallers(graph.callers, name) {
		s.CallEffects[caller] = s.CallEffects[caller].Merge(effects)
		for _, prefix := range effects.NamePrefixes {
			for _, constant := range graph.constants[caller] {
				if sqlscan.IsPlainSettingName(prefix + constant) {
					s.CustomNames = append(s.CustomNames, strings.ToLower(prefix+constant))
				}
			}
		}
	}
}
