package main

import (
	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

func newRebalanceCommand() *cobra.Command {
	request := &cellshiftv1.RebalanceRequest{Metric: cellshiftv1.LoadMetric_LOAD_METRIC_SIZE, MaxMoves: 10}
	cmd := &cobra.Command{
		Use:   "rebalance",
		Short: "Propose moves that even out the cells, and queue them with --apply",
		Example: `  cellshift rebalance --by writes
  cellshift rebalance --by writes --max-moves 5 --apply`,
		Args: cobra.NoArgs,
	}
	request.Options = addMoveOptionFlags(cmd)
	addEnumFlag(cmd, &request.Metric, "by", "the load to even out")
	cmd.Flags().Var(countValue{&request.MaxMoves}, "max-moves", "most moves to propose")
	cmd.Flags().BoolVar(&request.Apply, "apply", false, "queue the proposed moves")
	wait := addBatchWaitFlag(cmd)
	cmd.RunE = runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
		if *wait && !request.GetApply() {
			return newUsageError("--wait needs --apply")
		}
		response, err := client.Rebalance(cmd.Context(), request)
		if err != nil {
			return err
		}
		return reportProposal(cmd, client, response, proposalMode{queued: request.GetApply(), wait: *wait})
	})
	return cmd
}
