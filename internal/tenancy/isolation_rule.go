package tenancy

// IsolationRule says what an isolated cell gets of those rows of a local table that only the move's target has. It is empty if the file does not say.
type IsolationRule string

// The values of on_isolate.
const (
	IsolationCopy IsolationRule = "copy"
	IsolationOmit IsolationRule = "omit"
)

// GetIsolationRule returns that of the table called name. A history of migrations describes the copied schema, so its default is IsolationCopy.
func (config *Config) GetIsolationRule(name TableName) IsolationRule {
	if rule := config.tables[name]; rule != nil && rule.isolation != "" {
		return rule.isolation
	}
	if IsMigrationHistory(name.Name) {
		return IsolationCopy
	}
	return ""
}
