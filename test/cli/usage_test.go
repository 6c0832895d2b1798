package cli_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/test/testcluster"
)

func TestExitStatusWithoutCluster(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		command        string
		expectedStatus int
		expectedOutput string
	}{
		{"--help", 0, "Exit status"},
		{"version --json", 0, `"version"`},
		{"move start --help", 0, "Examples:"},
		{"completion bash", 0, "complete"},
		{"move submit - --dry-run", 1, "CELLSHIFT_ENDPOINTS is not set"},
		{"move status 42", 1, "CELLSHIFT_ENDPOINTS is not set"},
		{"move submit missing.csv", 1, "missing.csv"},
		{"", 2, "needs a command"},
		{"mvoe start 42 --to cell-2", 2, "did you mean move"},
		{"move stauts 42", 2, "did you mean start or status"},
		{"move status", 2, "missing argument TENANT"},
		{"move status 42 --bogus", 2, "unknown flag"},
		{"move start 42", 2, `"to" not set`},
		{"move start 42 --to cell-2 --cutover later", 2, "expected one of auto, manual"},
		{"move start 42 --to cell-2 --max-rate 1,5GB", 2, "expected a size"},
		{"move wait 42 --phase finished", 2, "expected one of queued"},
		{"move wait 42 --timeout 10", 2, "missing unit"},
		{"move limits 42", 2, "at least one of the flags"},
		{"cell add cell-1", 2, "dsn"},
		{"cell add cell-1 password=secret", 2, "expected only NAME"},
		{"cell list --log-level loud", 2, "expected debug"},
	} {
		cmd := exec.CommandContext(t.Context(), testcluster.GetBinary(t), strings.Fields(test.command)...)
		cmd.Env, cmd.Dir = []string{"GORACE=atexit_sleep_ms=0"}, t.TempDir()
		cmd.Stdin = strings.NewReader("tenant,to\n007,cell-2\n")
		output, _ := cmd.CombinedOutput()
		require.Equal(t, test.expectedStatus, cmd.ProcessState.ExitCode(), "%s: %s", test.command, output)
		require.Contains(t, string(output), test.expectedOutput, test.command)
		require.NotContains(t, string(output), "secret")
	}
}
