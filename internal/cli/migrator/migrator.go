// Package migrator builds the environment that points an application's migrator at one cell.
package migrator

import (
	"cmp"
	"errors"
	"net"
	"net/url"
	"slices"
	"strings"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
)

// Environment is the caller's environment.
type Environment struct {
	variables []string
	options   string
	// user is the value of PGUSER.
	user domain.RoleName
	// roleOption precedes options.
	roleOption string
	// databaseURL is nil if DATABASE_URL is not set.
	databaseURL *url.URL
}

// ParseEnvironment takes the result of os.Environ. It drops Cellshift's own variables, which hold the
// operator's token, and those with which libpq would ignore PGHOST.
func ParseEnvironment(variables []string) (Environment, error) {
	var environment Environment
	for _, variable := range variables {
		switch name, value, _ := strings.Cut(variable, "="); {
		case name == "PGOPTIONS":
			environment.options = value
		case name == "PGUSER":
			environment.user, environment.variables = domain.RoleName(value), append(environment.variables, variable)
		case name == "DATABASE_URL" && value != "":
			parsed, err := url.Parse(value)
			if err != nil || parsed.Scheme == "" || parsed.Opaque != "" {
				// The parser's error would show the password.
				return Environment{}, errors.New("DATABASE_URL is not a URL of the form postgres://USER:PASSWORD@HOST:PORT/DATABASE")
			}
			environment.databaseURL = parsed
		case name != "PGHOSTADDR" && name != "PGSERVICE" && !strings.HasPrefix(name, "CELLSHIFT_"):
			environment.variables = append(environment.variables, variable)
		}
	}
	return environment, nil
}

// ExemptGuardedRoles lets the migrator use tenants' tables if it can log in as one of guardedRoles. Any other role keeps its default role,
// if the environment names it. The caller's own options follow, and so can name another role.
func (environment *Environment) ExemptGuardedRoles(guardedRoles []domain.RoleName) {
	user := environment.user
	if environment.databaseURL != nil {
		user = cmp.Or(domain.RoleName(environment.databaseURL.User.Username()), user)
	}
	if slices.Contains(guardedRoles, user) || user == "" && len(guardedRoles) > 0 {
		environment.roleOption = "-c role=none "
	}
}

// ListVariables returns the environment for cell, which has one host. Of two equal names, the later one counts.
func (environment Environment) ListVariables(cell *cellshiftv1.CellAddress, id fence.MigrationID) []string {
	host, port, _ := net.SplitHostPort(cell.GetHosts()[0]) // The controller has joined them.
	addOption := func(options string) string {
		return strings.TrimSpace(environment.roleOption + options + " -c " + fence.MigrationSetting + "=" + string(id))
	}
	variables := slices.Concat(environment.variables, []string{
		"CELLSHIFT_CELL=" + cell.GetName(), "CELLSHIFT_MIGRATION=" + string(id),
		"PGHOST=" + host, "PGPORT=" + port, "PGDATABASE=" + cell.GetDatabase(), "PGOPTIONS=" + addOption(environment.options),
	})
	if environment.databaseURL == nil {
		return variables
	}
	databaseURL, query := *environment.databaseURL, environment.databaseURL.Query()
	databaseURL.Host, databaseURL.Path, databaseURL.RawPath = cell.GetHosts()[0], "/"+cell.GetDatabase(), ""
	for _, name := range []string{"host", "hostaddr", "port", "dbname", "service"} {
		query.Del(name)
	}
	if query.Has("options") {
		query.Set("options", addOption(query.Get("options")))
	} else if !strings.HasPrefix(databaseURL.Scheme, "postgresql+") {
		// That is a URL of SQLAlchemy, whose drivers either read PGOPTIONS or reject the parameter.
		query.Set("options", addOption(environment.options))
	}
	databaseURL.RawQuery = strings.ReplaceAll(query.Encode(), "+", "%20") // libpq does not decode a plus sign.
	return append(variables, "DATABASE_URL="+databaseURL.String())
}
