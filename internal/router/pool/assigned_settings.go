package pool

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

var (
	settingValueStatement = NewInternalStatement("SELECT pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_setting($1), " + valueEncodingSQL + "), 'hex')")
	// irregularSettings change another setting, are another's former name, do not outlast their transaction, or affect the read of a setting.
	irregularSettings = slices.Concat(guardSettings, []string{
		"role", "session_authorization", "sort_mem", "vacuum_mem", "transaction_isolation", "transaction_read_only", "transaction_deferrable", isolationSetting,
	})
)

// RecordAssignments is RecordSettings after a transaction that has committed only statements, for a client that had previous.
// It reads their settings by name, since pg_settings costs the server as much as 100 point reads. It returns nil unless all are plain SET statements.
func (s *sessionState) RecordAssignments(statements []*Statement, previous *Settings) (*Settings, error) {
	values := make(map[string]string, len(previous.Values)+len(statements))
	maps.Copy(values, previous.Values)
	names := sliceutil.Map(statements, func(statement *Statement) string { return sqlscan.FindAssignedSetting(statement.SQL) })
	if slices.ContainsFunc(names, func(name string) bool {
		// Only pg_settings shows whether a setting needs the privileges of the session's role.
		_, isKnown := previous.Values[name]
		return name == "" || !isPrintableASCII(name) || slices.Contains(irregularSettings, name) || !isKnown && previous.Values["role"] != ""
	}) {
		return nil, nil
	}
	for _, name := range names {
		value, err := s.readSetting(name)
		if IsStatementError(err) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("read setting %s: %w", name, err)
		}
		values[name] = value
	}
	// A function can have changed others before. If the cell has one, the outdated fingerprint makes the next hand-over return the backend to this client.
	s.settings = newPrivilegedSettings(values, previous.privileges)
	return s.settings, nil
}

// readSetting needs no round trip for a setting that the server reports.
func (s *sessionState) readSetting(name string) (string, error) {
	for reportedName, value := range s.Parameters.Values {
		if strings.EqualFold(reportedName, name) && isPrintableASCII(value) {
			return value, nil
		}
	}
	rows, err := s.queryPrepared(settingValueStatement, wire.AppendBinaryArguments(nil, []byte(name)))
	if err != nil {
		return "", err
	}
	value, err := hex.DecodeString(rows[0][0])
	return string(value), err
}
