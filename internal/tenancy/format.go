package tenancy

import (
	"regexp"
	"strconv"
	"strings"
)

var plainScalarPattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.]*$`)

// FormatScalar returns text as a YAML scalar.
func FormatScalar(text string) string {
	if plainScalarPattern.MatchString(text) && !strings.EqualFold(text, "null") {
		return text
	}
	return strconv.Quote(text)
}

// FormatColumn returns a column's name as a tenancy file spells it.
func FormatColumn(name string) string { return FormatScalar(formatIdentifier(name)) }
