package tenancy

import (
	"regexp"
	"strconv"
	"strings"
)

var plainScalarPattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.]*$`)

func formatScalar(text string) string {
	if plainScalarPattern.MatchString(text) && !strings.EqualFold(text, "null") {
		return text
	}
	return strconv.Quote(text)
}

func formatColumn(name string) string { return formatScalar(formatIdentifier(name)) }

// FileVersion is the value of `version` in a tenancy file.
const FileVersion = fileVersion

// FormatScalar returns text as a YAML scalar.
func FormatScalar(text string) string { return formatScalar(text) }

// FormatColumn returns a column's name as a tenancy file spells it.
func FormatColumn(name string) string { return formatColumn(name) }
