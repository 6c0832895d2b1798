package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

func newMoveStatusCommand() *cobra.Command {
	var verbose bool
	cmd := newTenantMoveCommand("status", "Show the state of a tenant's latest move", operatorClient.GetMove,
		func(cmd *cobra.Command, _ operatorClient, move *cellshiftv1.Move) error {
			if err := printMove(cmd, move); err != nil {
				return err
			}
			if verbose {
				writeMoveDetails(getProgressWriter(cmd), move)
			}
			return nil
		})
	cmd.Example += "\n  cellshift move status 42 --json | jq .lag_ms"
	cmd.Flags().BoolVarP(&verbose, "verbose", "v", false, "also list the progress of each table and the steps of each cutover attempt")
	return cmd
}

func writeMoveDetails(out io.Writer, move *cellshiftv1.Move) {
	if tables := move.GetProgress().GetTables(); len(tables) > 0 {
		fmt.Fprintln(out)
		writeTable(out, tables, []string{"TABLE", "ROWS COPIED", "CHUNKS COPIED", "CHUNKS VERIFIED"}, func(table *cellshiftv1.TableProgress) []string {
			return []string{
				table.GetTable(), textformat.FormatCount(table.GetRowsCopied()),
				fmt.Sprintf("%d/%d", table.GetChunksCopied(), table.GetChunksTotal()),
				fmt.Sprintf("%d/%d", table.GetChunksVerified(), table.GetChunksTotal()),
			}
		})
	}
	if attempts := move.GetAttempts(); len(attempts) > 0 {
		fmt.Fprintln(out)
		writeTable(out, attempts, []string{"ATTEMPT", "PREPARE", "FREEZE", "DRAIN", "SEAL", "COMMIT", "ACTIVATE", "PAUSE", "RESULT"}, formatAttemptRow)
	}
}

func formatAttemptRow(attempt *cellshiftv1.CutoverAttempt) []string {
	row := []string{strconv.FormatInt(attempt.GetAttempt(), 10)}
	timeline := attempt.GetTimeline()
	for _, milliseconds := range []float64{
		timeline.GetPrepareMs(), timeline.GetFreezeMs(), timeline.GetDrainMs(), timeline.GetSealMs(),
		timeline.GetCommitMs(), timeline.GetActivateMs(), timeline.GetPauseMs(),
	} {
		row = append(row, textformat.FormatMilliseconds(milliseconds))
	}
	if attempt.GetCommitted() {
		return append(row, "committed")
	}
	return append(row, "aborted: "+attempt.GetError())
}

func newMoveListCommand() *cobra.Command {
	request := &cellshiftv1.ListMovesRequest{}
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List each tenant's latest move, oldest first",
		Example: `  cellshift move list --active
  cellshift move list --json | jq -r '.moves[] | select(.phase == "moved") | .tenant'`,
		Args: cobra.NoArgs,
		RunE: runWithOperator(func(cmd *cobra.Command, client operatorClient, _ []string) error {
			response, err := client.ListMoves(cmd.Context(), request)
			if err != nil {
				return err
			}
			moves := make([]apijson.Object, len(response.GetMoves()))
			for index, move := range response.GetMoves() {
				moves[index] = moveview.ConvertMove(move)
			}
			header := []string{"TENANT", "SOURCE", "TARGET", "PHASE", "ROWS COPIED", "ELAPSED", "PAUSE", "NOTE"}
			return printResult(cmd, apijson.Object{"moves": moves}, func(out io.Writer) { writeTable(out, response.GetMoves(), header, formatMoveRow) })
		}),
	}
	cmd.Flags().BoolVar(&request.ActiveOnly, "active", false, "leave out moves that have ended")
	cmd.Flags().BoolVar(&request.IncludeEarlier, "all", false, "include each tenant's earlier moves")
	cmd.Flags().Var(countValue{&request.Limit}, "limit", "list only this many of the newest moves; 0 lists all")
	return cmd
}

func formatMoveRow(move *cellshiftv1.Move) []string {
	pause := "-"
	if move.GetPauseMs() > 0 {
		pause = textformat.FormatMilliseconds(move.GetPauseMs())
	}
	note, _, _ := strings.Cut(cmp.Or(move.GetError(), move.GetWaitingFor()), "\n")
	if note == "" && moveview.HasFailedAudit(move) {
		note = "the copy audit has failed"
	}
	return []string{
		move.GetTenant(), move.GetSource(), move.GetTarget(), moveview.FormatPhase(move),
		textformat.FormatCount(move.GetProgress().GetRowsCopied()), moveview.FormatElapsedTime(move), pause, note,
	}
}
