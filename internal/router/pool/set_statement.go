package pool

import (
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"
)

const listElementExpression = `"(?:[^"]|"")+"|[^\s,"]+`

var (
	listElementPattern = regexp.MustCompile(listElementExpression)
	nameListPattern    = regexp.MustCompile(`^ *(?:` + listElementExpression + `)(?: *, *(?:` + listElementExpression + `))* *$`)
	constantEscaper    = strings.NewReplacer(`\`, `\\`, `'`, `''`)
)

// FormatSetStatements returns one statement for each of values. Unlike FormatAssignment, they take no snapshot, which would
// prevent SET TRANSACTION and precede LOCK. The exception is a value that no constant spells under every encoding.
func FormatSetStatements(values map[string]string, isLocal bool) (statements []string) {
	command := "SET SESSION "
	if isLocal {
		command = "SET LOCAL "
	}
	for _, name := range sortSettingNames(values) {
		constants := listSetConstants(name, values[name])
		if constants == nil {
			statements = append(statements, FormatAssignment(map[string]string{name: values[name]}, isLocal))
			continue
		}
		for index, constant := range constants {
			constants[index] = "E'" + constantEscaper.Replace(constant) + "'"
		}
		statements = append(statements, command+pgx.Identifier(strings.Split(name, ".")).Sanitize()+" = "+strings.Join(constants, ", "))
	}
	return statements
}

// listSetConstants returns the arguments with which SET assigns value, or nil. The server quotes each element of a list of names or libraries.
func listSetConstants(name, value string) []string {
	switch {
	case !isPrintableASCII(name + value), strings.HasSuffix(name, "_libraries"):
		return nil
	case name != "search_path" && name != "temp_tablespaces":
		return []string{value}
	case !nameListPattern.MatchString(value):
		return nil
	}
	elements := listElementPattern.FindAllString(value, -1)
	for index, element := range elements {
		if element[0] == '"' {
			elements[index] = strings.ReplaceAll(element[1:len(element)-1], `""`, `"`)
		} else {
			elements[index] = strings.ToLower(element)
		}
	}
	return elements
}
