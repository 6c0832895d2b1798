package tenancy

import (
	"slices"

	"go.yaml.in/yaml/v3"
)

// noTable is the value of `to` for a column that references no table.
const noTable = "none"

func (parser *parser) parseReferences(node *yaml.Node) {
	if node.Kind != yaml.SequenceNode {
		parser.addError(node.Line, "references must be a list, with items such as `- {from: public.tickets, column: label_id, to: public.labels}`")
		return
	}
	const subject = "an item of references"
	for _, item := range listItems(node) {
		values := parser.parseFields(item, subject, "from", "column", "to", "key", "when", "compare", "dangling")
		switch {
		case !parser.requireFields(item, values, subject, "from", "column", "to"):
		case values["to"].Value == UnresolvedTable:
			parser.parseUnresolvedKey(item.Line, values)
		default:
			parser.config.references = append(parser.config.references, parser.parseReference(item.Line, values))
		}
	}
}

func (parser *parser) parseReference(line int, values fields) referenceRule {
	rule := referenceRule{line: line, columns: parser.parseColumnList(values, "column"), allowsDangling: parser.parseBoolean(values, "dangling")}
	rule.child, _ = parser.parseTable(values["from"])
	rule.key, rule.compared = parser.parseColumnList(values, "key"), parser.parseColumnList(values, "compare")
	if values["when"] != nil {
		rule.when = parser.parseConditions(values["when"])
	}
	isOpaque := values["to"].Value == noTable
	if !isOpaque {
		rule.parent, _ = parser.parseTable(values["to"])
	}
	switch {
	case len(rule.columns) == 0:
		parser.addError(line, "column must name one or more columns")
	case isOpaque && (rule.key != nil || rule.compared != nil || values["dangling"] != nil):
		parser.addError(line, "`to: none` takes only from, column and when")
	case rule.key != nil && len(rule.key) != len(rule.columns):
		parser.addError(line, "column has %d names and key has %d: expected the same number", len(rule.columns), len(rule.key))
	case rule.compared != nil && rule.allowsDangling:
		parser.addError(line, "compare has no effect beside `dangling: true`: remove one of them")
	}
	return rule
}

// parseColumnList reads one name or a list of distinct names. It returns nil only if values lacks key.
func (parser *parser) parseColumnList(values fields, key string) []columnReference {
	if values[key] == nil {
		return nil
	}
	columns := []columnReference{}
	if !parser.checkColumnCount(values[key].Line, key, len(values[key].Content)) {
		return columns
	}
	for _, item := range listItems(values[key]) {
		column := parser.parseColumn(item)
		if slices.ContainsFunc(columns, func(other columnReference) bool { return other.name == column.name }) {
			parser.addError(item.Line, "duplicate column %s in %s", item.Value, key)
		}
		columns = append(columns, column)
	}
	return columns
}

// maxColumnCount is PostgreSQL's limit for a table.
const maxColumnCount = 1600

func (parser *parser) checkColumnCount(line int, key string, count int) bool {
	if count > maxColumnCount {
		parser.addError(line, "%s names %d columns: a table has at most %d", key, count, maxColumnCount)
	}
	return count <= maxColumnCount
}
