package textformat_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/util/textformat"
)

func TestFormatMilliseconds(t *testing.T) {
	t.Parallel()
	for milliseconds, expected := range map[float64]string{0: "0 ms", 0.42: "0.4 ms", 12.6: "13 ms", 2500: "2.5 s", 3_725_400: "1h2m5s"} {
		require.Equal(t, expected, textformat.FormatMilliseconds(milliseconds))
	}
}

func TestWriteTableKeepsEachRowOnOneLine(t *testing.T) {
	t.Parallel()
	var out strings.Builder
	textformat.WriteTable(&out, []string{"TENANT", "CELL"}, [][]string{{"a\tb\n\x1b[2J", "cell-1"}, {"müller", "cell-2"}})
	require.Equal(t, "TENANT         CELL\n"+`a\tb\n\x1b[2J  cell-1`+"\nmüller         cell-2\n", out.String())
}

func TestQuoteArgumentIsOneShellWord(t *testing.T) {
	t.Parallel()
	for _, argument := range []string{"42", "", "O'Brien & Sons", "$HOME *", `"a\b"`} {
		output, err := exec.CommandContext(t.Context(), "sh", "-c", "printf '[%s]' "+textformat.QuoteArgument(argument)).Output()
		require.NoError(t, err)
		require.Equal(t, "["+argument+"]", string(output))
	}
}

func TestFormatCommandKeepsTheOperandOutOfTheFlags(t *testing.T) {
	t.Parallel()
	require.Equal(t, "cellshift move start 'a;b' --to cell-2", textformat.FormatCommand("move start", "a;b", "--to", "cell-2"))
	require.Equal(t, "cellshift move start --to cell-2 -- -1", textformat.FormatCommand("move start", "-1", "--to", "cell-2"))
}
