package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/batchfile"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

func newMoveSubmitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit FILE",
		Short: "Queue the moves in a CSV file",
		Long: `Queue the moves in a CSV file, or in standard input if FILE is -.

The header names the columns tenant and to, and optionally cutover, cutover_start, cutover_end,
on_collision, priority and note. An empty optional value takes the value of the flag. A mistake in the file queues
nothing. After that each move is queued or refused by itself, and any refusal exits 1.

  tenant,to,cutover,priority
  42,cell-2,manual,10
  57,cell-3,,`,
		Example: `  cellshift move submit moves.csv --dry-run
  cellshift move submit moves.csv --max-rate 50MB --wait`,
		Args: requireArguments("FILE"),
	}
	defaults := addMoveOptionFlags(cmd)
	dryRun := cmd.Flags().Bool("dry-run", false, "print the moves as they were read, with the reason for each that would be refused; queue nothing")
	wait := addBatchWaitFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("dry-run", "wait")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		content, err := readInputFile(cmd, args[0], batchfile.MaxFileBytes)
		if err != nil {
			return err
		}
		moves, err := batchfile.Parse(content, defaults)
		if err != nil {
			return fmt.Errorf("%s: %w", args[0], err)
		}
		request := &cellshiftv1.StartMovesRequest{Moves: moves}
		return runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			if *dryRun {
				return planBatch(cmd, client, request)
			}
			return submitMoves(cmd, client, request, *wait)
		})(cmd, args)
	}
	return cmd
}

// planBatch prints the moves, and fails with the refusals that submitMoves would get.
func planBatch(cmd *cobra.Command, client operatorClient, request *cellshiftv1.StartMovesRequest) error {
	refusals := []error{printTable(cmd, request, request.GetMoves(), []string{"TENANT", "TO", "CUTOVER", "ON COLLISION", "PRIORITY"}, formatRequestRow)}
	response, err := client.PlanBatch(cmd.Context(), request)
	for _, result := range response.GetResults() {
		if result.GetError() != "" {
			refusals = append(refusals, fmt.Errorf("the move of tenant %q would be refused: %s", result.GetTenant(), result.GetError()))
		}
	}
	return errors.Join(append(refusals, err)...)
}

func formatRequestRow(request *cellshiftv1.StartMoveRequest) []string {
	options := request.GetOptions()
	cutover := apijson.FormatEnum(options.GetCutover())
	if window := options.GetCutoverWindow(); window != nil {
		cutover = moveview.FormatWindow(window)
	}
	return []string{
		request.GetTenant(), request.GetTarget(), cutover,
		apijson.FormatEnum(options.GetOnCollision()), strconv.Itoa(int(options.GetPriority())),
	}
}

// submission is the result of one row of a batch file. Phase is empty if the move was refused.
type submission struct {
	Tenant string `json:"tenant"`
	Target string `json:"target"`
	Phase  string `json:"phase"`
	Error  string `json:"error"`
}

func submitMoves(cmd *cobra.Command, client operatorClient, request *cellshiftv1.StartMovesRequest, wait bool) error {
	response, err := client.StartMoves(cmd.Context(), request)
	if err != nil {
		return err
	}
	results := response.GetResults()
	if wait {
		if err := waitForResults(cmd, client, results, checkMoved); err != nil {
			return err
		}
	}
	submissions := make([]submission, len(results))
	failureCount := 0
	for index, result := range results {
		target := cmp.Or(result.GetMove().GetTarget(), request.GetMoves()[index].GetTarget())
		submissions[index] = submission{result.GetTenant(), target, moveview.FormatPhase(result.GetMove()), result.GetError()}
		if result.GetError() != "" {
			failureCount++
		}
	}
	err = printResult(cmd, apijson.Object{"moves": submissions}, func(out io.Writer) {
		writeTable(out, submissions, []string{"TENANT", "TARGET", "PHASE", "ERROR"}, func(row submission) []string {
			return []string{row.Tenant, row.Target, cmp.Or(row.Phase, "-"), row.Error}
		})
	})
	if err == nil && failureCount > 0 {
		return fmt.Errorf("%d of %d moves did not succeed", failureCount, len(results))
	}
	return err
}

// waitForResults replaces the move and the error of each queued result with its ending.
func waitForResults(cmd *cobra.Command, client operatorClient, results []*cellshiftv1.StartMoveResult, condition moveview.Condition) error {
	var tenants []string
	for _, result := range results {
		if result.GetError() == "" {
			tenants = append(tenants, result.GetMove().GetTenant())
		}
	}
	endings, err := waitForBatch(cmd, client, tenants, condition)
	for _, result := range results {
		if ending, ok := endings[result.GetMove().GetTenant()]; ok {
			result.Move = ending.move
			if ending.err != nil {
				result.Error = ending.err.Error()
			}
		}
	}
	return err
}
