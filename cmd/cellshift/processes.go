package main

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
)

func newProcessesCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "processes",
		Short:   "List the controllers, movers and routers with their state and version",
		Example: "  cellshift processes",
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.ListProcesses(cmd.Context(), &cellshiftv1.ListProcessesRequest{})
			if err != nil {
				return err
			}
			return printTable(cmd, response, response.GetProcesses(), []string{"ROLE", "NAME", "VERSION", "STATE"}, formatProcessRow)
		}),
	}
}

func formatProcessRow(process *cellshiftv1.Process) []string {
	state := apijson.FormatEnum(process.GetState())
	if contactTime := process.GetLastContactTime(); contactTime != nil {
		state += " since " + contactTime.AsTime().Local().Format(time.TimeOnly+" MST")
	}
	return []string{apijson.FormatEnum(process.GetRole()), process.GetName(), cmp.Or(process.GetVersion(), "unknown"), state}
}
