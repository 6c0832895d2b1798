package moveview_test

import (
	"io"
	"strings"
	"testing"

	"github.com/charmbracelet/x/ansi"
	"github.com/creack/pty"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

func newCopyingMove() *cellshiftv1.Move {
	return &cellshiftv1.Move{
		Tenant: "O'Brien", Source: "cell-1", Target: "cell-2", Phase: cellshiftv1.Phase_PHASE_COPYING, WaitingFor: "standby \x1b[2J lag",
		Options: &cellshiftv1.MoveOptions{Cutover: cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL},
		Progress: &cellshiftv1.Progress{
			RowsCopied: 25_000, RowsEstimated: 100_000, BytesCopied: 5 << 20, RowsPerSecond: 1500, BytesPerSecond: 2 << 20,
			ChunksTotal: 8, ChunksCopied: 2, LagMs: 12.2, RetainedWalBytes: 3 << 20, EtaSeconds: 50, PercentComplete: 25, BytesEstimated: 20 << 20,
		},
	}
}

func TestFormatStatus(t *testing.T) {
	t.Parallel()
	require.Equal(t, `Tenant O'Brien: cell-1 -> cell-2
  phase         copying
  progress      ██████░░░░░░░░░░░░░░░░░░ 25%
  copied        25,000 rows (5.0 MiB) of about 100,000 (20 MiB)
  rate          1,500 rows/s, 2.0 MiB/s
  verified      0 of 8 chunks
  lag           12 ms
  retained WAL  3.0 MiB
  time left     about 50.0 s
  waiting for   standby \x1b[2J lag
`, moveview.FormatStatus(newCopyingMove()))
}

func TestPlainDisplayPrintsEachPhaseAndTheNextCommand(t *testing.T) {
	t.Parallel()
	var out strings.Builder
	display := moveview.NewDisplay(&out)
	display.Update(newCopyingMove())
	ready := newCopyingMove()
	ready.Phase = cellshiftv1.Phase_PHASE_READY
	display.Update(ready)
	display.Finish()
	require.Regexp(t, `^Tenant O'Brien: cell-1 -> cell-2\n\S+ copying .*lag: 12 ms.*\n\S+ ready .*\nNext: cellshift move cutover 'O'\\''Brien'\n$`, out.String())
	require.NotContains(t, out.String(), "\x1b")
}

func TestTerminalDisplayErasesEveryWrappedLine(t *testing.T) {
	const columnCount = 40
	t.Setenv("TERM", "xterm")
	primary, terminal, err := pty.Open()
	require.NoError(t, err)
	defer func() { require.NoError(t, primary.Close()) }()
	require.NoError(t, pty.Setsize(terminal, &pty.Winsize{Rows: 50, Cols: columnCount}))
	go func() {
		display := moveview.NewDisplay(terminal)
		display.Update(newCopyingMove())
		display.Update(newCopyingMove())
		_ = terminal.Close()
	}()
	output, _ := io.ReadAll(primary) // Linux ends the output with EIO.

	firstBlock, _, _ := strings.Cut(string(output), "\x1b")
	lines := strings.Split(strings.TrimSuffix(firstBlock, "\r\n"), "\r\n")
	for _, line := range lines {
		require.LessOrEqual(t, ansi.StringWidth(line), columnCount)
	}
	require.Contains(t, string(output), firstBlock+ansi.CursorPreviousLine(len(lines))+ansi.EraseScreenBelow+"Tenant O'Brien")
}

func TestFormatCommandSeparatesNegativeKeyFromFlags(t *testing.T) {
	t.Parallel()
	require.Equal(t, "cellshift move plan --to cell-2 -- -7", moveview.FormatCommand("plan", "-7", "--to", "cell-2"))
}
