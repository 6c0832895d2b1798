package pool

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unique"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/pg"
)

// Settings is an immutable set of session-level values, by lower-case name.
type Settings struct {
	Values map[string]string
	// Scope is equal for settings under which SQL text has the same meaning.
	Scope string
	// script gives a backend exactly these settings.
	script unique.Handle[string]
}

// DefaultSettings are those of a new backend.
var DefaultSettings = NewSettings(nil)

// finalSettings are assigned last and in this order, since they can make the assignment of others fail.
var finalSettings = []string{"session_authorization", "role", "statement_timeout"}

// NewSettings takes ownership of values, which must be in UTF-8.
func NewSettings(values map[string]string) *Settings {
	names := slices.SortedFunc(maps.Keys(values), func(first, second string) int {
		if order := slices.Index(finalSettings, first) - slices.Index(finalSettings, second); order != 0 {
			return order
		}
		return strings.Compare(first, second)
	})
	var script, scope strings.Builder
	script.WriteString("RESET SESSION AUTHORIZATION; RESET ROLE; RESET ALL")
	for _, name := range names {
		assignment := fmt.Sprintf("; SELECT pg_catalog.set_config(%s, %s, false)", EncodeText(name), EncodeText(values[name]))
		script.WriteString(assignment)
		// Parsing depends on neither of these, and they often differ between clients.
		if name != "application_name" && !strings.Contains(name, ".") {
			scope.WriteString(assignment)
		}
	}
	return &Settings{Values: values, Scope: scope.String(), script: unique.Make(script.String())}
}

// EncodeText returns an SQL expression for UTF-8 text that is valid under every client encoding and quoting mode.
func EncodeText(text string) string {
	return "pg_catalog.convert_from(pg_catalog.decode('" + hex.EncodeToString([]byte(text)) + "', 'hex'), 'UTF8')"
}

// ApplySettings gives an idle backend exactly the settings. It is free if the backend has them.
func (b *Backend) ApplySettings(settings *Settings) error {
	if b.settings == settings.script {
		return nil
	}
	b.InvalidateSettings()
	if _, err := b.Query(settings.script.Value()); err != nil {
		return fmt.Errorf("apply session settings: %w", err)
	}
	b.settings = settings.script
	return nil
}

// InvalidateSettings makes the next ApplySettings reset the backend.
func (b *Backend) InvalidateSettings() { b.settings = unique.Handle[string]{} }

// ReadSettings returns the values that SET has assigned in an idle backend. The server
// does not list custom settings, so customNames says which to read.
func (b *Backend) ReadSettings(customNames []string) (map[string]string, error) {
	values, err := b.querySettings(customNames)
	if !pg.HasCode(err, pgerrcode.QueryCanceled) {
		return values, err
	}
	// The client has set a statement_timeout that is too short for the query.
	rows, err := b.Query("SHOW statement_timeout; SET statement_timeout = 0")
	if err != nil {
		return nil, fmt.Errorf("read statement_timeout: %w", err)
	}
	if values, err = b.querySettings(customNames); err == nil {
		values["statement_timeout"] = rows[0][0]
	}
	return values, err
}

func (b *Backend) querySettings(customNames []string) (map[string]string, error) {
	var names strings.Builder
	names.WriteString(`SELECT name FROM pg_catalog.pg_settings WHERE source = 'session' AND name NOT LIKE 'transaction%'
		UNION ALL SELECT 'role' WHERE pg_catalog.current_setting('role') <> 'none'
		UNION ALL SELECT 'session_authorization' WHERE session_user <> ` + EncodeText(b.pool.target.user.Name))
	for _, name := range customNames {
		fmt.Fprintf(&names, " UNION ALL SELECT %[1]s WHERE pg_catalog.current_setting(%[1]s, true) <> ''", EncodeText(name))
	}
	rows, err := b.Query(`SELECT pg_catalog.encode(pg_catalog.convert_to(
		pg_catalog.concat(name, '=', pg_catalog.current_setting(name)), 'UTF8'), 'hex') FROM (` + names.String() + `) AS assigned`)
	if err != nil {
		return nil, fmt.Errorf("read session settings: %w", err)
	}
	values := map[string]string{}
	for _, row := range rows {
		assignment, err := hex.DecodeString(row[0])
		if err != nil {
			return nil, fmt.Errorf("read session settings: %w", err)
		}
		name, value, _ := strings.Cut(string(assignment), "=")
		values[strings.ToLower(name)] = value
	}
	return values, nil
}

// HasSessionState reports whether an idle backend holds state that cannot be rebuilt on another.
func (b *Backend) HasSessionState() (bool, error) {
	rows, err := b.Query(`SET LOCAL statement_timeout = 0; SELECT EXISTS (SELECT FROM pg_catalog.pg_listening_channels())
		OR EXISTS (SELECT FROM pg_catalog.pg_depend
			WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass AND refobjid = pg_catalog.pg_my_temp_schema())
		OR EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable)
		OR EXISTS (SELECT FROM pg_catalog.pg_prepared_statements WHERE from_sql)
		OR EXISTS (SELECT FROM pg_catalog.pg_locks WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid())`)
	if err != nil {
		return false, fmt.Errorf("read session state: %w", err)
	}
	return rows[0][0] == "t", nil
}
