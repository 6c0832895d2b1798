package main

import (
	"fmt"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

func newMoveStartCommand() *cobra.Command {
	var waiter moveWaiter
	request := &cellshiftv1.StartMoveRequest{}
	cmd := &cobra.Command{
		Use:   "start TENANT --to CELL",
		Short: "Copy a tenant to another cell, verify the copy and cut over",
		Example: `  cellshift move start 42 --to cell-2 --wait
  cellshift move start 42 --to cell-2 --cutover manual --max-rate 50MB`,
		Args: requireArguments("TENANT"),
	}
	cmd.Flags().StringVar(&request.Target, "to", "", "the target cell")
	requireFlags(cmd, "to")
	wait := cmd.Flags().Bool("wait", false, "show progress and return at phase moved; exit 1 at aborted or failed")
	waiter.addTimeoutFlag(cmd)
	request.Options = addMoveOptionFlags(cmd)
	cmd.RunE = runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
		if cmd.Flags().Changed("timeout") && !*wait {
			return newUsageError("--timeout needs --wait")
		}
		request.Tenant = args[0]
		response, err := client.StartMove(cmd.Context(), request)
		if err != nil {
			return err
		}
		move := response.GetMove()
		if *wait {
			_, err := waiter.waitForMove(cmd, client, move, moveview.NewPhaseCondition(cellshiftv1.Phase_PHASE_MOVED))
			return err
		}
		if err := printMove(cmd, move); err != nil {
			return err
		}
		fmt.Fprintln(getProgressWriter(cmd), "Next:", moveview.FormatCommand("watch", move.GetTenant()))
		return nil
	})
	return cmd
}
