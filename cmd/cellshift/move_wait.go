package main

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

const defaultWaitTimeout = 10 * time.Minute

func newMoveWaitCommand() *cobra.Command {
	waiter := moveWaiter{timeout: defaultWaitTimeout}
	phase := cellshiftv1.Phase_PHASE_MOVED
	cmd := newTenantMoveCommand("wait", "Wait until a move has reached or passed a phase; exit 1 if it no longer can", operatorClient.GetMove,
		func(cmd *cobra.Command, client operatorClient, move *cellshiftv1.Move) error {
			_, err := waiter.waitForMove(cmd, client, move, moveview.NewPhaseCondition(phase))
			return err
		})
	cmd.Example = "  cellshift move wait 42 --phase ready --timeout 10m"
	addEnumFlag(cmd, &phase, "phase", "the phase to wait for")
	waiter.addTimeoutFlag(cmd)
	return cmd
}

func newMoveWatchCommand() *cobra.Command {
	var waiter moveWaiter
	cmd := newTenantMoveCommand("watch", "Show live progress until the move ends; with --json, one object per line", operatorClient.GetMove,
		func(cmd *cobra.Command, client operatorClient, move *cellshiftv1.Move) error {
			condition := moveview.NewPhaseCondition(cellshiftv1.Phase_PHASE_MOVED)
			if move.GetPhase() == cellshiftv1.Phase_PHASE_PURGING {
				condition = moveview.CheckPurged
			}
			if !isJSONOutput(cmd) {
				_, err := waiter.waitForMove(cmd, client, move, condition)
				return err
			}
			encoder := json.NewEncoder(cmd.OutOrStdout())
			var encodeErr error
			_, err := waiter.followMove(cmd.Context(), client, move, condition, func(move *cellshiftv1.Move) {
				encodeErr = encoder.Encode(moveview.ConvertMove(move))
			})
			return cmp.Or(err, encodeErr)
		})
	waiter.addTimeoutFlag(cmd)
	return cmd
}
