package isolate

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// securityVariables maps the DSN parameters that protect a connection to libpq's environment.
var securityVariables = map[string]string{
	"sslmode": "PGSSLMODE", "sslrootcert": "PGSSLROOTCERT", "sslcert": "PGSSLCERT", "sslkey": "PGSSLKEY",
	"sslsni": "PGSSLSNI", "sslnegotiation": "PGSSLNEGOTIATION", "channel_binding": "PGCHANNELBINDING", "require_auth": "PGREQUIREAUTH",
}

// buildEnvironment passes dsn to a libpq program without a command-line argument, which other users could read.
func buildEnvironment(dsn domain.DSN) ([]string, error) {
	config, err := pg.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	var hosts, ports []string
	for _, target := range pg.ListTargets(&config.Config) {
		hosts, ports = append(hosts, target.Host), append(ports, strconv.Itoa(int(target.Port)))
	}
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, "PGSERVICE=") || strings.HasPrefix(variable, "PGHOSTADDR=")
	})
	environment = append(environment, "PGHOST="+strings.Join(hosts, ","), "PGPORT="+strings.Join(ports, ","), "PGUSER="+config.User, "PGPASSWORD="+config.Password,
		"PGDATABASE="+config.Database, "PGTARGETSESSIONATTRS=primary", "PGCONNECT_TIMEOUT=5", "PGAPPNAME=cellshift", "LC_ALL=C",
		// The final RENAME commits synchronously, which makes everything before it durable.
		"PGOPTIONS=-c synchronous_commit=off")
	for name, values := range pg.ParseParameters(dsn) {
		if variable, isRelevant := securityVariables[name]; isRelevant {
			environment = append(environment, variable+"="+values[0])
		}
	}
	return environment, nil
}
