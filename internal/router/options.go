package router

import (
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/router/sqlscan"
)

// parseStartupParameters returns the tenant key, which can be empty, and the session's settings.
func parseStartupParameters(parameters map[string]string) (key string, settings map[string]string, err error) {
	if settings, err = parseOptions(parameters["options"]); err != nil {
		return "", nil, err
	}
	if value, ok := parameters["replication"]; ok && isEnabled(value) || value == "database" {
		return "", nil, newFatalError(pgerrcode.FeatureNotSupported, "the router does not support replication connections")
	}
	maps.Copy(settings, parameters)
	key = settings[sqlscan.TenantSetting]
	if _, suffix, ok := strings.Cut(parameters["database"], "@"); ok {
		if key != "" && key != suffix {
			return "", nil, newFatalError(pgerrcode.InvalidParameterValue, "the database name has tenant %q, but %s is %q", suffix, sqlscan.TenantSetting, key)
		}
		key = suffix
	}
	for _, name := range []string{"user", "database", "options", "replication", sqlscan.TenantSetting} {
		delete(settings, name)
	}
	return key, settings, nil
}

// parseOptions accepts -c name=value, -cname=value and --name=value.
func parseOptions(options string) (map[string]string, error) {
	settings := map[string]string{}
	arguments := splitOptions(options)
	for index := 0; index < len(arguments); index++ {
		argument := arguments[index]
		if argument == "-c" && index+1 < len(arguments) {
			index++
			argument += arguments[index]
		}
		name, value, ok := strings.Cut(argument, "=")
		if !ok || !strings.HasPrefix(name, "-c") && !strings.HasPrefix(name, "--") {
			return nil, newFatalError(pgerrcode.InvalidParameterValue, "unsupported startup option %q: expected -c name=value", name)
		}
		settings[strings.ToLower(strings.ReplaceAll(name[2:], "-", "_"))] = value
	}
	return settings, nil
}

// splitOptions splits at white space. A backslash escapes the next byte.
func splitOptions(options string) []string {
	var arguments []string
	var current []byte
	for index := 0; index <= len(options); index++ {
		switch {
		case index == len(options) || options[index] <= ' ':
			if len(current) > 0 {
				arguments, current = append(arguments, string(current)), nil
			}
		case options[index] == '\\' && index+1 < len(options):
			index++
			fallthrough
		default:
			current = append(current, options[index])
		}
	}
	return arguments
}

func isEnabled(value string) bool {
	return slices.ContainsFunc([]string{"on", "true", "yes", "1"}, func(word string) bool { return strings.EqualFold(value, word) })
}
