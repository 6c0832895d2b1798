package tenancy

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// FileVersion is the value of `version` in a tenancy file.
const FileVersion = "1"

// Parse reads a tenancy file in UTF-8, or in UTF-16 with a byte order mark.
// The error gives the line and the cause of every mistake.
func Parse(file []byte) (*Config, error) {
	document, err := DecodeFile(file)
	if err != nil {
		return nil, err
	}
	parser := &parser{config: &Config{tables: map[TableName]*tableRule{}}}
	parser.parseFile(document)
	parser.parseDraftComments(file)
	if len(parser.errorList) == 0 {
		parser.checkKinds()
	}
	if err := parser.joinErrors(); err != nil {
		return nil, err
	}
	return parser.config, nil
}

// describeSyntaxError names the causes for which the YAML decoder's message is obscure.
func describeSyntaxError(file []byte, err error) error {
	cause := strings.TrimPrefix(err.Error(), "yaml: ")
	if strings.Contains(cause, "UTF-") || strings.Contains(cause, "control characters") {
		return fmt.Errorf("%s: save the file as UTF-8 text", cause)
	}
	for index, line := range bytes.Split(file, []byte("\n")) {
		content, _, _ := bytes.Cut(bytes.TrimLeft(line, " "), []byte("#"))
		switch {
		case bytes.HasPrefix(content, []byte("\t")):
			return &RuleError{Line: index + 1, Cause: "the line is indented with a tab: YAML requires spaces"}
		case bytes.HasPrefix(content, []byte("```")):
			return &RuleError{Line: index + 1, Cause: "the line is a Markdown code fence: remove it"}
		case bytes.ContainsRune(content, '\u00a0'):
			return &RuleError{Line: index + 1, Cause: "the line has a no-break space (U+00A0): replace it with a space"}
		}
	}
	return fmt.Errorf("invalid YAML: %s", cause)
}

type parser struct {
	errorList
	config *Config
}

// fields are the values of a YAML mapping, by key.
type fields map[string]*yaml.Node

func (parser *parser) parseFile(document *yaml.Node) {
	file := parser.parseFields(document, "the file", "version", "root", "default_columns", "global_home", "tables", "references", "sequences", GuardedRolesKey, UnguardedRolesKey, AllowedDifferencesKey, UniquePerCellKey, AllowedLogicalSlotsKey, TrustedOwnersKey,
		UnorderedSequencesKey, SequenceLockTimeoutKey, SignUpCellsKey, ServerLocalValuesKey, AllowedSequenceJumpsKey)
	if file == nil {
		return
	}
	if version := file["version"]; version != nil && version.Value != FileVersion {
		parser.addError(version.Line, "unsupported version %q: expected %s", version.Value, FileVersion)
	}
	if parser.requireFields(document, file, "the file", "root") {
		root := parser.parseFields(file["root"], "root", "table", "key")
		if parser.requireFields(file["root"], root, "root", "table", "key") {
			parser.config.root, _ = parser.parseTable(root["table"])
			parser.config.rootKey = parser.parseColumn(root["key"])
		}
	}
	parser.config.acknowledgements = parser.parseAcknowledgements(file)
	if node := file["default_columns"]; !isNull(node) {
		for _, item := range listItems(node) {
			parser.config.defaultColumns = append(parser.config.defaultColumns, parser.parseColumn(item))
		}
	}
	if node := file["tables"]; !isNull(node) {
		for _, entry := range parser.parseEntries(node, "tables") {
			parser.parseTableEntry(entry)
		}
	}
	parser.parseGlobalHome(file["global_home"])
	parser.config.roles = parser.parseRoles(file)
	if node := file["references"]; !isNull(node) {
		parser.parseReferences(node)
	}
	if node := file["sequences"]; !isNull(node) {
		parser.parseSequences(node)
	}
}

func (parser *parser) parseTableEntry(entry mappingEntry) {
	name, isValid := parser.parseTable(entry.key)
	if !isValid {
		return
	}
	if previous := parser.config.tables[name]; previous != nil {
		parser.amendRule(entry, name, previous)
		return
	}
	rule := &tableRule{line: entry.key.Line}
	parser.config.tables[name] = rule
	if entry.value.Kind != yaml.MappingNode {
		rule.kind, isValid = parseKind(entry.value.Value)
		if !isValid {
			parser.addError(rule.line, "invalid rule %q for table %s: expected shared, global, reference, local, or a mapping with column, parent, any_of or kind", entry.value.Value, name)
		}
		return
	}
	subject := "the rule of " + name.String()
	values := parser.parseFields(entry.value, subject, "column", "parent", "any_of", "when", "remap", "hide_unowned", "kind", "immutable", "copy", "unreferenced", "synchronized", "on_isolate")
	switch {
	case values == nil:
	case values["on_isolate"] != nil && (values["kind"] == nil || values["kind"].Value != KindLocal.String()):
		parser.addError(entry.value.Line, "%s has on_isolate without `kind: local`", subject)
	case values["kind"] != nil:
		parser.parseKindRule(values, subject, rule)
		parser.parseSharedOptions(values, subject, rule)
	case values["copy"] != nil || values["unreferenced"] != nil:
		parser.addError(entry.value.Line, "%s has copy or unreferenced without `kind: shared`", subject)
	case values["immutable"] != nil || values["synchronized"] != nil:
		parser.addError(entry.value.Line, "%s has immutable or synchronized without `kind: shared`", subject)
	default:
		parser.parseOwnedRule(entry.value, values, subject, rule)
	}
}

func parseKind(text string) (Kind, bool) {
	for _, kind := range []Kind{KindShared, KindGlobal, KindReference, KindLocal} {
		if text == kind.String() {
			return kind, true
		}
	}
	return KindOwned, false
}

// parseKindRule reads the mapping form of shared, reference and local.
func (parser *parser) parseKindRule(values fields, subject string, rule *tableRule) {
	kindNode := values["kind"]
	kind, isValid := parseKind(kindNode.Value)
	rule.kind, rule.remap = kind, parser.parseBoolean(values, "remap")
	if node := values["on_isolate"]; node != nil {
		if rule.isolation = IsolationRule(node.Value); rule.isolation != IsolationCopy && rule.isolation != IsolationOmit {
			parser.addError(node.Line, "invalid on_isolate %q in %s: expected copy or omit", node.Value, subject)
		}
	}
	isImmutable, isSynchronized := parser.parseBoolean(values, "immutable"), parser.parseBoolean(values, "synchronized")
	switch {
	case !isValid:
		parser.addError(kindNode.Line, "invalid kind %q in %s: expected shared, global, reference or local", kindNode.Value, subject)
	case values["column"] != nil || values["parent"] != nil || values["any_of"] != nil || values["when"] != nil:
		parser.addError(kindNode.Line, "%s has column, parent, any_of or when beside kind: the rows of a %s table have no owner rule", subject, kind)
	case values["hide_unowned"] != nil:
		parser.addError(kindNode.Line, "%s has hide_unowned beside kind: only a table with a column rule can hide rows", subject)
	case kind != KindShared && (rule.remap || isImmutable || isSynchronized):
		parser.addError(kindNode.Line, "%s has remap, immutable or synchronized, which need `kind: shared`", subject)
	case isImmutable && isSynchronized:
		parser.addError(kindNode.Line, "%s has both immutable and synchronized: expected at most one", subject)
	case rule.remap && (isImmutable || isSynchronized):
		parser.addError(kindNode.Line, "%s has remap beside immutable or synchronized: such rows have the same key on every cell", subject)
	case isImmutable:
		rule.sharing = SharingImmutable
	case isSynchronized:
		rule.sharing = SharingSynchronized
	}
}

// parseBoolean returns false if values lacks key.
func (parser *parser) parseBoolean(values fields, key string) (value bool) {
	if node := values[key]; node != nil && (isNull(node) || node.Kind != yaml.ScalarNode || node.Decode(&value) != nil) {
		parser.addError(node.Line, "invalid %s %q: expected true or false", key, node.Value)
	}
	return value
}

func (parser *parser) parseOwnedRule(node *yaml.Node, values fields, subject string, rule *tableRule) {
	if values["remap"] != nil || values["hide_unowned"] != nil {
		rule.remap, rule.hidesUnowned = parser.parseBoolean(values, "remap"), parser.parseBoolean(values, "hide_unowned")
		delete(values, "remap")
		delete(values, "hide_unowned")
		if len(values) == 0 {
			return
		}
	}
	anyOf := values["any_of"]
	switch {
	case anyOf == nil:
		rule.alternatives = []alternativeRule{parser.parseAlternative(node, values, subject)}
	case len(values) > 1:
		parser.addError(node.Line, "%s has column, parent or when beside any_of: move them into an item of the list", subject)
	case anyOf.Kind != yaml.SequenceNode || len(anyOf.Content) == 0:
		parser.addError(anyOf.Line, "any_of must be a list of one or more column or parent rules")
	default:
		for _, item := range listItems(anyOf) {
			if values := parser.parseFields(item, "an item of any_of", "column", "parent", "when"); values != nil {
				rule.alternatives = append(rule.alternatives, parser.parseAlternative(item, values, "an item of any_of"))
			}
		}
	}
}

func (parser *parser) parseAlternative(node *yaml.Node, values fields, subject string) alternativeRule {
	var rule alternativeRule
	switch {
	case (values["column"] == nil) == (values["parent"] == nil):
		parser.addError(node.Line, "%s must have exactly one of column and parent", subject)
	case values["column"] != nil:
		rule.column = parser.parseColumn(values["column"])
	default:
		parent := parser.parseFields(values["parent"], "parent", "column", "table", "key")
		if !parser.requireFields(values["parent"], parent, "parent", "column", "table") {
			break
		}
		rule.column = parser.parseColumn(parent["column"])
		rule.parent = &parentRule{line: parent["table"].Line}
		rule.parent.table, _ = parser.parseTable(parent["table"])
		if parent["key"] != nil {
			rule.parent.key = parser.parseColumn(parent["key"])
		}
	}
	if values["when"] != nil {
		rule.when = parser.parseConditions(values["when"])
	}
	return rule
}

func (parser *parser) parseConditions(node *yaml.Node) []conditionRule {
	if !parser.checkColumnCount(node.Line, "when", len(node.Content)/2) {
		return nil
	}
	var rules []conditionRule
	for _, entry := range parser.parseEntries(node, "when") {
		rule := conditionRule{column: parser.parseColumn(entry.key)}
		if slices.ContainsFunc(rules, func(other conditionRule) bool { return other.column.name == rule.column.name }) {
			parser.addError(entry.key.Line, "duplicate column %s in when: write its values as one list", entry.key.Value)
		}
		items := listItems(entry.value)
		isInvalid := func(item *yaml.Node) bool { return item.Kind != yaml.ScalarNode || strings.ContainsRune(item.Value, 0) }
		if len(items) == 0 || slices.ContainsFunc(items, isInvalid) {
			parser.addError(entry.key.Line, "when: %s must have a value, null, or a list of these", entry.key.Value)
		}
		for _, item := range items {
			if isNull(item) {
				rule.matchesNull = true
			} else {
				rule.values = append(rule.values, item.Value)
			}
		}
		rules = append(rules, rule)
	}
	return rules
}

// checkKinds reports the mistakes that involve two entries.
func (parser *parser) checkKinds() {
	tables := parser.config.tables
	if rule := tables[parser.config.root]; rule != nil && rule.kind != KindOwned {
		parser.addError(rule.line, "root table %s cannot be %s", parser.config.root, rule.kind)
	}
	for _, rule := range tables {
		for _, alternative := range rule.alternatives {
			if alternative.parent == nil {
				continue
			}
			if parent := tables[alternative.parent.table]; parent != nil && parent.kind == KindGlobal {
				parser.addError(alternative.parent.line, "parent table %s is global (line %d), so its rows have no tenant: declare its children `global` too", alternative.parent.table, parent.line)
			} else if parent != nil && parent.kind != KindOwned && parent.kind != KindShared {
				parser.addError(alternative.parent.line, "parent table %s is %s (line %d), so its rows have no tenant", alternative.parent.table, parent.kind, parent.line)
			}
		}
	}
}

func (parser *parser) parseTable(node *yaml.Node) (TableName, bool) {
	name, err := ParseTableName(node.Value)
	if err != nil {
		parser.addError(node.Line, "%v", err)
	}
	return name, err == nil
}

func (parser *parser) parseColumn(node *yaml.Node) columnReference {
	name, err := parseColumnName(node.Value)
	if node.Kind != yaml.ScalarNode || isNull(node) {
		parser.addError(node.Line, "expected the name of one column")
	} else if err != nil {
		parser.addError(node.Line, "%v", err)
	}
	return columnReference{line: node.Line, name: name}
}

type mappingEntry struct{ key, value *yaml.Node }

func (parser *parser) parseEntries(node *yaml.Node, subject string) []mappingEntry {
	if node.Kind != yaml.MappingNode {
		parser.addError(node.Line, "%s must be a mapping (key: value)", subject)
		return nil
	}
	entries := []mappingEntry{}
	for pair := range slices.Chunk(node.Content, 2) {
		entries = append(entries, mappingEntry{key: resolveAlias(pair[0]), value: resolveAlias(pair[1])})
	}
	return entries
}

// parseFields returns nil if node is not a mapping of distinct allowedKeys.
func (parser *parser) parseFields(node *yaml.Node, subject string, allowedKeys ...string) fields {
	errorCount := len(parser.errorList)
	values := fields{}
	for _, entry := range parser.parseEntries(node, subject) {
		switch key := entry.key.Value; {
		case !slices.Contains(allowedKeys, key):
			// Only a stored file can have synchronized.
			parser.addError(entry.key.Line, "unknown key %q in %s: expected %s", key, subject, strings.TrimSuffix(strings.Join(allowedKeys, ", "), ", synchronized"))
		case values[key] != nil:
			parser.addError(entry.key.Line, "duplicate key %q in %s", key, subject)
		default:
			values[key] = entry.value
		}
	}
	if len(parser.errorList) > errorCount {
		return nil
	}
	return values
}

func (parser *parser) requireFields(node *yaml.Node, values fields, subject string, keys ...string) bool {
	if values == nil {
		return false
	}
	for _, key := range keys {
		if isNull(values[key]) {
			parser.addError(node.Line, "%s has no %s", subject, key)
			return false
		}
	}
	return true
}

// listItems returns the items of a sequence, or else node as the only item.
func listItems(node *yaml.Node) []*yaml.Node {
	if node.Kind != yaml.SequenceNode {
		return []*yaml.Node{node}
	}
	return sliceutil.Map(node.Content, resolveAlias)
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool { return node == nil || node.ShortTag() == "!!null" }
