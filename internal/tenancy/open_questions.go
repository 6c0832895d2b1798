package tenancy

import (
	"fmt"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// UnresolvedTable is the value of `to` with which a draft asks for the table that a column references.
const UnresolvedTable = "UNRESOLVED"

// Stored drafts of earlier releases have their open questions in comments. They do not say whether a table was
// empty, so the one guess that no check of a move verifies counts as open.
var (
	unresolvedCommentPattern = regexp.MustCompile(`^\s*# - (\{from: .*, to: TABLE\}) # UNRESOLVED: `)
	guessCommentPattern      = regexp.MustCompile(`^\s*(.*): reference # GUESSED: it references only lookup tables`)
)

var lineBreakPattern = regexp.MustCompile(`\r\n?|\n`)

// OpenQuestion is a part of the tenancy file without which a move could give a wrong result.
type OpenQuestion struct {
	Description, Remedy string
}

// unresolvedKey is an entry of `references` with `to: UNRESOLVED`.
type unresolvedKey struct {
	line   int
	table  TableName
	column string
}

// unconfirmedGuess is a `reference` rule that a draft may have guessed for an empty table.
type unconfirmedGuess struct {
	line  int
	table TableName
}

func (parser *parser) parseUnresolvedKey(line int, values fields) {
	table, _ := parser.parseTable(values["from"])
	for _, column := range parser.parseColumnList(values, "column") {
		parser.config.unresolvedKeys = append(parser.config.unresolvedKeys, unresolvedKey{line, table, column.name})
	}
}

// parseDraftComments ignores a comment that it cannot parse, so that every stored file stays valid.
func (parser *parser) parseDraftComments(file []byte) {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file) // DecodeFile has validated the encoding.
	for index, line := range lineBreakPattern.Split(string(text), -1) {
		var entry struct{ From, Column string }
		if match := unresolvedCommentPattern.FindStringSubmatch(line); match != nil && yaml.Unmarshal([]byte(match[1]), &entry) == nil {
			table, _ := ParseTableName(entry.From)
			column, _ := parseColumnName(entry.Column)
			parser.config.unresolvedKeys = append(parser.config.unresolvedKeys, unresolvedKey{index + 1, table, column})
		} else if match := guessCommentPattern.FindStringSubmatch(line); match != nil && yaml.Unmarshal([]byte(match[1]), &entry.From) == nil {
			table, _ := ParseTableName(entry.From)
			parser.config.unconfirmedGuesses = append(parser.config.unconfirmedGuesses, unconfirmedGuess{index + 1, table})
		}
	}
}

func (binder *binder) listOpenQuestions() (questions []OpenQuestion) {
	for _, key := range binder.config.unresolvedKeys {
		if table := binder.schema.GetTable(key.table); table != nil && table.isColumnUnresolved(key.column) {
			questions = append(questions, OpenQuestion{
				Description: fmt.Sprintf("line %d of the tenancy file leaves column %s of table %s unresolved", key.line, formatIdentifier(key.column), key.table),
				Remedy: "replace each such line with `- {from: TABLE, column: COLUMN, to: PARENT}`, where PARENT is the table whose key the column holds, or `none`; " +
					"a polymorphic column takes one entry with `when` for each type; then run `cellshift tenancy apply`",
			})
		}
	}
	for _, guess := range binder.config.unconfirmedGuesses {
		if table := binder.schema.GetTable(guess.table); table != nil && table.Kind == KindReference {
			questions = append(questions, OpenQuestion{
				Description: fmt.Sprintf("line %d of the tenancy file guesses `reference` for table %s, whose rows no move would copy or compare", guess.line, guess.table),
				Remedy:      "if every cell has the same rows, delete the line's GUESSED comment, and otherwise correct the rule; then run `cellshift tenancy apply`",
			})
		}
	}
	return append(questions, binder.schema.listSynchronizedTables()...)
}

// isColumnUnresolved is false if a foreign key, a rule or an entry of `references` says what the column holds in every row.
func (table *Table) isColumnUnresolved(name string) bool {
	column, exists := table.GetColumn(name)
	return exists && table.Kind != KindLocal && !slices.Contains(table.OpaqueColumns, column) &&
		!slices.ContainsFunc(table.References, func(reference *Reference) bool {
			return len(reference.conditions) == 0 && slices.Contains(reference.Columns, column)
		}) &&
		!slices.ContainsFunc(table.alternatives, func(rule *alternative) bool { return len(rule.conditions) == 0 && rule.column == column })
}
