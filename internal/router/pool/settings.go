package pool

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"
	"unique"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/wire"
)

// valueEncodingSQL is the encoding of Settings.Values. A database in SQL_ASCII accepts bytes that have no conversion.
const valueEncodingSQL = "CASE WHEN pg_catalog.getdatabaseencoding() OPERATOR(pg_catalog.=) 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END"

const isolationSetting = "default_transaction_isolation"

// privilege says which role may assign a setting. The zero value stands for the login's own role.
type privilege string

const (
	privilegeOfCurrentRole privilege = "current role"
	// privilegeOfOtherRole is that of a SECURITY DEFINER function's owner, or of a role that the session has left.
	privilegeOfOtherRole privilege = "other role"
)

// privilegeSQL returns the privilege for a row of pg_settings.
const privilegeSQL = `CASE WHEN context OPERATOR(pg_catalog.=) 'user' OR pg_catalog.has_parameter_privilege(@login@::pg_catalog.name, name, 'SET') THEN ''
	WHEN pg_catalog.has_parameter_privilege(name, 'SET') THEN '` + string(privilegeOfCurrentRole) + `' ELSE '` + string(privilegeOfOtherRole) + `' END`

// guardSettings are assigned by the router's guard, and are no part of a client's state.
var guardSettings = append([]string{"cellshift.max_wait_ms"}, tenantSettings...)

// finalSettings are assigned last and in this order, since they can make the assignment of others fail.
var finalSettings = []string{"session_authorization", "role", "statement_timeout"}

// assignments caches newAssignment by its form.
var assignments sync.Map

// Settings is an immutable set of session-level values, by lower-case name.
type Settings struct {
	Values map[string]string
	// Scope is equal for settings under which SQL text has the same meaning.
	Scope string
	// privileges has the names among Values that the login's own role may not assign.
	privileges map[string]privilege
	// key is equal for equal Values and privileges.
	key unique.Handle[string]
	// assignment, bound to arguments, gives these settings to a backend after RESET ALL. It is nil without Values.
	assignment *Statement
	arguments  []byte
	// hasShortTimeout means that a hand-over to these settings has been cancelled, probably by their statement_timeout.
	hasShortTimeout atomic.Bool
}

// DefaultSettings are those of a new backend.
var DefaultSettings = NewSettings(nil)

// NewSettings takes ownership of values, which must be in UTF-8 unless the cells use SQL_ASCII.
func NewSettings(values map[string]string) *Settings { return newPrivilegedSettings(values, nil) }

func newPrivilegedSettings(values map[string]string, privileges map[string]privilege) *Settings {
	names := sortSettingNames(values)
	if len(privileges) > 0 {
		// The role must precede the settings that need it.
		isLate := func(name string) bool { return privileges[name] != "" || name == "statement_timeout" }
		names = slices.Concat(slices.DeleteFunc(slices.Clone(names), isLate), slices.DeleteFunc(names, func(name string) bool { return !isLate(name) }))
	}
	var pairs [][]byte
	var scope strings.Builder
	form := assignmentForm{settingCount: len(values), isASCII: true}
	for _, name := range names {
		pairs = append(pairs, []byte(name), []byte(values[name]))
		form.isASCII = form.isASCII && isPrintableASCII(name) && isPrintableASCII(values[name])
		// Parsing depends on neither of these, and they often differ between clients.
		if name != "application_name" && !strings.Contains(name, ".") {
			fmt.Fprintf(&scope, "%q=%q", name, values[name])
		}
	}
	arguments := wire.AppendBinaryArguments(nil, pairs...)
	settings := &Settings{Values: values, privileges: privileges, Scope: scope.String(), key: unique.Make(string(arguments)), arguments: arguments}
	if len(values) > 0 {
		assignment, isCached := assignments.Load(form)
		if !isCached {
			assignment, _ = assignments.LoadOrStore(form, newAssignment(form))
		}
		settings.assignment = assignment.(*Statement)
	}
	return settings
}

// NeedsOtherRole reports that no hand-over can assign the settings, because neither the login nor the session's role may assign one of them.
func (s *Settings) NeedsOtherRole() bool {
	return len(s.privileges) > 0 && slices.Contains(slices.Collect(maps.Values(s.privileges)), privilegeOfOtherRole)
}

func isPrintableASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' })
}

func sortSettingNames(values map[string]string) []string {
	return slices.SortedFunc(maps.Keys(values), func(first, second string) int {
		if order := slices.Index(finalSettings, first) - slices.Index(finalSettings, second); order != 0 {
			return order
		}
		return strings.Compare(first, second)
	})
}

// FormatAssignment returns a query that assigns values, for the session or for its transaction.
func FormatAssignment(values map[string]string, isLocal bool) string {
	var calls []string
	for _, name := range sortSettingNames(values) {
		calls = append(calls, fmt.Sprintf("pg_catalog.set_config(%s, %s, %t)", EncodeText(name), EncodeText(values[name]), isLocal))
	}
	return "SELECT " + strings.Join(calls, ", ")
}

// FormatRestoration is FormatAssignment, for the session, of those settings of values that have been reset.
// The server does not tell that of a custom setting or of the role, so their value must.
func FormatRestoration(values map[string]string) string {
	var cases []string
	for _, name := range sortSettingNames(values) {
		condition := "EXISTS (SELECT FROM pg_catalog.pg_settings WHERE pg_catalog.lower(name) OPERATOR(pg_catalog.=) @name@ AND source OPERATOR(pg_catalog.<>) 'session')"
		if name == "role" {
			condition = "pg_catalog.current_setting('role') OPERATOR(pg_catalog.=) 'none'"
		} else if strings.Contains(name, ".") {
			condition = "pg_catalog.current_setting(@name@) OPERATOR(pg_catalog.=) '' OR " + condition
		}
		cases = append(cases, pg.FormatSQL("CASE WHEN "+condition+" THEN pg_catalog.set_config(@name@, @value@, false) END",
			pg.Operands{"name": EncodeText(name), "value": EncodeText(values[name])}))
	}
	return "SELECT " + strings.Join(cases, ", ")
}

// EncodeText returns an SQL expression for UTF-8 text that is valid under every client encoding and quoting mode.
func EncodeText(text string) string {
	encoding := "'UTF8'"
	if !utf8.ValidString(text) {
		encoding = valueEncodingSQL
	}
	return "pg_catalog.convert_from(pg_catalog.decode('" + hex.EncodeToString([]byte(text)) + "', 'hex'), " + encoding + ")"
}

// EncodeTextArray is EncodeText for an array. No element may contain a newline.
func EncodeTextArray(texts []string) string {
	return "pg_catalog.string_to_array(" + EncodeText(strings.Join(texts, "\n")) + ", pg_catalog.chr(10))"
}

// fingerprint is the result of checks.fingerprint on a backend that has exactly settings.
type fingerprint struct {
	checks   *handOverChecks
	settings *Settings
	value    []byte
}

func (f *fingerprint) isCurrent(checks *handOverChecks, settings *Settings) bool {
	return f.checks == checks && f.settings.key == settings.key
}

// RecordSettings returns the session-level settings of an idle backend. The server does not list custom
// settings, so it reads those of assignedNames, of the backend's previous settings and of the catalog.
// A setting that has been reset gets its value of startup again, which the server does not know.
func (s *sessionState) RecordSettings(assignedNames []string, startup *Settings) (*Settings, error) {
	checks := s.pool.catalog.getChecks()
	assignedNames = slices.AppendSeq(slices.Clone(assignedNames), maps.Keys(s.settings.Values))
	values, privileges, err := s.readSettings(s.queryOnce, "", assignedNames, checks.customNames)
	if pg.HasCode(err, pgerrcode.QueryCanceled) {
		values, privileges, err = s.readSettingsWithoutTimeout(assignedNames, checks.customNames)
	}
	if err != nil {
		return nil, fmt.Errorf("read session settings: %w", err)
	}
	missing := maps.Clone(startup.Values)
	maps.DeleteFunc(missing, func(name, _ string) bool { _, isAssigned := values[name]; return isAssigned })
	maps.Copy(values, missing)
	if len(missing) > 0 {
		if _, err := s.Query(FormatAssignment(missing, false)); err != nil {
			return nil, fmt.Errorf("restore startup settings: %w", err)
		}
	}
	s.settings, s.fingerprint = newPrivilegedSettings(values, privileges), fingerprint{}
	if checks.fingerprint != nil {
		// Without a fingerprint, the next hand-over only returns the backend to this client.
		rows, err := s.queryOnce(checks.fingerprint.SQL)
		if err == nil {
			s.fingerprint = fingerprint{checks: checks, settings: s.settings, value: []byte(rows[0][0])}
		} else if !IsStatementError(err) {
			return nil, fmt.Errorf("read fingerprint of session settings: %w", err)
		}
	}
	return s.settings, nil
}

// readSettingsWithoutTimeout serves a client whose statement_timeout is too short for the query.
func (s *sessionState) readSettingsWithoutTimeout(assignedNames, otherNames []string) (map[string]string, map[string]privilege, error) {
	rows, err := s.Query("SHOW statement_timeout")
	if err != nil {
		return nil, nil, err
	}
	values, privileges, err := s.readSettings(s.Query, "SET LOCAL statement_timeout = 0;", assignedNames, otherNames)
	if err == nil {
		values["statement_timeout"] = rows[0][0]
	}
	return values, privileges, err
}

// readSettings omits a setting that pg_settings does not list if it has its default and is not among assignedNames, or is empty and can be another client's.
// Assigning NULL until the end of the query's transaction reveals that default.
func (s *sessionState) readSettings(query func(sql string) ([][]string, error), prefix string, assignedNames, otherNames []string) (map[string]string, map[string]privilege, error) {
	names := slices.DeleteFunc(slices.Concat(assignedNames, otherNames), func(name string) bool {
		return !strings.Contains(name, ".") || slices.Contains(guardSettings, name)
	})
	slices.Sort(names)
	names = append(slices.Compact(names), "role", "session_authorization")
	const encodedRow = `SELECT pg_catalog.encode(pg_catalog.convert_to(pg_catalog.concat(name, '=', pg_catalog.current_setting(name)), ` + valueEncodingSQL + `), 'hex')`
	rows, err := query(prefix + "RESET " + strings.Join(guardSettings, "; RESET ") + ";" +
		encodedRow + `, true, ` + pg.FormatSQL(privilegeSQL, pg.Operands{"login": EncodeText(s.loginName)}) + ` FROM pg_catalog.pg_settings WHERE source OPERATOR(pg_catalog.=) 'session'
		AND name OPERATOR(pg_catalog.<>) ALL ('{transaction_isolation, transaction_read_only, transaction_deferrable}');` +
		encodedRow + `, pg_catalog.current_setting(name) OPERATOR(pg_catalog.<>) pg_catalog.set_config(name, NULL, true), ''
		FROM pg_catalog.unnest(` + EncodeTextArray(names) + `) AS name WHERE ` + isUnlistedSettingSQL)
	if err != nil {
		return nil, nil, err
	}
	s.tenantAssignment = tenantAssignment{}
	values, privileges := map[string]string{}, map[string]privilege{}
	for _, row := range rows {
		assignment, err := hex.DecodeString(row[0])
		if err != nil {
			return nil, nil, err
		}
		name, value, _ := strings.Cut(string(assignment), "=")
		name = strings.ToLower(name)
		if row[1] == "t" || slices.Contains(assignedNames, name) && (value != "" || !s.mayBeForeign(name, s.settings)) {
			values[name] = value
		}
		if row[2] != "" {
			privileges[name] = privilege(row[2])
		}
	}
	return values, privileges, nil
}
