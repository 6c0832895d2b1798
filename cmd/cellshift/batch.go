package main

import (
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const batchPollInterval = time.Second

var checkMoved = moveview.NewPhaseCondition(cellshiftv1.Phase_PHASE_MOVED)

func addBatchWaitFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("wait", false, "return when every move has ended; exit 1 unless all reached phase moved")
}

// moveEnding is the final state of one move of a batch. err is nil if it has met the condition.
type moveEnding struct {
	move *cellshiftv1.Move
	err  error
}

// waitForBatch returns the ending of the latest move of each of tenants. It polls the list
// of moves, because a batch can have thousands of them, and prints a line as each one ends.
func waitForBatch(cmd *cobra.Command, client operatorClient, tenants []string, condition moveview.Condition) (map[string]moveEnding, error) {
	pending := make(map[string]bool, len(tenants))
	for _, tenant := range tenants {
		pending[tenant] = true
	}
	endings := make(map[string]moveEnding, len(tenants))
	for len(pending) > 0 {
		if err := pg.Sleep(cmd.Context(), batchPollInterval); err != nil {
			return nil, fmt.Errorf("%w; %d moves continue: see 'cellshift move list'", err, len(pending))
		}
		listing, err := client.ListMoves(cmd.Context(), &cellshiftv1.ListMovesRequest{})
		if err != nil {
			if !moveview.IsTransient(err) {
				return nil, err
			}
			slog.Warn("no controller answers; retrying", "error", err)
		}
		for _, move := range listing.GetMoves() {
			isMet, err := condition(move)
			if !pending[move.GetTenant()] || (!isMet && err == nil) {
				continue
			}
			delete(pending, move.GetTenant())
			endings[move.GetTenant()] = moveEnding{move, err}
			fmt.Fprintf(getProgressWriter(cmd), "[%d/%d] tenant %s: %s\n",
				len(endings), len(tenants), textformat.EscapeLine(move.GetTenant()), moveview.FormatPhase(move))
		}
	}
	return endings, nil
}

// proposal is the response of a call that chooses moves.
type proposal interface {
	proto.Message
	GetMoves() []*cellshiftv1.ProposedMove
}

type proposalMode struct{ queued, wait bool }

// reportProposal prints the chosen moves. It fails if one of them was not queued, or with mode.wait did not finish.
func reportProposal(cmd *cobra.Command, client operatorClient, response proposal, mode proposalMode) error {
	moves := response.GetMoves()
	outcome := "proposed"
	if mode.queued {
		outcome = "queued"
	}
	if mode.wait {
		outcome = "moved"
		var tenants []string
		for _, move := range moves {
			if move.GetError() == "" {
				tenants = append(tenants, move.GetTenant())
			}
		}
		endings, err := waitForBatch(cmd, client, tenants, checkMoved)
		if err != nil {
			return err
		}
		for _, move := range moves {
			if ending := endings[move.GetTenant()]; ending.err != nil {
				move.Error = ending.err.Error()
			}
		}
	}
	failureCount := 0
	for _, move := range moves {
		if move.GetError() != "" {
			failureCount++
		}
	}
	err := printResponse(cmd, response, func(out io.Writer) {
		if len(moves) > 0 {
			writeProposedMoves(out, moves, outcome)
		}
		fmt.Fprintf(out, "Tenants %s: %d.\n", outcome, len(moves)-failureCount)
	})
	if err == nil && failureCount > 0 {
		return fmt.Errorf("%d of %d tenants were not %s", failureCount, len(moves), outcome)
	}
	return err
}

func writeProposedMoves(out io.Writer, moves []*cellshiftv1.ProposedMove, outcome string) {
	writeTable(out, moves, []string{"TENANT", "SOURCE", "TARGET", "SIZE", "WRITES/S", "RESULT"}, func(move *cellshiftv1.ProposedMove) []string {
		result := outcome
		if move.GetError() != "" {
			result = move.GetError()
		}
		return []string{
			move.GetTenant(), move.GetSource(), move.GetTarget(), textformat.FormatBytes(move.GetSizeBytes()),
			textformat.FormatCount(int64(move.GetWritesPerSecond())), result,
		}
	})
}
