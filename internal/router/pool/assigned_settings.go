package pool

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

var (
	settingValueStatement = NewInternalStatement("SELECT pg_catalog.encode(pg_catalog.convert_to(pg_catalog.current_setting($1), " + valueEncodingSQL + "), 'hex')")
	// irregularSettings change another setting, are another's former name, or do not outlast their transaction.
	irregularSettings = slices.Concat(guardSettings, []string{
		"role", "session_authorization", "sort_mem", "vacuum_mem", "transaction_isolation", "transaction_read_only", "transaction_deferrable",
	})
)

// RecordAssignments is RecordSettings after a transaction that has committed only statements, for a client that had previous.
// It reads their settings by name, since pg_settings costs the server as much as 100 point reads. It returns nil unless all are plain SET statements.
func (s *sessionState) RecordAssignments(statements []*Statement, previous *Settings) (*Settings, error) {
	values := make(map[string]string, len(previous.Values)+len(statements))
	maps.Copy(values, previous.Values)
	for _, statement := range statements {
		name := sqlscan.FindAssignedSetting(statement.SQL)
		if name == "" || !isPrintableASCII(name) || slices.Contains(irregularSettings, name) {
			return nil, nil
		}
		value, err := s.readSetting(name)
		if IsStatementError(err) {
			return nil, nil
		} else if err != nil {
			return nil, fmt.Errorf("read setting %s: %w", name, err)
		}
		values[name] = value
	}
	// A function can have changed others before. If the cell has one, the outdated fingerprint makes the next hand-over return the backend to this client.
	s.settings = NewSettings(values)
	return s.settings, nil
}

// readSetting needs no round trip for a setting that the server reports.
func (c *connection) readSetting(name string) (string, error) {
	for reportedName, value := range c.Parameters.Values {
		if strings.EqualFold(reportedName, name) && isPrintableASCII(value) {
			return value, nil
		}
	}
	rows, err := c.queryPrepared(settingValueStatement, wire.AppendBinaryArguments(nil, []byte(name)))
	if err != nil {
		return "", err
	}
	value, err := hex.DecodeString(rows[0][0])
	return string(value), err
}
