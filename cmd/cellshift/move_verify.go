package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

func newMoveVerifyCommand() *cobra.Command {
	var waiter moveWaiter
	cmd := newTenantMoveCommand("verify", "Compare the copy with the source again; exit 1 if the pass found differences", operatorClient.VerifyMove,
		func(cmd *cobra.Command, client operatorClient, move *cellshiftv1.Move) error {
			move, err := waiter.waitForMove(cmd, client, move, moveview.NewVerificationCondition(move.GetVerificationRequest()))
			if err != nil {
				return err
			}
			if verification := move.GetProgress().GetVerification(); verification.GetMismatchCount() > 0 {
				return newMismatchError(move.GetTenant(), verification)
			}
			fmt.Fprintln(getProgressWriter(cmd), "Verification found no differences.")
			return nil
		})
	waiter.addTimeoutFlag(cmd)
	return cmd
}

func newMismatchError(tenant string, verification *cellshiftv1.Verification) error {
	var samples strings.Builder
	for _, mismatch := range verification.GetMismatches() {
		fmt.Fprintf(&samples, "  %s\n", textformat.EscapeLine(mismatch))
	}
	return fmt.Errorf("verification found differences (%s):\n%sThe mover repairs them from the source, and verifies the repair before any cutover.\nNext: %s",
		textformat.FormatCount(verification.GetMismatchCount()), samples.String(), moveview.FormatCommand("verify", tenant))
}
