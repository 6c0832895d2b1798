package main

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/pg"
)

const moverPollInterval = 250 * time.Millisecond

func newMoversCommand() *cobra.Command {
	return newGroupCommand("movers", "List and drain the mover processes",
		`  cellshift movers list
  cellshift movers drain mover-1`,
		newMoversListCommand(), newMoversDrainCommand())
}

func newMoversListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the movers with their number of jobs",
		Example: "  cellshift movers list",
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.ListMovers(cmd.Context(), &cellshiftv1.ListMoversRequest{})
			if err != nil {
				return err
			}
			return printTable(cmd, response, response.GetMovers(), []string{"NAME", "STATE", "JOBS"}, formatMoverRow)
		}),
	}
}

func formatMoverRow(mover *cellshiftv1.Mover) []string {
	state := "down"
	if mover.GetAlive() {
		state = "up"
	}
	if mover.GetDraining() {
		state += ", draining"
	}
	return []string{mover.GetName(), state, strconv.Itoa(int(mover.GetJobCount()))}
}

func newMoversDrainCommand() *cobra.Command {
	request := &cellshiftv1.DrainMoverRequest{}
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Give a mover no more jobs, and wait until other movers have taken over its jobs",
		Example: `  cellshift movers drain mover-1
  cellshift movers drain mover-1 --cancel`,
		Args: requireArguments("NAME"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			request.Name = args[0]
			if _, err := client.DrainMover(cmd.Context(), request); err != nil {
				return err
			}
			result := apijson.Object{"name": args[0], "draining": !request.GetCancel()}
			if request.GetCancel() {
				return printMessage(cmd, result, "Mover %s can receive jobs again.", args[0])
			}
			if err := waitForIdleMover(cmd.Context(), client, args[0]); err != nil {
				return err
			}
			return printMessage(cmd, result, "Mover %s has no jobs and can be stopped.", args[0])
		}),
	}
	cmd.Flags().BoolVar(&request.Cancel, "cancel", false, "let the mover receive jobs again")
	return cmd
}

func waitForIdleMover(ctx context.Context, client operatorClient, name string) error {
	for {
		response, err := client.ListMovers(ctx, &cellshiftv1.ListMoversRequest{})
		if err != nil && !moveview.IsTransient(err) {
			return err
		}
		isBusy := func(mover *cellshiftv1.Mover) bool { return mover.GetName() == name && mover.GetJobCount() > 0 }
		if err == nil && !slices.ContainsFunc(response.GetMovers(), isBusy) {
			return nil
		}
		if err := pg.Sleep(ctx, moverPollInterval); err != nil {
			return err
		}
	}
}
