package pg

import "strings"

// Operands are the SQL fragments of a template, by the names of their placeholders.
type Operands map[string]string

// FormatSQL replaces each @name@ of template. It does not search the fragments for further placeholders.
func FormatSQL(template string, fragments Operands) string {
	var sql strings.Builder
	for {
		text, rest, hasMarker := strings.Cut(template, "@")
		sql.WriteString(text)
		if !hasMarker {
			return sql.String()
		}
		name, following, isClosed := strings.Cut(rest, "@")
		if fragment, exists := fragments[name]; exists && isClosed {
			sql.WriteString(fragment)
			template = following
		} else {
			sql.WriteByte('@')
			template = rest
		}
	}
}
