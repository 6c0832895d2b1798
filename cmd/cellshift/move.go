package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

func newMoveCommand() *cobra.Command {
	return newGroupCommand("move", "Plan, start, follow and control moves",
		`  cellshift move plan 42 --to cell-2
  cellshift move start 42 --to cell-2 --wait
  cellshift move purge 42`,
		newMovePlanCommand(), newMoveStartCommand(), newMoveSubmitCommand(),
		newMoveStatusCommand(), newMoveListCommand(), newMoveWatchCommand(), newMoveWaitCommand(),
		newMovePauseCommand(), newMoveResumeCommand(), newMoveLimitsCommand(), newMoveVerifyCommand(),
		newMoveCutoverCommand(), newMoveAbortCommand(), newMoveRevertCommand(), newMoveAuditCommand(), newMoveRestoreCommand(), newMovePurgeCommand(), newMoveReportCommand())
}

// moveMethod is a method expression of operatorClient that acts on a tenant's latest move.
type moveMethod func(operatorClient, context.Context, *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error)

// newTenantMoveCommand returns `move verb TENANT`, which calls method and passes the resulting move to handleMove.
func newTenantMoveCommand(verb, summary string, method moveMethod,
	handleMove func(*cobra.Command, operatorClient, *cellshiftv1.Move) error,
) *cobra.Command {
	return &cobra.Command{
		Use:     verb + " TENANT",
		Short:   summary,
		Example: "  " + moveview.FormatCommand(verb, "42"),
		Args:    requireArguments("TENANT"),
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, args []string) error {
			response, err := method(client, cmd.Context(), &cellshiftv1.MoveRequest{Tenant: args[0]})
			if err != nil {
				return err
			}
			return handleMove(cmd, client, response.GetMove())
		}),
	}
}

func printMove(cmd *cobra.Command, move *cellshiftv1.Move) error {
	return printResult(cmd, moveview.ConvertMove(move), func(out io.Writer) { fmt.Fprint(out, moveview.FormatStatus(move)) })
}

// getProgressWriter discards progress with --json, so that standard output is one JSON value.
func getProgressWriter(cmd *cobra.Command) io.Writer {
	if isJSONOutput(cmd) {
		return io.Discard
	}
	return cmd.OutOrStdout()
}

// moveWaiter holds the --timeout flag of a command that waits for a move.
type moveWaiter struct {
	timeout time.Duration
	// timeoutEffect is a sentence for the error, if the timeout ends more than the wait.
	timeoutEffect string
}

func (w *moveWaiter) addTimeoutFlag(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&w.timeout, "timeout", w.timeout, "exit 1 after waiting this long, while the move continues; 0 sets no limit")
}

// followMove is moveview.Follow with the timeout. Its error says how to go on watching.
func (w *moveWaiter) followMove(ctx context.Context, client operatorClient, move *cellshiftv1.Move,
	condition moveview.Condition, onUpdate func(*cellshiftv1.Move),
) (*cellshiftv1.Move, error) {
	timeoutErr := fmt.Errorf("timed out after %s", w.timeout)
	if w.timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, w.timeout, timeoutErr)
		defer cancel()
	}
	move, err := moveview.Follow(ctx, client, move, condition, onUpdate)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w in phase %s. The move continues: %s", err, moveview.FormatPhase(move), moveview.FormatCommand("watch", move.GetTenant()))
		if w.timeoutEffect != "" && errors.Is(context.Cause(ctx), timeoutErr) {
			err = fmt.Errorf("%w\n%s", err, w.timeoutEffect)
		}
	}
	return move, err
}

// waitForMove shows the progress of move until condition ends the wait, and returns the last
// state. With --json it prints only that state, also when the wait fails.
func (w *moveWaiter) waitForMove(cmd *cobra.Command, client operatorClient, move *cellshiftv1.Move, condition moveview.Condition) (*cellshiftv1.Move, error) {
	display := moveview.NewDisplay(getProgressWriter(cmd))
	move, waitErr := w.followMove(cmd.Context(), client, move, condition, display.Update)
	printErr := printResult(cmd, moveview.ConvertMove(move), func(io.Writer) { display.Finish() })
	return move, cmp.Or(waitErr, printErr)
}
