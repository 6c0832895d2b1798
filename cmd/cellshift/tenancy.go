package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func newTenancyCommand() *cobra.Command {
	return newGroupCommand("tenancy", "Define which rows belong to which tenant",
		`  cellshift tenancy infer --dsn "$CELL_1_DSN" --root public.organizations > tenancy.yaml
  cellshift tenancy apply tenancy.yaml`,
		newTenancyInferCommand(),
		newTenancyApplyCommand(),
		newTenancyGetCommand(),
	)
}

func newTenancyApplyCommand() *cobra.Command {
	var isDryRun, prefersHome bool
	command := &cobra.Command{
		Use:     "apply FILE",
		Short:   "Store the tenancy file and update the fence of every cell",
		Example: "  cellshift tenancy apply tenancy.yaml",
		Args:    requireArguments("FILE"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			file, err := readInputFile(cmd, args[0], tenancy.MaxFileBytes)
			if err != nil {
				return err
			}
			change := &cellshiftv1.PlanSequenceJumpsRequest_TenancyFile{TenancyFile: file}
			if err := printSequenceJumps(cmd, client, &cellshiftv1.PlanSequenceJumpsRequest{Change: change}, isDryRun); err != nil {
				return fmt.Errorf("apply %s: %w", args[0], err)
			} else if isDryRun {
				return nil
			}
			response, err := client.ApplyTenancy(cmd.Context(), &cellshiftv1.ApplyTenancyRequest{File: file, PreferHome: prefersHome})
			if err != nil {
				return fmt.Errorf("apply %s: %w", args[0], err)
			}
			return printResponse(cmd, response, func(out io.Writer) {
				writeProblems(out, response.GetProblems())
				if cells := response.GetCells(); len(cells) > 0 {
					fmt.Fprintf(out, "Applied %s to %s.\n", args[0], strings.Join(cells, ", "))
				} else {
					fmt.Fprintf(out, "Stored %s.\nNext: cellshift cell add NAME --dsn DSN\n", args[0])
				}
			})
		}),
	}
	addJumpsFlag(command, &isDryRun)
	command.Flags().BoolVar(&prefersHome, "prefer-home", false, "in a table that becomes global, replace each other cell's row with the home's row that has the same key")
	return command
}

func newTenancyGetCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "get",
		Short:   "Print the stored tenancy file",
		Example: "  cellshift tenancy get > tenancy.yaml",
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.GetTenancy(cmd.Context(), &cellshiftv1.GetTenancyRequest{})
			if err != nil {
				return err
			}
			return printResponse(cmd, response, func(out io.Writer) { fmt.Fprint(out, string(response.GetFile())) })
		}),
	}
}
