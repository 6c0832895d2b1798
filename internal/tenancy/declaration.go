package tenancy

import (
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// Declaration is a line that a tenancy file lacks.
type Declaration struct {
	// Section is a top-level key, such as "references".
	Section string
	// Entry is one line of YAML under Section: a list item, "- NAME", or an entry of a mapping, "NAME: VALUE".
	Entry string
	// Comment says what the entry asserts, and names its alternatives. Entries with the same comment are printed under it.
	Comment string
}

// NewListDeclaration returns the declaration of name as an item of the list section.
func NewListDeclaration(section, name, comment string) Declaration {
	return Declaration{Section: section, Entry: "- " + FormatScalar(name), Comment: comment}
}

// FormatDeclarations returns a YAML document that can be appended to any tenancy file, or "" without declarations.
func FormatDeclarations(declarations []Declaration) string {
	if len(declarations) == 0 {
		return ""
	}
	// The file may lack its last line break.
	lines := []string{"", "---"}
	sorted := slices.SortedStableFunc(slices.Values(declarations), func(left, right Declaration) int { return strings.Compare(left.Section, right.Section) })
	for _, section := range sliceutil.GroupBy(sorted, func(declaration Declaration) string { return declaration.Section }) {
		lines = append(lines, section[0].Section+":")
		isPrinted := map[string]bool{}
		for _, group := range sliceutil.GroupBy(section, func(declaration Declaration) string { return declaration.Comment }) {
			for comment := range strings.Lines(group[0].Comment) {
				lines = append(lines, "  # "+textformat.EscapeLine(strings.TrimSuffix(comment, "\n")))
			}
			for _, declaration := range group {
				if !isPrinted[declaration.Entry] {
					lines, isPrinted[declaration.Entry] = append(lines, "  "+declaration.Entry), true
				}
			}
		}
	}
	return strings.Join(lines, "\n") + "\n"
}
