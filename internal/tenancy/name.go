package tenancy

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	defaultSchema      = "public"
	maxIdentifierBytes = 63
	identifierSyntax   = `("(?:[^"\x00]|"")+"|[A-Za-z_\pL][A-Za-z0-9_$\pL\pM\pN]*)`
)

var (
	columnNamePattern   = regexp.MustCompile(`^\s*` + identifierSyntax + `\s*$`)
	tableNamePattern    = regexp.MustCompile(`^\s*(?:` + identifierSyntax + `\s*\.\s*)?` + identifierSyntax + `\s*$`)
	unquotedNamePattern = regexp.MustCompile(`^[a-z_][a-z0-9_]*$`)

	reservedWords = strings.Fields(`all analyse analyze and any array as asc asymmetric authorization binary both
		case cast check collate collation column concurrently constraint create cross current_catalog current_date
		current_role current_schema current_time current_timestamp current_user default deferrable desc distinct do
		else end except false fetch for foreign freeze from full grant group having ilike in initially inner
		intersect into is isnull join lateral leading left like limit localtime localtimestamp natural not notnull
		null offset on only or order outer overlaps placing primary references returning right select session_user
		similar some symmetric system_user table tablesample then to trailing true union unique user using variadic
		verbose when where window with`)
)

// TableName is a table's schema and name, as the catalog stores them.
type TableName struct{ Schema, Name string }

// ParseTableName reads an SQL name. Unquoted parts fold to lower case, and the schema defaults to public.
func ParseTableName(text string) (TableName, error) {
	match := tableNamePattern.FindStringSubmatch(text)
	if match == nil {
		return TableName{}, fmt.Errorf(`%q is not a table name: expected schema.table, with special characters in double quotes, such as public."Order Items"`, text)
	}
	return TableName{Schema: cmp.Or(decodeIdentifier(match[1]), defaultSchema), Name: decodeIdentifier(match[2])}, nil
}

// String returns the name as SQL, quoted only if needed.
func (name TableName) String() string {
	return formatIdentifier(name.Schema) + "." + formatIdentifier(name.Name)
}

// Quote returns the name as SQL, always quoted.
func (name TableName) Quote() string { return pg.QuoteIdentifier(name.Schema, name.Name) }

func compareTableNames(left, right TableName) int {
	return cmp.Or(cmp.Compare(left.Schema, right.Schema), cmp.Compare(left.Name, right.Name))
}

func parseColumnName(text string) (string, error) {
	match := columnNamePattern.FindStringSubmatch(text)
	if match == nil {
		return "", fmt.Errorf(`%q is not a column name: expected one identifier, with special characters in double quotes, such as '"Org ID"'`, text)
	}
	return decodeIdentifier(match[1]), nil
}

// decodeIdentifier unquotes or folds token, and truncates it, as PostgreSQL does.
func decodeIdentifier(token string) string { return truncateIdentifier(unquoteIdentifier(token)) }

func unquoteIdentifier(token string) string {
	if strings.HasPrefix(token, `"`) {
		return strings.ReplaceAll(token[1:len(token)-1], `""`, `"`)
	}
	return strings.Map(func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}, token)
}

func truncateIdentifier(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxIdentifierBytes)], "")
}

func formatIdentifier(name string) string {
	if unquotedNamePattern.MatchString(name) && !slices.Contains(reservedWords, name) {
		return name
	}
	return pg.QuoteIdentifier(name)
}
