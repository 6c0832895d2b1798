package local

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// Database is the application's database on every cell.
const Database = "app"

// GetClientConfig returns the endpoints and the token of the controllers.
func (c *Cluster) GetClientConfig() apiclient.Config {
	config := apiclient.Config{Token: c.Token}
	for _, node := range c.ListNodes(RoleController) {
		config.Endpoints = append(config.Endpoints, "http://"+c.getAdvertisedAddress(node.Port))
	}
	return config
}

// GetCellName returns the conventional name of a cell. Cell numbers start at 1.
func (c *Cluster) GetCellName(cellNumber int) domain.CellName {
	return domain.CellName(c.Cells[cellNumber-1].Servers[0].Name)
}

// GetAdminDSN returns the administrator's URL of a cell, with all its servers.
func (c *Cluster) GetAdminDSN(cellNumber int) domain.DSN {
	return c.formatCellDSN(cellNumber, postgres.AdminRole, c.Cells[cellNumber-1].Servers[0].AdminPassword)
}

// GetAppDSN is like GetAdminDSN for the ordinary role.
func (c *Cluster) GetAppDSN(cellNumber int) domain.DSN {
	return c.formatCellDSN(cellNumber, postgres.AppRole, c.AppPassword)
}

func (c *Cluster) formatCellDSN(cellNumber int, role, password string) domain.DSN {
	var addresses []string
	for _, server := range c.Cells[cellNumber-1].Servers {
		addresses = append(addresses, c.getAdvertisedAddress(server.Port))
	}
	return postgres.FormatDSN(role, password, Database, addresses...)
}

// GetRouterDSN returns the ordinary role's URL of a router. Router numbers start at 1.
func (c *Cluster) GetRouterDSN(routerNumber int) domain.DSN {
	return c.formatRouterDSN(routerNumber, Database)
}

// GetTenantDSN is like GetRouterDSN, and names tenant in the database name.
func (c *Cluster) GetTenantDSN(routerNumber int, tenant domain.TenantKey) domain.DSN {
	return c.formatRouterDSN(routerNumber, Database+"@"+string(tenant))
}

func (c *Cluster) formatRouterDSN(routerNumber int, database string) domain.DSN {
	return postgres.FormatDSN(postgres.AppRole, c.AppPassword, database, c.ListNodes(RoleRouter)[routerNumber-1].GetAddress())
}

// ListRouterDSNs returns GetRouterDSN of every router.
func (c *Cluster) ListRouterDSNs() []domain.DSN {
	var dsns []domain.DSN
	for index := range c.ListNodes(RoleRouter) {
		dsns = append(dsns, c.GetRouterDSN(index+1))
	}
	return dsns
}

// GetClientEnvironment returns this program's environment with the variables that
// locate this cluster, and without those that could configure another.
func (c *Cluster) GetClientEnvironment() []string {
	inherited := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "CELLSHIFT_") || strings.HasPrefix(entry, "PG")
	})
	return append(inherited, c.listClientVariables()...)
}

func (c *Cluster) listClientVariables() []string {
	return []string{
		"CELLSHIFT_ENDPOINTS=" + strings.Join(c.GetClientConfig().Endpoints, ","),
		"CELLSHIFT_TOKEN=" + c.Token,
	}
}

// formatEnvironmentFile returns the content of the shell file env.
func (c *Cluster) formatEnvironmentFile() string {
	variables := c.listClientVariables()
	for number := 1; number <= len(c.Cells); number++ {
		variables = append(variables,
			fmt.Sprintf("CELL_%d_DSN=%s", number, string(c.GetAdminDSN(number))),
			fmt.Sprintf("CELL_%d_APP_DSN=%s", number, string(c.GetAppDSN(number))))
	}
	for index, dsn := range c.ListRouterDSNs() {
		variables = append(variables, fmt.Sprintf("ROUTER_%d_DSN=%s", index+1, string(dsn)))
	}
	var content strings.Builder
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		fmt.Fprintf(&content, "export %s=%s\n", name, textformat.QuoteArgument(value))
	}
	return content.String()
}
