package tenancy

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"go.yaml.in/yaml/v3"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// SequenceKind says what a standalone sequence is: one that is neither in a column's default nor a column's identity.
type SequenceKind string

// The values of SequenceKind.
const (
	// SequenceUnclassified has no entry. Nothing changes it, and it blocks a move.
	SequenceUnclassified SequenceKind = ""
	// SequenceKey generates values that must be unique across cells, so each cell gets a share of it.
	SequenceKey SequenceKind = "key"
	// SequenceTenant belongs to the tenant whose key is in its name, and moves with it.
	SequenceTenant SequenceKind = "tenant"
	// SequenceLocal is ignored.
	SequenceLocal SequenceKind = "local"
)

// TenantPlaceholder stands for a tenant key in the name of a sequence.
const TenantPlaceholder = "{tenant}"

const wildcard = "*"

// IsStandaloneSequenceSQL is a condition on a row of pg_sequence. OWNED BY does not count, since it only ties a sequence's lifetime to a table.
// Nor does the default of a view or of a temporary table.
const IsStandaloneSequenceSQL = `NOT EXISTS (SELECT FROM pg_catalog.pg_depend JOIN pg_catalog.pg_attrdef ON pg_attrdef.oid = objid
			JOIN pg_catalog.pg_class caller ON caller.oid = adrelid AND caller.relpersistence <> 't' AND caller.relkind <> 'v'
		WHERE refclassid = 'pg_catalog.pg_class'::pg_catalog.regclass AND refobjid = seqrelid AND classid = 'pg_catalog.pg_attrdef'::pg_catalog.regclass)
	AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend WHERE classid = 'pg_catalog.pg_class'::pg_catalog.regclass AND objid = seqrelid AND deptype IN ('i', 'e'))`

const sequenceIdentifierSyntax = `("(?:[^"\x00]|"")+"|(?:[A-Za-z0-9_$*\pL\pM\pN]|\{tenant\})+)`

var sequenceNamePattern = regexp.MustCompile(`^\s*(?:` + sequenceIdentifierSyntax + `\s*\.\s*)?` + sequenceIdentifierSyntax + `\s*$`)

// sequenceRule is one entry under `sequences`.
type sequenceRule struct {
	line int
	// name can contain wildcard or TenantPlaceholder.
	name TableName
	kind SequenceKind
}

func (rule sequenceRule) containsText(text string) bool {
	return strings.Contains(rule.name.Schema, text) || strings.Contains(rule.name.Name, text)
}

func (parser *parser) parseSequences(node *yaml.Node) {
	firstLines := map[TableName]int{}
	for _, entry := range parser.parseEntries(node, "sequences") {
		text, line := entry.key.Value, entry.key.Line
		match := sequenceNamePattern.FindStringSubmatch(text)
		if match == nil {
			parser.addError(line, "%q is not a sequence name: expected schema.sequence, which can contain %s or %s", text, wildcard, TenantPlaceholder)
			continue
		}
		rule := sequenceRule{line, TableName{cmp.Or(unquoteIdentifier(match[1]), defaultSchema), unquoteIdentifier(match[2])}, SequenceKind(entry.value.Value)}
		switch {
		case !slices.Contains([]SequenceKind{SequenceKey, SequenceTenant, SequenceLocal}, rule.kind):
			parser.addError(line, "invalid rule %q for sequence %s: expected key, tenant or local", entry.value.Value, text)
		case firstLines[rule.name] != 0:
			parser.addError(line, "duplicate rule for sequence %s: the first is on line %d", text, firstLines[rule.name])
		case rule.kind == SequenceTenant && (!rule.containsText(TenantPlaceholder) || rule.containsText(wildcard)):
			parser.addError(line, "sequence %s is a tenant's, so its name needs %s in place of the tenant key, and no %s", text, TenantPlaceholder, wildcard)
		default:
			firstLines[rule.name] = line
			parser.config.sequences = append(parser.config.sequences, rule)
		}
	}
}

// HasTenantSequences reports whether an entry under `sequences` has the rule tenant.
func (config *Config) HasTenantSequences() bool {
	return slices.ContainsFunc(config.sequences, func(rule sequenceRule) bool { return rule.kind == SequenceTenant })
}

// SequenceLockTimeoutKey is the top-level key of Acknowledgements.SequenceLockTimeout.
const SequenceLockTimeoutKey = "sequence_lock_timeout"

// The range of Acknowledgements.SequenceLockTimeout begins at its default.
const (
	DefaultSequenceLockTimeout = 500 * time.Millisecond
	maxSequenceLockTimeout     = 5 * time.Second
)

func (parser *parser) parseSequenceLockTimeout(node *yaml.Node) time.Duration {
	if isNull(node) {
		return DefaultSequenceLockTimeout
	}
	timeout, err := time.ParseDuration(node.Value)
	if err != nil || timeout < DefaultSequenceLockTimeout || timeout > maxSequenceLockTimeout {
		parser.addError(node.Line, "invalid %s %q: expected a duration from %s to %s", SequenceLockTimeoutKey, node.Value, DefaultSequenceLockTimeout, maxSequenceLockTimeout)
	}
	return timeout
}

// SequenceRules classifies standalone sequences by name. Applications create such sequences at any time, so a Schema does not list them.
type SequenceRules struct {
	exactKinds map[TableName]SequenceKind
	patterns   []sequencePattern // in the order of the file
	hasUUIDKey bool
}

type sequencePattern struct {
	sequenceRule
	expression *regexp.Regexp // for the schema and the name, separated by NUL
}

func newSequenceRules(rules []sequenceRule, rootKey Column) SequenceRules {
	class := rootKey.dataType.getClass()
	result := SequenceRules{exactKinds: map[TableName]SequenceKind{}, hasUUIDKey: class == classUUID}
	keyExpression := ".+"
	if class == classInteger {
		keyExpression = "(0|-?[1-9][0-9]*)"
	} else if result.hasUUIDKey {
		keyExpression = "[0-9a-f]{8}[-_0-9a-f]{4,28}" // PostgreSQL truncates a long name.
	}
	expander := strings.NewReplacer(regexp.QuoteMeta(wildcard), ".*", regexp.QuoteMeta(TenantPlaceholder), keyExpression)
	for _, rule := range rules {
		if rule.containsText(wildcard) || rule.containsText(TenantPlaceholder) {
			expression := "(?s)^" + expander.Replace(regexp.QuoteMeta(rule.name.Schema+"\x00"+rule.name.Name)) + "$"
			result.patterns = append(result.patterns, sequencePattern{rule, regexp.MustCompile(expression)})
		} else {
			result.exactKinds[TableName{truncateIdentifier(rule.name.Schema), truncateIdentifier(rule.name.Name)}] = rule.kind
		}
	}
	return result
}

// GetKind returns the kind of the entry that has exactly name, or else of the first pattern that matches it.
func (rules SequenceRules) GetKind(name TableName) SequenceKind {
	if kind, isListed := rules.exactKinds[name]; isListed {
		return kind
	}
	for _, pattern := range rules.patterns {
		if pattern.expression.MatchString(name.Schema + "\x00" + name.Name) {
			return pattern.kind
		}
	}
	return SequenceUnclassified
}

// ListTenantNames returns the names that the tenant's own sequences can have. A uuid can have underscores or nothing for its hyphens.
func (rules SequenceRules) ListTenantNames(tenant domain.TenantKey) (names []TableName) {
	spellings := []string{string(tenant)}
	if rules.hasUUIDKey {
		spellings = append(spellings, strings.ReplaceAll(string(tenant), "-", "_"), strings.ReplaceAll(string(tenant), "-", ""))
	}
	for _, pattern := range rules.patterns {
		for _, spelling := range spellings {
			expand := func(text string) string { return strings.ReplaceAll(text, TenantPlaceholder, spelling) }
			name := TableName{truncateIdentifier(expand(pattern.name.Schema)), truncateIdentifier(expand(pattern.name.Name))}
			if pattern.kind == SequenceTenant && rules.GetKind(name) == SequenceTenant && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// SequenceMatcher is an entry under `sequences` for the fence's SQL.
type SequenceMatcher struct {
	Kind SequenceKind `json:"kind"`
	// Expression is a regular expression for the schema and the name, separated by U+0001.
	Expression     string `json:"expression"`
	SchemaTemplate string `json:"schema_template"`
	NameTemplate   string `json:"name_template"`
}

// ListMatchers returns the entries in the order in which GetKind tries them. The result is not nil.
func (rules SequenceRules) ListMatchers() []SequenceMatcher {
	matchers := []SequenceMatcher{}
	for name, kind := range rules.exactKinds {
		matchers = append(matchers, SequenceMatcher{kind, "^" + regexp.QuoteMeta(name.Schema+"\x01"+name.Name) + "$", name.Schema, name.Name})
	}
	slices.SortFunc(matchers, func(left, right SequenceMatcher) int { return cmp.Compare(left.Expression, right.Expression) })
	for _, pattern := range rules.patterns {
		matchers = append(matchers, SequenceMatcher{pattern.kind, strings.ReplaceAll(pattern.expression.String(), "\x00", "\x01"), pattern.name.Schema, pattern.name.Name})
	}
	return matchers
}

// FormatReadPattern returns a regular expression for the relation names in SQL that can denote a tenant's own sequence: the schema,
// which is empty for an unqualified name, then U+0001 and the name. It is empty if there is no such entry.
func (rules SequenceRules) FormatReadPattern() string {
	var alternatives []string
	for _, pattern := range rules.patterns {
		if pattern.kind == SequenceTenant {
			schema, name, _ := strings.Cut(strings.TrimPrefix(pattern.expression.String(), "(?s)^"), "\x00")
			alternatives = append(alternatives, "(?s)^("+schema+`)?\x01`+name)
		}
	}
	return strings.Join(alternatives, "|")
}

// ListStandaloneSequences returns the application's standalone sequences, in the order of their names.
func ListStandaloneSequences(ctx context.Context, querier pg.Querier) ([]TableName, error) {
	rows, _ := querier.Query(ctx, `SELECT nspname, relname FROM pg_catalog.pg_sequence
		JOIN pg_catalog.pg_class ON pg_class.oid = seqrelid JOIN pg_catalog.pg_namespace ON pg_namespace.oid = relnamespace
		WHERE relpersistence <> 't' AND nspname NOT IN ('cellshift', 'cellshift_admin') AND `+IsStandaloneSequenceSQL+` ORDER BY 1, 2`) // CollectRows returns the error.
	names, err := pgx.CollectRows(rows, pgx.RowToStructByPos[TableName])
	if err != nil {
		return nil, fmt.Errorf("list standalone sequences: %w", err)
	}
	return names, nil
}

// maxListedSequences bounds the result of ListOpenQuestions, since each tenant can have a sequence.
const maxListedSequences = 10

// ListOpenQuestions describes those of names, which are on cell, that have no entry.
func (rules SequenceRules) ListOpenQuestions(cell domain.CellName, names []TableName) (questions []OpenQuestion) {
	const remedy = "add a line `NAME: KIND` for each under `sequences` in the tenancy file, and run `cellshift tenancy apply`. KIND is `key` if the values must be unique across cells, " +
		"`tenant` if it is one tenant's own (NAME then has " + TenantPlaceholder + " in place of the tenant key), or `local` if no moved row depends on it"
	names = slices.DeleteFunc(slices.Clone(names), func(name TableName) bool { return rules.GetKind(name) != SequenceUnclassified })
	for _, name := range names[:min(len(names), maxListedSequences)] {
		questions = append(questions, OpenQuestion{fmt.Sprintf("sequence %s on cell %s is in no column's default and has no tenancy rule", name, cell), remedy})
	}
	if len(names) > maxListedSequences {
		questions = append(questions, OpenQuestion{fmt.Sprintf("%d more sequences on cell %s have no tenancy rule", len(names)-maxListedSequences, cell), remedy})
	}
	return questions
}

// FormatSequencePattern returns name, which can contain TenantPlaceholder, as a key under `sequences`.
func FormatSequencePattern(name TableName) string {
	formatPart := func(part string) string {
		if plain := strings.ReplaceAll(part, TenantPlaceholder, "x0"); formatIdentifier(plain) == plain {
			return part
		}
		return pg.QuoteIdentifier(part)
	}
	return FormatScalar(formatPart(name.Schema) + "." + formatPart(name.Name))
}
