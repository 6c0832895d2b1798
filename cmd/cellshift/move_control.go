package main

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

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
	waiter := moveWaiter{timeoutEffect: "The request has ended: a cutover that has not committed needs another, unless the move is automatic"}
	var returnsAtOnce, cancels, skipsHook bool
	// The controllers end the request, so that it also ends if this process is killed.
	method := func(client operatorClient, ctx context.Context, request *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error) {
		if cancels {
			return client.CancelCutover(ctx, request)
		}
		request.CutoverTimeout, request.SkipHook = durationpb.New(waiter.timeout), skipsHook
		return client.CutoverMove(ctx, request)
	}
	cmd := newTenantMoveCommand("cutover", "Cut over as soon as the move is ready, and wait until the target owns the tenant", method,
		func(cmd *cobra.Command, client operatorClient, move *cellshiftv1.Move) error {
			if returnsAtOnce || cancels {
				return printMove(cmd, move)
			}
			_, err := waiter.waitForMove(cmd, client, move, moveview.NewPhaseCondition(cellshiftv1.Phase_PHASE_MOVED))
			return err
		})
	cmd.Flags().DurationVar(&waiter.timeout, "timeout", 0, "end the request after this long, and exit 1; 0 sets no limit")
	cmd.Flags().BoolVar(&returnsAtOnce, "no-wait", false, "return once the request is recorded")
	cmd.Flags().BoolVar(&skipsHook, "skip-hook", false, "do not wait for the cutover hook")
	cmd.Flags().BoolVar(&cancels, "cancel", false, "withdraw the request and the move's window, and keep the move at ready until the next request")
	cmd.MarkFlagsMutuallyExclusive("cancel", "timeout")
	cmd.MarkFlagsMutuallyExclusive("cancel", "skip-hook")
	return cmd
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
	options := &cellshiftv1.MoveOptions{}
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

				CancelWritersAfterMs: getChangedFlag(cmd, "cancel-writers-after", &options.CancelWritersAfterMs),
				MaxTotalPauseMs:      getChangedFlag(cmd, "max-total-pause", &options.MaxTotalPauseMs),
				MaxBackPressureMs:    getChangedFlag(cmd, "max-back-pressure", &options.MaxBackPressureMs),
				NoBackPressure:       getChangedFlag(cmd, "no-back-pressure", &options.NoBackPressure),
				CutoverWindow:        getChangedFlag(cmd, windowFlag, cmp.Or(options.GetCutoverWindow(), &cellshiftv1.CutoverWindow{})),
			})
			if err != nil {
				return err
			}
			return printMove(cmd, response.GetMove())
		}),
	}
	addLimitFlags(cmd, limits)
	addDelayFlags(cmd, options)
	addWindowFlag(cmd, options)
	cmd.MarkFlagsOneRequired("cancel-writers-after", windowFlag, "deadline", "max-back-pressure", "max-streams", "max-rate", "max-total-pause", "no-back-pressure", "unthrottled", "wal-budget")
	return cmd
}
