package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

// purgedCopy is the result of `cell purge` for one tenant.
type purgedCopy struct {
	Tenant      string `json:"tenant"`
	RowsDeleted int64  `json:"rows_deleted"`
	Error       string `json:"error"`
}

func newCellPurgeCommand() *cobra.Command {
	request := &cellshiftv1.PurgeCellRequest{}
	cmd := &cobra.Command{
		Use:   "purge NAME",
		Short: "Delete every old copy on a cell whose audit passes, and wait until they are gone",
		Long: `Delete every old copy on a cell whose audit passes, and wait until they are gone.

It exits 1 if a copy stays: its audit has failed, its tenant is moving, or its tenant has another old copy.`,
		Example: `  cellshift cell purge cell-1 --dry-run
  cellshift cell purge cell-1`,
		Args: requireArguments("NAME"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			request.Name = args[0]
			response, err := client.PurgeCell(cmd.Context(), request)
			if err != nil {
				return err
			}
			if request.GetDryRun() {
				return printPurges(cmd, response.GetResults(), "due")
			}
			if err := waitForResults(cmd, client, response.GetResults(), moveview.CheckPurged); err != nil {
				return err
			}
			return printPurges(cmd, response.GetResults(), "deleted")
		}),
	}
	cmd.Flags().BoolVar(&request.DryRun, "dry-run", false, "only list the old copies, with the reason for each that would stay")
	return cmd
}

func printPurges(cmd *cobra.Command, results []*cellshiftv1.StartMoveResult, outcome string) error {
	copies, failureCount := make([]purgedCopy, len(results)), 0
	for index, result := range results {
		copies[index] = purgedCopy{result.GetTenant(), result.GetMove().GetProgress().GetRowsDeleted(), result.GetError()}
		if result.GetError() != "" {
			failureCount++
		}
	}
	err := printResult(cmd, apijson.Object{"copies": copies}, func(out io.Writer) {
		if len(copies) > 0 {
			writeTable(out, copies, []string{"TENANT", "ROWS DELETED", "RESULT"}, func(row purgedCopy) []string {
				return []string{row.Tenant, textformat.FormatCount(row.RowsDeleted), cmp.Or(row.Error, outcome)}
			})
		}
		fmt.Fprintf(out, "Old copies %s: %d.\n", outcome, len(copies)-failureCount)
	})
	if err == nil && failureCount > 0 {
		return fmt.Errorf("%d of %d old copies stay", failureCount, len(copies))
	}
	return err
}
