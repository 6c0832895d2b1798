package main

import (
	"fmt"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
)

func newCellDrainCommand() *cobra.Command {
	request := &cellshiftv1.DrainCellRequest{}
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Queue a move for each tenant of a cell, and give the cell no new tenants",
		Example: `  cellshift cell drain cell-1 --dry-run
  cellshift cell drain cell-1 --to cell-2,cell-3 --wait
  cellshift cell drain cell-1 --cancel`,
		Args: requireArguments("NAME"),
	}
	request.Options = addMoveOptionFlags(cmd)
	cmd.Flags().StringSliceVar(&request.Targets, "to", nil, "target cells; the default is every other cell")
	cmd.Flags().BoolVar(&request.DryRun, "dry-run", false, "only print the moves")
	cmd.Flags().BoolVar(&request.Cancel, "cancel", false, "let the cell receive tenants again; queued moves stay")
	wait := addBatchWaitFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("dry-run", "cancel", "wait")
	cmd.RunE = runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
		request.Name = args[0]
		response, err := client.DrainCell(cmd.Context(), request)
		if err != nil {
			return err
		}
		if request.GetCancel() {
			return printMessage(cmd, apijson.ConvertMessage(response), "Cell %s can receive tenants again.", args[0])
		}
		if skipped := response.GetSkippedTenants(); len(skipped) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %d tenants have no root row and stay on the cell, including %q.\n",
				len(skipped), skipped[:min(len(skipped), maxListedTenants)])
		}
		return reportProposal(cmd, client, response, proposalMode{queued: !request.GetDryRun(), wait: *wait})
	})
	return cmd
}
