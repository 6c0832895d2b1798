package main

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

func newTenantCommand() *cobra.Command {
	return newGroupCommand("tenant", "Create, list and delete tenants",
		`  cellshift tenant create 9001 --cell cell-1
  cellshift tenant list --sort writes --limit 10`,
		newTenantCreateCommand(), newTenantListCommand(), newTenantDeleteCommand())
}

func newTenantCreateCommand() *cobra.Command {
	request := &cellshiftv1.CreateTenantRequest{}
	cmd := &cobra.Command{
		Use:     "create TENANT --cell CELL",
		Short:   "Claim the key of a new sign-up and route it to a cell",
		Example: "  cellshift tenant create 9001 --cell cell-1",
		Args:    requireArguments("TENANT"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			request.Tenant = args[0]
			response, err := client.CreateTenant(cmd.Context(), request)
			if err != nil {
				return err
			}
			return printRoute(cmd, response.GetRoute())
		}),
	}
	cmd.Flags().StringVar(&request.Cell, "cell", "", "the cell that will own the tenant")
	requireFlags(cmd, "cell")
	return cmd
}

func newTenantDeleteCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "delete TENANT",
		Short:   "Remove the route of a tenant whose rows the application has deleted",
		Example: "  cellshift tenant delete 9001",
		Args:    requireArguments("TENANT"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			response, err := client.DeleteTenant(cmd.Context(), &cellshiftv1.DeleteTenantRequest{Tenant: args[0]})
			if err != nil {
				return err
			}
			return printResponse(cmd, response, func(out io.Writer) {
				fmt.Fprintf(out, "Tenant %s is deleted. Its key stays reserved for cell %s.\n", textformat.EscapeText(args[0]), response.GetCell())
			})
		}),
	}
}

func newTenantListCommand() *cobra.Command {
	request := &cellshiftv1.ListTenantsRequest{Order: cellshiftv1.LoadMetric_LOAD_METRIC_SIZE}
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List tenants with their estimated size and write rate",
		Example: "  cellshift tenant list --cell cell-1 --sort writes --limit 10",
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.ListTenants(cmd.Context(), request)
			if err != nil {
				return err
			}
			for _, warning := range response.GetWarnings() {
				fmt.Fprintln(cmd.ErrOrStderr(), "Warning:", textformat.EscapeText(warning))
			}
			header := []string{"TENANT", "CELL", "EPOCH", "ROWS", "SIZE", "WRITES/S", "MOVE"}
			return printTable(cmd, response, response.GetTenants(), header, formatTenantRow)
		}),
	}
	cmd.Flags().StringVar(&request.Cell, "cell", "", "list only this cell's tenants")
	addEnumFlag(cmd, &request.Order, "sort", "sort in descending order of")
	cmd.Flags().Var(countValue{&request.Limit}, "limit", "most tenants to list; 0 lists all")
	return cmd
}

func formatTenantRow(tenant *cellshiftv1.Tenant) []string {
	move := apijson.FormatEnum(tenant.GetPhase())
	if cells := tenant.GetDuplicateCells(); len(cells) > 0 {
		move = "blocked: the key is also on " + strings.Join(cells, ", ")
	}
	route, rowCount, size := tenant.GetRoute(), textformat.FormatCount(tenant.GetRows()), textformat.FormatBytes(tenant.GetSizeBytes())
	if tenant.GetSizeBytes() < tenant.GetSizeResolutionBytes() {
		rowCount, size = "unknown", "under "+textformat.FormatBytes(tenant.GetSizeResolutionBytes())
	}
	return []string{
		route.GetTenant(), route.GetCell(), strconv.FormatInt(route.GetEpoch(), 10),
		rowCount, size,
		strconv.FormatFloat(tenant.GetWritesPerSecond(), 'f', 1, 64), move,
	}
}
