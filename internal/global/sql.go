package global

import (
	"strings"

	"github.com/cellshift/cellshift/internal/sliceutil"
)

// operands are the SQL fragments of a template, by the names of their placeholders.
type operands map[string]string

// formatSQL replaces each @name@ of template. It does not search the fragments for further placeholders.
func formatSQL(template string, fragments operands) string {
	var pairs []string
	for name, fragment := range fragments {
		pairs = append(pairs, "@"+name+"@", fragment)
	}
	return strings.NewReplacer(pairs...).Replace(template)
}

func joinItems[Item any](items []Item, separator string, format func(Item) string) string {
	return strings.Join(sliceutil.Map(items, format), separator)
}
