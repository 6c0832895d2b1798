package pool

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/schema/cellcode"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// maxShownNameCount bounds definedSettings.shownNames.
const maxShownNameCount = 100

// definedSettings follows the custom settings that exist on a backend. After any assignment, also one that is
// rolled back, such a setting reads as an empty string instead of NULL until the server's process ends.
type definedSettings struct {
	// names are known to exist. absentNames did not at some time since the last hand-over, so only its client can have assigned them.
	names, absentNames []string
	// clientNames is Client.definedNames of the last client that has held the backend, or nil.
	clientNames *SettingNames
	// hasEarlierClient means that another client has held the backend before that one.
	hasEarlierClient bool
	// checkedCode is the summary whose NullableNames the last hand-over has checked.
	checkedCode *cellcode.Summary
	// shownNames are those that the text of some client's statement or startup can have defined.
	shownNames []string
	// hiddenNameClient is Client.definedNames of the last client that can have defined another name, or nil. inheritsHiddenName means that a second one can.
	hiddenNameClient   *SettingNames
	inheritsHiddenName bool
}

// SettingProbe returns the name of each existing setting among its parameter, and whether its value is empty. The server lists no custom setting, so it can only be asked for names.
var SettingProbe = NewInternalStatement(`SELECT name, pg_catalog.current_setting(name) OPERATOR(pg_catalog.=) ''
	FROM pg_catalog.unnest(pg_catalog.string_to_array($1, ' ')) AS name WHERE ` + isUnlistedSettingSQL)

// recordClient follows a hand-over to client, which has settings.
func (d *definedSettings) recordClient(client *Client, settings *Settings) {
	d.hasEarlierClient, d.clientNames = d.isShared(client), client.getDefinedNames()
	for name := range settings.Values {
		d.addShownName(name)
	}
}

func (d *definedSettings) addShownName(name string) {
	switch {
	case !strings.Contains(name, ".") || sqlscan.IsOwnSetting(name) || slices.Contains(d.shownNames, name):
	case len(d.shownNames) < maxShownNameCount:
		d.shownNames = append(d.shownNames, strings.Clone(name))
	default:
		d.inheritsHiddenName, d.hiddenNameClient = d.hasEarlierClient, d.clientNames
	}
}

func (d *definedSettings) mayInheritHiddenName(client *Client) bool {
	return d.inheritsHiddenName || d.hiddenNameClient != nil && d.hiddenNameClient != client.definedNames
}

func (d *definedSettings) isShared(client *Client) bool {
	return d.hasEarlierClient || d.clientNames != nil && d.clientNames != client.definedNames
}

// RecordPossibleSettings precedes a statement that can define the custom settings with names, and with hasHiddenName any other.
func (s *sessionState) RecordPossibleSettings(names []string, hasHiddenName bool) {
	for _, name := range names {
		if !s.MayHaveDefined(name) && !slices.Contains(s.defined.absentNames, name) && len(s.defined.absentNames) < maxLearnedNameCount {
			s.defined.absentNames = append(s.defined.absentNames, strings.Clone(name))
		}
		s.defined.addShownName(name)
	}
	if hasHiddenName {
		s.defined.inheritsHiddenName, s.defined.hiddenNameClient = s.defined.mayInheritHiddenName(s.lease.client), s.lease.client.getDefinedNames()
	}
}

// MayHaveForeignSetting reports whether an earlier client can have defined any custom setting that is unassigned for the holder, which has settings.
func (s *sessionState) MayHaveForeignSetting(settings *Settings) bool {
	return s.defined.mayInheritHiddenName(s.lease.client) || slices.ContainsFunc(s.defined.shownNames, func(name string) bool { return s.mayBeForeign(name, settings) })
}

// MayHaveDefined reports whether some client can have defined name, according to their statements.
func (s *sessionState) MayHaveDefined(name string) bool {
	return s.defined.mayInheritHiddenName(s.lease.client) || slices.Contains(s.defined.shownNames, name)
}

func (n *SettingNames) listNames() []string {
	if names := n.names.Load(); names != nil {
		return slices.Collect(maps.Keys(*names))
	}
	return nil
}

func (n *SettingNames) hasName(name string) bool {
	names := n.names.Load()
	return names != nil && (*names)[name]
}

// getDefinedNames belongs to the session's goroutine.
func (c *Client) getDefinedNames() *SettingNames {
	if c.definedNames == nil {
		c.definedNames = &SettingNames{}
	}
	return c.definedNames
}

// HasForeignSetting reports whether an idle backend would show its new client, which has settings, an empty string where a direct connection shows NULL.
// It checks the names that the cell's code can read as NULL, and statementNames.
func (s *sessionState) HasForeignSetting(settings *Settings, statementNames *SettingNames) (bool, error) {
	if !s.needsHandOver {
		return false, nil
	}
	if err := s.readDefinedSettings(statementNames); err != nil || !s.defined.isShared(s.lease.client) {
		return false, err
	}
	return slices.ContainsFunc(s.defined.names, func(name string) bool { return s.isUnassigned(name, settings) }), nil
}

// isUnassigned reports whether a direct connection of the holder, which has settings, would read name as NULL, as far as the router knows.
func (s *sessionState) isUnassigned(name string, settings *Settings) bool {
	_, isAssigned := settings.Values[name]
	return !isAssigned && !s.lease.client.getDefinedNames().hasName(name) && !s.pool.loginNames.hasName(name)
}

// mayBeForeign reports whether name, if it exists, can do so only because of an earlier client.
func (s *sessionState) mayBeForeign(name string, settings *Settings) bool {
	return s.defined.isShared(s.lease.client) && !slices.Contains(s.defined.absentNames, name) && s.isUnassigned(name, settings)
}

// RecordAssignedSettings records that the client has assigned the custom settings with names.
func (c *Client) RecordAssignedSettings(names ...string) { c.getDefinedNames().AddNames(names) }

// ListUncheckedSettings returns those of statementNames, and of the names that the cell's code can read as NULL, that
// an earlier client can have defined without the hand-over's knowledge. The holder has settings.
func (s *sessionState) ListUncheckedSettings(statementNames []string, settings *Settings) []string {
	code := s.pool.catalog.code.Load()
	if len(statementNames) == 0 && code == s.defined.checkedCode {
		return nil
	}
	return slices.DeleteFunc(cellcode.MergeSets(statementNames, code.NullableNames), func(name string) bool { return !s.mayBeForeign(name, settings) })
}

// RecordSettingProbe takes the rows of SettingProbe for names, and reports whether an earlier client can have defined one.
// A hand-over resets every value, so one that is not empty is the holder's or a default.
func (s *sessionState) RecordSettingProbe(names []string, rows [][]string) (hasForeignSetting bool) {
	for _, name := range names {
		switch index := slices.IndexFunc(rows, func(row []string) bool { return row[0] == name }); {
		case index < 0:
			s.defined.absentNames = append(s.defined.absentNames, name)
		case rows[index][1] == "t":
			hasForeignSetting = true
		default:
			s.lease.client.RecordAssignedSettings(name)
		}
	}
	return hasForeignSetting
}

// readDefinedSettings also tells the backend's last client which names it has assigned.
func (s *sessionState) readDefinedSettings(statementNames *SettingNames) error {
	isDefined := func(name string) bool { return slices.Contains(s.defined.names, name) }
	s.defined.checkedCode = s.pool.catalog.code.Load()
	names := slices.DeleteFunc(cellcode.MergeSets(s.defined.checkedCode.NullableNames, statementNames.listNames()), isDefined)
	if len(names) == 0 {
		s.defined.absentNames = nil
		return nil
	}
	rows, err := s.Query("SET LOCAL statement_timeout = 0; SELECT name FROM pg_catalog.unnest(" + EncodeTextArray(names) + ") AS name WHERE " + isUnlistedSettingSQL)
	if err != nil {
		return fmt.Errorf("list the defined custom settings: %w", err)
	}
	for _, row := range rows {
		s.defined.names = append(s.defined.names, row[0])
		if s.defined.clientNames != nil && slices.Contains(s.defined.absentNames, row[0]) {
			s.defined.clientNames.AddNames(row)
		}
	}
	s.defined.absentNames = slices.DeleteFunc(names, isDefined)
	return nil
}
