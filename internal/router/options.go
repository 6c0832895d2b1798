package router

import (
	"maps"
	"regexp"
	"strings"

	"github.com/jackc/pgerrcode"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
)

// cellPrefix follows the @ of a database name that selects a cell instead of a tenant.
const cellPrefix = "cell:"

// sessionTenantOption lets a client name its tenant for the session. A pooler in front of the router would pass that tenant
// to its next client, and cannot be told from a client, except that it does not forward startup options.
const sessionTenantOption = "cellshift.session_tenant"

// pinnedLoginOption gives a session one backend for its whole life, so that its login, pg_backend_pid() and its notifications have one process ID.
// It is off by default, because each such session holds a connection of the cell and ends at its tenant's move: see journal/bugs/own-notification-process-id.md.
const pinnedLoginOption = "cellshift.pinned_login"

var encodedCellPrefixPattern = regexp.MustCompile(`^cell%3[Aa]`)

// startupOptions are what a client asks for in its startup message.
type startupOptions struct {
	tenantKey string
	cell      domain.CellName
	settings  map[string]string
	// These are the values of sessionTenantOption and pinnedLoginOption.
	allowsSessionTenant, isPinnedLogin bool
}

func parseStartupParameters(parameters map[string]string) (startupOptions, error) {
	settings, err := parseOptions(parameters["options"])
	if err != nil {
		return startupOptions{}, err
	}
	if value := parameters["replication"]; sqlscan.IsTrue(value) || value == "database" {
		return startupOptions{}, newFatalError(pgerrcode.FeatureNotSupported, "the router does not support replication connections")
	}
	maps.Copy(settings, parameters)
	options := startupOptions{
		tenantKey: settings[sqlscan.TenantSetting], settings: settings,
		allowsSessionTenant: sqlscan.IsTrue(settings[sessionTenantOption]), isPinnedLogin: sqlscan.IsTrue(settings[pinnedLoginOption]),
	}
	suffix, hasSuffix := cutDatabaseName(parameters["database"])
	switch cell, isCell := strings.CutPrefix(suffix, cellPrefix); {
	case isCell && cell != "":
		options.cell = domain.CellName(cell)
	case hasSuffix && options.tenantKey != "" && options.tenantKey != suffix:
		return startupOptions{}, newFatalError(pgerrcode.InvalidParameterValue, "the database name has tenant %q, but %s is %q", suffix, sqlscan.TenantSetting, options.tenantKey)
	case hasSuffix:
		options.tenantKey = suffix
	}
	if options.cell == "" && settings[fence.MigrationSetting] != "" {
		return startupOptions{}, newFatalError(pgerrcode.InvalidParameterValue, "this command of `cellshift migrate` has connected to a router, "+
			"which would send every run to the same cell: connect with PGHOST, PGPORT and PGDATABASE, or with DATABASE_URL")
	}
	if migratedCell := fence.MigrationID(settings[fence.MigrationSetting]).GetCell(); migratedCell != "" && migratedCell != options.cell {
		return startupOptions{}, newFatalError(pgerrcode.InvalidParameterValue, "this command of `cellshift migrate` is the run of cell %s, but has connected to cell %s, "+
			"which would be migrated more than once: while CELLSHIFT_CELL is set, let every connection use PGHOST, PGPORT and PGDATABASE, or DATABASE_URL", migratedCell, options.cell)
	}
	for _, name := range []string{"user", "database", "options", "replication", sqlscan.TenantSetting, sessionTenantOption, pinnedLoginOption} {
		delete(settings, name)
	}
	return options, nil
}

// cutDatabaseName returns what follows the @ of name. node-postgres sends the @ and the colon of a URL's database without decoding them.
func cutDatabaseName(name string) (suffix string, hasSuffix bool) {
	if _, suffix, hasSuffix = strings.Cut(name, "@"); !hasSuffix {
		_, suffix, hasSuffix = strings.Cut(name, "%40")
		suffix = encodedCellPrefixPattern.ReplaceAllLiteralString(suffix, cellPrefix)
	}
	return suffix, hasSuffix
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
