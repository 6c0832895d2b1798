package main

import (
	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

func newRouteCommand() *cobra.Command {
	const example = "  cellshift route get 42 --json"
	return newGroupCommand("route", "Show which cell owns a tenant", example, &cobra.Command{
		Use:     "get TENANT",
		Short:   "Print the cell that owns a tenant, and the route's epoch",
		Example: example,
		Args:    requireArguments("TENANT"),
		RunE: runWithClient(func(cmd *cobra.Command, client *apiclient.Client, args []string) error {
			response, err := client.Routes.GetRoute(cmd.Context(), &cellshiftv1.GetRouteRequest{Tenant: args[0]})
			if err != nil {
				return err
			}
			return printRoute(cmd, response.GetRoute())
		}),
	})
}

func printRoute(cmd *cobra.Command, route *cellshiftv1.Route) error {
	result := struct {
		Tenant string `json:"tenant"`
		Cell   string `json:"cell"`
		Epoch  int64  `json:"epoch"`
	}{route.GetTenant(), route.GetCell(), route.GetEpoch()}
	return printMessage(cmd, result, "Tenant %s is on %s (epoch %d).", textformat.EscapeLine(result.Tenant), result.Cell, result.Epoch)
}
