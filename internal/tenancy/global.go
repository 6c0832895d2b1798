package tenancy

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// GetGlobalHome returns the cell on which the global tables are writable, or "" if the file has no such table.
func (config *Config) GetGlobalHome() domain.CellName { return config.globalHome }

// parseGlobalHome must follow the entries of `tables`. node is nil if the file has no global_home.
func (parser *parser) parseGlobalHome(node *yaml.Node) {
	line := 0
	for _, rule := range parser.config.tables {
		if rule.kind == KindGlobal && (line == 0 || rule.line < line) {
			line = rule.line
		}
	}
	switch {
	case line == 0:
	case isNull(node):
		parser.addError(line, "a global table needs a home: add the line `global_home: CELL`, with the cell on which the application writes its rows")
	case node.Kind != yaml.ScalarNode || node.Value == "":
		parser.addError(node.Line, "global_home must be the name of one cell")
	default:
		parser.config.globalHome = domain.CellName(node.Value)
	}
}

// FormatGlobalRemedy returns the advice to make table global, with the entries of `tables` for it
// and for the tables without a tenant that it references, or that hold its children. A table that
// has one of them among its parents gets its rule without that parent.
func (table *Table) FormatGlobalRemedy() string {
	tables := []*Table{table}
	for index := 0; index < len(tables); index++ {
		for _, reference := range slices.Concat(tables[index].References, tables[index].ReferencedBy) {
			for _, other := range []*Table{reference.Parent, reference.Child} {
				if other.Kind == KindShared || other.IsOwnedByAssignment() {
					tables = sliceutil.AppendDistinct(tables, other)
				}
			}
		}
	}
	entries := sliceutil.Map(tables, func(member *Table) string { return FormatScalar(member.Name.String()) + ": " + KindGlobal.String() })
	isMemberParent := func(alternative *alternative) bool {
		return alternative.link != nil && slices.Contains(tables, alternative.link.Parent)
	}
	for _, member := range tables {
		for _, reference := range member.ReferencedBy {
			if child := reference.Child; reference.Link != nil && !slices.Contains(tables, child) {
				entries = sliceutil.AppendDistinct(entries, child.formatRule(slices.DeleteFunc(slices.Clone(child.alternatives), isMemberParent)))
			}
		}
	}
	return "to write them on one cell and replicate them to the others, name that cell in `global_home: CELL`, and write under tables: `" + strings.Join(entries, "`, `") + "`"
}

// ListGlobalTables returns the names of the tables whose rule is `global`.
func (config *Config) ListGlobalTables() (names []TableName) {
	for name, rule := range config.tables {
		if rule.kind == KindGlobal {
			names = append(names, name)
		}
	}
	return names
}
