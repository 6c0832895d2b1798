package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

func addJumpsFlag(cmd *cobra.Command, isDryRun *bool) {
	cmd.Flags().BoolVar(isDryRun, "dry-run", false, "only print the sequences that would jump to a range of their cell, and the sessions that a new guarded role would affect")
}

// printSequenceJumps prints the result of a dry run, and otherwise a notice on standard error if there is any jump.
func printSequenceJumps(cmd *cobra.Command, client operatorClient, request *cellshiftv1.PlanSequenceJumpsRequest, isDryRun bool) error {
	response, err := client.PlanSequenceJumps(cmd.Context(), request)
	if err != nil {
		return err
	}
	writeJumps := func(out io.Writer) {
		if len(response.GetJumps()) == 0 {
			fmt.Fprintln(out, "No sequence jumps.")
			return
		}
		fmt.Fprintln(out, "These sequences jump, so that no two cells issue the same ID:")
		writeTable(out, response.GetJumps(), []string{"CELL", "SEQUENCE", "FROM", "TO"}, func(jump *cellshiftv1.SequenceJump) []string {
			return []string{jump.GetCell(), jump.GetSequence(), textformat.FormatCount(jump.GetFromValue()), textformat.FormatCount(jump.GetToValue())}
		})
	}
	// The only problem of a cell's plan is that it was not made.
	isPlanned := request.GetCell() == nil || len(response.GetProblems()) == 0
	if isDryRun {
		return printResponse(cmd, response, func(out io.Writer) {
			if isPlanned {
				writeJumps(out)
			}
			writeProblems(out, response.GetProblems())
		})
	}
	if isPlanned {
		writeProblems(cmd.ErrOrStderr(), response.GetProblems())
	}
	if len(response.GetJumps()) > 0 {
		writeJumps(cmd.ErrOrStderr())
	}
	return nil
}
