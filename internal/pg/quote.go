package pg

import (
	"strings"

	"github.com/jackc/pgx/v5"
)

var literalEscaper = strings.NewReplacer(`'`, `''`, `\`, `\\`)

// QuoteLiteral returns value as an SQL string constant that has the same meaning
// under either value of standard_conforming_strings.
func QuoteLiteral[Text ~string](value Text) string {
	escaped := literalEscaper.Replace(string(value))
	if strings.Contains(escaped, `\`) {
		return `E'` + escaped + `'`
	}
	return `'` + escaped + `'`
}

// QuoteIdentifier returns the parts as one quoted, dot-separated SQL name.
func QuoteIdentifier(parts ...string) string {
	return pgx.Identifier(parts).Sanitize()
}

var arrayElementEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// QuoteArray returns values as an SQL string constant that can be cast to an array type.
func QuoteArray[Text ~string](values []Text) string {
	var array strings.Builder
	array.WriteByte('{')
	for index, value := range values {
		if index > 0 {
			array.WriteByte(',')
		}
		array.WriteByte('"')
		array.WriteString(arrayElementEscaper.Replace(string(value)))
		array.WriteByte('"')
	}
	array.WriteByte('}')
	return QuoteLiteral(array.String())
}
