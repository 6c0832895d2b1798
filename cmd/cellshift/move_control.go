package main

import (
	"context"
	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

func newMovePauseCommand() *cobra.Command {
	return newImmediateMoveCommand("pause", "Stop copying, applying and cutting over until 'move resume'", operatorClient.PauseMove)
}

func newMoveResumeCommand() *cobra.Command {
	return newImmediateMoveCommand("resume", "Continue a paused move", operatorClient.ResumeMove)
}

func newMoveCutoverCommand() *cobra.Command {
	return newWaitingMoveCommand("cutover", "Cut over as soon as the move is ready, and wait until the target owns the tenant",
		operatorClient.CutoverMove, moveview.NewPhaseCondition(cellshiftv1.Phase_PHASE_MOVED))
}

func newMoveAbortCommand() *cobra.Command {
	return newWaitingMoveCommand("abort", "Leave the tenant on the source, and wait until the partial copy is deleted",
		operatorClient.AbortMove, moveview.CheckAborted)
}

func newMoveRevertCommand() *cobra.Command {
	var acceptsLostWrites bool
	method := func(client operatorClient, ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
		if acceptsLostWrites {
			return client.PromoteOldCopy(ctx, request)
		}
		return client.RevertMove(ctx, request)
	}
	cmd := newWaitingMoveCommand("revert", "Move the tenant back with all its writes, and wait until the previous cell owns it",
		method, moveview.NewPhaseCondition(cellshiftv1.Phase_PHASE_MOVED))
	cmd.Flags().BoolVar(&acceptsLostWrites, "accept-lost-writes", false, "serve the old copy as it is, if the owner has lost the tenant or was removed")
	return cmd
}

// newImmediateMoveCommand returns a command that calls method and prints the move.
func newImmediateMoveCommand(verb, summary string, method moveMethod) *cobra.Command {
	return newTenantMoveCommand(verb, summary, method, func(cmd *cobra.Command, _ operatorClient, move *cellshiftv1.Move) error {
		return printMove(cmd, move)
	})
}

// newWaitingMoveCommand returns a command that calls method and waits for condition.
func newWaitingMoveCommand(verb, summary string, method moveMethod, condition moveview.Condition) *cobra.Command {
	var waiter moveWaiter
	cmd := newTenantMoveCommand(verb, summary, method, func(cmd *cobra.Command, client operatorClient, move *cellshiftv1.Move) error {
		_, err := waiter.waitForMove(cmd, client, move, condition)
		return err
	})
	waiter.addTimeoutFlag(cmd)
	return cmd
}

func newMoveLimitsCommand() *cobra.Command {
	limits := &cellshiftv1.Limits{}
	var cancelWritersAfterMS int64
	cmd := &cobra.Command{
		Use:   "limits TENANT",
		Short: "Change the limits of a running move; a flag that is not given keeps its value",
		Example: `  cellshift move limits 42 --max-rate 20MB --max-streams 2
  cellshift move limits 42 --unthrottled=false`,
		Args: requireArguments("TENANT"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			response, err := client.SetMoveLimits(cmd.Context(), &cellshiftv1.SetMoveLimitsRequest{
				Tenant:            args[0],
				MaxStreams:        getChangedFlag(cmd, "max-streams", &limits.MaxStreams),
				MaxBytesPerSecond: getChangedFlag(cmd, "max-rate", &limits.MaxBytesPerSecond),
				Unthrottled:       getChangedFlag(cmd, "unthrottled", &limits.Unthrottled),
				Deadline:          limits.GetDeadline(),
				WalBudgetBytes:    getChangedFlag(cmd, "wal-budget", &limits.WalBudgetBytes),

				CancelWritersAfterMs: getChangedFlag(cmd, "cancel-writers-after", &cancelWritersAfterMS),
			})
			if err != nil {
				return err
			}
			return printMove(cmd, response.GetMove())
		}),
	}
	addLimitFlags(cmd, limits)
	addCancelWritersFlag(cmd, &cancelWritersAfterMS)
	cmd.MarkFlagsOneRequired("cancel-writers-after", "deadline", "max-streams", "max-rate", "unthrottled", "wal-budget")
	return cmd
}
