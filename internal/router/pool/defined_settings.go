package pool

import (
	"fmt"
	"maps"
	"slices"
)

// definedSettings follows the custom settings that exist on a backend. After any assignment, also one that is
// rolled back, such a setting reads as an empty string instead of NULL until the server's process ends.
type definedSettings struct {
	// names are known to exist. absentNames did not at the last query.
	names, absentNames []string
	// assignedNames are those that the texts of the clients' statements have assigned.
	assignedNames SettingNames
	// clientNames is Client.definedNames of the last client that has held the backend, or nil.
	clientNames *SettingNames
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
func (b *Backend) HasForeignSetting(settings *Settings, statementNames *SettingNames) (bool, error) {
	if !b.needsHandOver {
		return false, nil
	}
	if err := b.readDefinedSettings(statementNames); err != nil {
		return false, err
	}
	return slices.ContainsFunc(b.defined.names, func(name string) bool { return b.isUnassigned(name, b.lease.client, settings) }), nil
}

// isUnassigned reports whether a direct connection of client, which has settings, would read name as NULL, as far as the router knows.
func (b *Backend) isUnassigned(name string, client *Client, settings *Settings) bool {
	_, isAssigned := settings.Values[name]
	return !isAssigned && !client.getDefinedNames().hasName(name) && !b.pool.loginNames.hasName(name)
}

// RecordAssignedSettings records that statements of client can have assigned the custom settings with names on the backend.
func (b *Backend) RecordAssignedSettings(client *Client, names []string) {
	if len(names) > 0 {
		b.defined.assignedNames.AddNames(names)
		client.getDefinedNames().AddNames(names)
	}
}

// IsAssignedByOthers reports whether name has been passed to RecordAssignedSettings, but is unassigned for client, which has settings.
func (b *Backend) IsAssignedByOthers(name string, client *Client, settings *Settings) bool {
	return b.defined.assignedNames.hasName(name) && b.isUnassigned(name, client, settings)
}

// readDefinedSettings also tells the backend's last client which names it has assigned.
func (b *Backend) readDefinedSettings(statementNames *SettingNames) error {
	isDefined := func(name string) bool { return slices.Contains(b.defined.names, name) }
	names := slices.DeleteFunc(mergeSets(b.pool.catalog.code.Load().nullableNames, statementNames.listNames()), isDefined)
	if len(names) == 0 {
		return nil
	}
	rows, err := b.Query("SET LOCAL statement_timeout = 0; SELECT name FROM pg_catalog.unnest(" + EncodeTextArray(names) + ") AS name WHERE " + isUnlistedSettingSQL)
	if err != nil {
		return fmt.Errorf("list the defined custom settings: %w", err)
	}
	for _, row := range rows {
		b.defined.names = append(b.defined.names, row[0])
		if b.defined.clientNames != nil && slices.Contains(b.defined.absentNames, row[0]) {
			b.defined.clientNames.AddNames(row)
		}
	}
	b.defined.absentNames = slices.DeleteFunc(names, isDefined)
	return nil
}
