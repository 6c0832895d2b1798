package pg

import "strings"

// Operands are the SQL fragments of a template, by the names of their placeholders.
type Operands map[string]string

// FormatSQL replaces each @name@ of template. It does not search the fragments for further placeholders.
func FormatSQL(template string, fragments Operands) string {
	pairs := make([]string, 0, 2*len(fragments))
	for name, fragment := range fragments {
		pairs = append(pairs, "@"+name+"@", fragment)
	}
	return strings.NewReplacer(pairs...).Replace(template)
}
