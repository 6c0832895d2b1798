package isolate

import (
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

var (
	// urlPattern splits a URL into authority, path and query. net/url rejects some lists of hosts.
	urlPattern     = regexp.MustCompile(`^(postgres(?:ql)?://[^/?]*)([^?]*)\??(.*)$`)
	keywordPattern = regexp.MustCompile(`(\w+)\s*=\s*('(?:\\.|[^'\\])*'|(?:\\.|[^\s\\])*)`)
	escapePattern  = regexp.MustCompile(`\\(.)`)
)

// securityVariables maps the DSN parameters that protect a connection to libpq's environment.
var securityVariables = map[string]string{
	"sslmode": "PGSSLMODE", "sslrootcert": "PGSSLROOTCERT", "sslcert": "PGSSLCERT", "sslkey": "PGSSLKEY",
	"sslsni": "PGSSLSNI", "sslnegotiation": "PGSSLNEGOTIATION", "channel_binding": "PGCHANNELBINDING", "require_auth": "PGREQUIREAUTH",
}

// replaceDatabaseName keeps every other part of dsn. name must be a plain identifier.
func replaceDatabaseName(dsn domain.DSN, name string) domain.DSN {
	parts := urlPattern.FindStringSubmatch(string(dsn))
	if parts == nil {
		// The last occurrence of a keyword applies.
		return dsn + domain.DSN(" dbname="+name)
	}
	parameters := slices.DeleteFunc(strings.Split(parts[3], "&"), func(parameter string) bool {
		return strings.HasPrefix(parameter, "dbname=") || strings.HasPrefix(parameter, "database=")
	})
	return domain.DSN(strings.TrimSuffix(parts[1]+"/"+name+"?"+strings.Join(parameters, "&"), "?"))
}

// buildEnvironment passes dsn to a libpq program without a command-line argument, which other users could read.
func buildEnvironment(dsn domain.DSN) ([]string, error) {
	config, err := pg.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	hosts, ports := config.Host, strconv.Itoa(int(config.Port))
	for _, fallback := range config.Fallbacks {
		hosts, ports = hosts+","+fallback.Host, ports+","+strconv.Itoa(int(fallback.Port))
	}
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "PGSERVICE=") || strings.HasPrefix(variable, "PGHOSTADDR=")
	})
	environment = append(environment, "PGHOST="+hosts, "PGPORT="+ports, "PGUSER="+config.User, "PGPASSWORD="+config.Password,
		"PGDATABASE="+config.Database, "PGTARGETSESSIONATTRS=primary", "PGCONNECT_TIMEOUT=5", "PGAPPNAME=cellshift", "LC_ALL=C",
		// The final RENAME commits synchronously, which makes everything before it durable.
		"PGOPTIONS=-c synchronous_commit=off")
	for name, values := range parseParameters(dsn) {
		if variable, isRelevant := securityVariables[name]; isRelevant {
			environment = append(environment, variable+"="+values[0])
		}
	}
	return environment, nil
}

func parseParameters(dsn domain.DSN) url.Values {
	if parts := urlPattern.FindStringSubmatch(string(dsn)); parts != nil {
		parameters, _ := url.ParseQuery(parts[3]) // pgx also ignores a malformed parameter.
		return parameters
	}
	parameters := url.Values{}
	for _, match := range keywordPattern.FindAllStringSubmatch(string(dsn), -1) {
		parameters.Set(match[1], escapePattern.ReplaceAllString(strings.TrimSuffix(strings.TrimPrefix(match[2], "'"), "'"), "$1"))
	}
	return parameters
}
