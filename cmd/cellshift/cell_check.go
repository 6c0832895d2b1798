package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func newCellCheckCommand() *cobra.Command {
	var dsnSource dsnFlags
	cmd := &cobra.Command{
		Use:   "check --dsn DSN",
		Short: "Print the settings, grants and triggers that a database lacks, as one script; change nothing",
		Long: `Print the settings, grants and triggers that a database lacks, as one script for a superuser.

It changes nothing, and needs no superuser. It exits 1 if a problem would block 'cell add' or a move.
The checks of the tenancy file against the schema are those of 'cell add --dry-run'.`,
		Example: `  cellshift cell check --dsn "$CELL_2_DSN" > cell-2.sql`,
		Args:    cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			dsn, err := dsnSource.readDSN(cmd)
			if err != nil {
				return err
			}
			response, err := client.PlanCell(cmd.Context(), &cellshiftv1.PlanCellRequest{Dsn: dsn})
			if err != nil {
				return err
			}
			err = printResponse(cmd, response, func(out io.Writer) { writeScript(out, response.GetProblems()) })
			if err == nil && slices.ContainsFunc(response.GetProblems(), (*cellshiftv1.Problem).GetBlocking) {
				return errors.New("the database is not ready for moves: apply the printed script, and repeat the command")
			}
			return err
		}),
	}
	dsnSource.addFlags(cmd, "the connection string that 'cell add' will get")
	return cmd
}

// writeScript prints each of problems as a comment, followed by its statements.
func writeScript(out io.Writer, problems []*cellshiftv1.Problem) {
	if len(problems) == 0 {
		fmt.Fprintln(out, "-- All checks passed.")
	}
	for _, problem := range problems {
		var description strings.Builder
		writeProblems(&description, []*cellshiftv1.Problem{problem})
		for line := range strings.Lines(description.String()) {
			fmt.Fprint(out, "-- ", line)
		}
		for _, statement := range problem.GetStatements() {
			fmt.Fprintln(out, statement+";")
		}
		fmt.Fprintln(out)
	}
}
