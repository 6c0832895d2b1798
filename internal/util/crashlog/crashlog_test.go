package crashlog_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/util/crashlog"
)

const pathVariable, labelVariable = "CRASHLOG_TEST_PATH", "CRASHLOG_TEST_LABEL"

func overflowStack(depth int) int { return overflowStack(depth+1) + 1 } //nolint:staticcheck // The recursion must not end.

func TestCountsStackOverflowsByLabel(t *testing.T) {
	if path := os.Getenv(pathVariable); path != "" {
		_, err := crashlog.Open(path)
		require.NoError(t, err)
		debug.SetMaxStack(1 << 20)
		crashlog.SetLabel("an idle job")
		go func() {
			crashlog.SetLabel(os.Getenv(labelVariable))
			go overflowStack(0)
		}()
		<-t.Context().Done()
	}
	const unusualLabel = "o'Ü\\\"\n"
	path := filepath.Join(t.TempDir(), "cache", "crashes")
	for _, label := range []string{"first", unusualLabel, "first"} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		command.Env = append(os.Environ(), pathVariable+"="+path, labelVariable+"="+label)
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "fatal error: stack overflow")
	}
	for range 2 {
		counts, err := crashlog.Open(path)
		require.NoError(t, err)
		require.Equal(t, crashlog.Counts{"first": 2, unusualLabel: 1}, counts)
	}
}
