package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

func newMoveReportCommand() *cobra.Command {
	var moveID string
	method := func(client operatorClient, ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
		request.MoveId = moveID
		return client.GetMoveReport(ctx, request)
	}
	cmd := newTenantMoveCommand("report", "Print a move's times, pauses, rows, verification and deletion, also after its purge", method,
		func(cmd *cobra.Command, _ operatorClient, move *cellshiftv1.Move) error {
			report := moveview.NewReport(move)
			return printResult(cmd, report, func(out io.Writer) { report.WriteText(out) })
		})
	cmd.Flags().StringVar(&moveID, "id", "", "an earlier move of the tenant, from 'move list --all --json'; the default is the latest")
	return cmd
}
