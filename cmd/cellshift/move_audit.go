package main

import (
	"context"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

func newMoveAuditCommand() *cobra.Command {
	var waives bool
	method := func(client operatorClient, ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
		if waives {
			return client.WaiveCopyAudits(ctx, request)
		}
		return client.RestartCopyAudit(ctx, request)
	}
	cmd := newWaitingMoveCommand("audit", "Compare the old copy with the owner again; exit 1 if rows differ without an explanation", method, moveview.CheckAudited)
	cmd.Flags().BoolVar(&waives, "waive", false, "compare nothing, and allow the old copies to be purged or overwritten whatever their audits have found")
	return cmd
}

func newMovePurgeCommand() *cobra.Command {
	var waives bool
	method := func(client operatorClient, ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
		if waives {
			if _, err := client.WaiveCopyAudits(ctx, request); err != nil {
				return nil, err
			}
		}
		return client.PurgeMove(ctx, request)
	}
	cmd := newWaitingMoveCommand("purge", "Delete the tenant's old copy once its audit has passed, and wait until it is gone", method, moveview.CheckPurged)
	cmd.Flags().BoolVar(&waives, "waive-audit", false, "delete the old copy although its audit has failed or is still running")
	return cmd
}
