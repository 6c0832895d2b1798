package pool

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// These are the languages of the rows of codeSQL that have no code.
const (
	// cachedSequenceMarker reports a sequence with a CACHE above 1.
	cachedSequenceMarker = "cached sequence"
	// tenantSequenceMarker has the result of tenancy.SequenceRules.FormatReadPattern.
	tenantSequenceMarker = "tenant sequence"
	// sequenceRelationMarker has the schema and the name of a sequence, or of a view that reads one.
	sequenceRelationMarker = "sequence relation"
	// writeRuleMarker reports a rule that is not a view's.
	writeRuleMarker = "write rule"
	// globalTableMarker reports a cell with global tables.
	globalTableMarker = "global table"
	// implicitCallMarker names a function that a trigger, view or other object calls. Its last column is true if only a write does so.
	implicitCallMarker = "implicit call"
	// compiledFunctionMarker names a function in C that can read sequence state. One that is PARALLEL SAFE or IMMUTABLE must not.
	compiledFunctionMarker = "compiled function"
)

var sequenceReadPattern = regexp.MustCompile(`(?i)\b(currval|lastval)\b`)

// hiddenWritePattern matches code that can catch a standby's refusal of a write, or call code that no text shows.
var hiddenWritePattern = regexp.MustCompile(
	`(?i)\b(others|sqlstate|read_only_sql_transaction|invalid_transaction_state|feature_not_supported|object_not_in_prerequisite_state|execute)\b`)

// rowSourcePattern matches code that can take the name of a setting from a row, which no argument or constant shows.
var rowSourcePattern = regexp.MustCompile(`(?i)\b(from|fetch|table)\b`)

// codeSummary is what the router knows about the functions, views and policies of a cell.
type codeSummary struct {
	// digest is empty if the code could not be read.
	digest                   string
	risks                    Risks
	listedNames, customNames []string
	callEffects              map[string]CallEffects
	functionNames            map[string]bool
	// nullableNames are the results of sqlscan.ListNullableSettings.
	nullableNames []string
	// readEffects and writeEffects are the results of GetImplicitEffects.
	readEffects, writeEffects CallEffects
	// plansHoldSettings means that an immutable function reads a setting, whose value the planner then stores in a plan.
	plansHoldSettings bool
	// hasDateConstant means that a function in PL/pgSQL or SQL has one, which its cached plan holds.
	hasDateConstant bool
	// readsSequenceState means that some code names currval or lastval, or can call them for a statement that does not name that code.
	hasCachedSequence, readsSequenceState bool
	hasWriteRule, hasGlobalTables         bool
	sequenceRelations                     sequenceRelations
}

// serverLocalFlags are the effects that reach only the sessions of one server.
const serverLocalFlags = sqlscan.FlagNotifies | sqlscan.FlagTakesAdvisoryLock | sqlscan.FlagTakesSessionLock

const randomFlags = sqlscan.FlagSeedsRandom | sqlscan.FlagReadsRandom

var unknownCode = &codeSummary{
	risks: allRisks, plansHoldSettings: true, hasWriteRule: true,
	readEffects: CallEffects{Flags: serverLocalFlags}, writeEffects: CallEffects{Flags: serverLocalFlags},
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
	// MayHideWrite means that the call can succeed on a standby without a write that it makes on a primary.
	MayHideWrite bool
	// Flags is a subset of serverLocalFlags, randomFlags, FlagMayUnpin, FlagHidesSettingName, FlagComputesSettingName, FlagReadsSequencePosition and FlagWritesUnfenced.
	Flags sqlscan.Flags
}

func newCallEffects(code string, scanned sqlscan.Statement) CallEffects {
	effects := CallEffects{
		Flags:         scanned.Flags & (serverLocalFlags | sqlscan.FlagWritesUnfenced | sqlscan.FlagMayUnpin | sqlscan.FlagComputesSettingName | sqlscan.FlagReadsSequencePosition | randomFlags),
		ResetSettings: scanned.ResetSettings, ChangesProcess: scanned.Flags.Has(sqlscan.FlagChangesProcess),
		ReadsSequenceState: scanned.Flags.Has(sqlscan.FlagReadsSequenceState),
		AssignsTenant:      slices.ContainsFunc(scanned.SetConfigCalls, func(call sqlscan.SetConfigCall) bool { return call.Name.Text == sqlscan.TenantSetting }),
	}
	if scanned.Flags.Has(sqlscan.FlagHidesSettingName | sqlscan.FlagRunsDynamicSQL) {
		effects.NamePrefixes = append(sqlscan.ListSettingPrefixes(code), "")
	}
	if slices.ContainsFunc(scanned.SetConfigCalls, func(call sqlscan.SetConfigCall) bool { return call.Name.Parameter != 0 }) {
		// The parameter is the function's.
		effects.Flags |= sqlscan.FlagComputesSettingName
	}
	if rowSourcePattern.MatchString(code) {
		effects.Flags |= scanned.Flags & sqlscan.FlagHidesSettingName
	}
	return effects
}

// Merge returns the effects of both calls.
func (e CallEffects) Merge(other CallEffects) CallEffects {
	return CallEffects{
		NamePrefixes: mergeSets(e.NamePrefixes, other.NamePrefixes), ResetSettings: mergeSets(e.ResetSettings, other.ResetSettings),
		AssignsTenant: e.AssignsTenant || other.AssignsTenant, ChangesProcess: e.ChangesProcess || other.ChangesProcess,
		ReadsSequenceState: e.ReadsSequenceState || other.ReadsSequenceState, MayHideWrite: e.MayHideWrite || other.MayHideWrite, Flags: e.Flags | other.Flags,
	}
}

func (e CallEffects) isEmpty() bool {
	return len(e.NamePrefixes) == 0 && len(e.ResetSettings) == 0 && !e.AssignsTenant && !e.ChangesProcess && !e.ReadsSequenceState && !e.MayHideWrite && e.Flags == 0
}

func mergeSets(first, second []string) []string {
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
	for _, callee := range mergeSets(functions, nil) {
		g.callers[callee] = append(g.callers[callee], name)
	}
}

// findCallers returns the functions of names, and those that call one of them directly or indirectly.
func (g callGraph) findCallers(names ...string) map[string]bool {
	found := map[string]bool{}
	for index := 0; index < len(names); index++ {
		if name := names[index]; !found[name] {
			found[name], names = true, append(names, g.callers[name]...)
		}
	}
	return found
}

// summarizeCode takes the rows of codeSQL.
func summarizeCode(digest string, rows [][]string) *codeSummary {
	summary := &codeSummary{digest: digest, callEffects: map[string]CallEffects{}, functionNames: map[string]bool{}, sequenceRelations: newSequenceRelations(rows)}
	graph := callGraph{callers: map[string][]string{}, constants: map[string][]string{}}
	ownEffects := map[string]CallEffects{}
	var immutableNames, readerNames []string
	// The value is true if a read can call the function. The empty name stands for the expressions of views, policies and defaults.
	implicitCalls := map[string]bool{"": true}
	for _, row := range rows {
		name, language, text := row[0], row[1], row[2]
		summary.readsSequenceState = summary.readsSequenceState || sequenceReadPattern.MatchString(text)
		switch language {
		case cachedSequenceMarker:
			summary.hasCachedSequence = true
		case tenantSequenceMarker, sequenceRelationMarker:
		case writeRuleMarker:
			summary.hasWriteRule = true
		case globalTableMarker:
			summary.hasGlobalTables = true
		case implicitCallMarker:
			implicitCalls[text] = implicitCalls[text] || row[3] != "t"
		case compiledFunctionMarker:
			ownEffects[text] = ownEffects[text].Merge(CallEffects{ReadsSequenceState: true})
		case "":
			summary.listedNames = append(summary.listedNames, text)
		case "sql", "plpgsql":
			scanned := sqlscan.ScanCode(text)
			if row[3] == "t" {
				// An immutable function, such as a cast with a handler, inserts no row.
				scanned.Flags &^= sqlscan.FlagWritesUnfenced
			}
			if sqlscan.HasReadRelation(text, false, summary.sequenceRelations.hasRelation) {
				scanned.Flags |= sqlscan.FlagReadsSequencePosition
			}
			summary.addScannedCode(scanned)
			summary.nullableNames = mergeSets(summary.nullableNames, sqlscan.ListNullableSettings(text, false))
			summary.hasDateConstant = summary.hasDateConstant || name != "" && dateConstantPattern.MatchString(text)
			effects := newCallEffects(text, scanned)
			effects.MayHideWrite = language == "plpgsql" && row[3] != "t" && hiddenWritePattern.MatchString(text)
			ownEffects[name] = ownEffects[name].Merge(effects)
		default:
			summary.risks, summary.customNames = allRisks, sqlscan.AppendSettingNames(summary.customNames, text)
			ownEffects[name] = ownEffects[name].Merge(CallEffects{ReadsSequenceState: true, Flags: serverLocalFlags})
		}
		if name == "" {
			continue
		}
		summary.functionNames[name] = true
		graph.addFunction(name, text)
		if row[3] == "t" {
			immutableNames = append(immutableNames, name)
		}
		if strings.Contains(strings.ToLower(text), "current_setting") {
			readerNames = append(readerNames, name)
		}
	}
	for name, effects := range ownEffects {
		if name != "" && !effects.isEmpty() {
			summary.addCallEffects(graph, name, effects)
		}
	}
	for name, isCalledByRead := range implicitCalls {
		summary.addImplicitEffects(summary.callEffects[name].Merge(ownEffects[name]), isCalledByRead)
	}
	readers := graph.findCallers(readerNames...)
	summary.plansHoldSettings = slices.ContainsFunc(immutableNames, func(name string) bool { return readers[name] })
	// The text is in the encoding of the database, and the scanner replaces bytes that are not UTF-8.
	summary.customNames = slices.DeleteFunc(summary.customNames, func(name string) bool { return strings.ContainsRune(name, utf8.RuneError) })
	return summary
}

func (s *codeSummary) addImplicitEffects(effects CallEffects, isCalledByRead bool) {
	s.readsSequenceState = s.readsSequenceState || effects.ReadsSequenceState
	// A default or a trigger calls nextval for a write, which the fence sees.
	// One default with random() must not make every statement depend on the seed.
	effects = CallEffects{Flags: effects.Flags &^ (sqlscan.FlagWritesUnfenced | randomFlags), ResetSettings: effects.ResetSettings, MayHideWrite: effects.MayHideWrite}
	s.writeEffects = s.writeEffects.Merge(effects)
	if isCalledByRead {
		s.readEffects = s.readEffects.Merge(effects)
	}
}

func (s *codeSummary) addScannedCode(scanned sqlscan.Statement) {
	s.customNames = append(append(s.customNames, scanned.CustomSettings...), scanned.ReadSettings...)
	if scanned.Flags.Has(sqlscan.FlagChangesSettings) {
		s.risks |= RiskSettings
	}
	if scanned.Flags.Has(sqlscan.FlagMayPin) {
		s.risks |= RiskPinningState
	}
}

// addCallEffects gives a function's effects to its callers too, and records the names of settings that their constants can make.
func (s *codeSummary) addCallEffects(graph callGraph, name string, effects CallEffects) {
	for caller := range graph.findCallers(name) {
		s.callEffects[caller] = s.callEffects[caller].Merge(effects)
		for _, prefix := range effects.NamePrefixes {
			for _, constant := range graph.constants[caller] {
				if sqlscan.IsPlainSettingName(prefix + constant) {
					s.customNames = append(s.customNames, strings.ToLower(prefix+constant))
				}
			}
		}
	}
}
