package process_test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/process"
)

func TestLogHasTheSignalThatEndedTheProcess(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	handle := process.NewHandle(filepath.Join(t.TempDir(), "child"))
	require.NoError(t, handle.Start(exec.CommandContext(ctx, "sh", "-c", "kill -TERM $$"), false))
	require.NoError(t, process.WaitUntil(ctx, func() error {
		if actual := handle.ReadLogTail(1); actual != "the process has ended with signal: terminated" {
			return fmt.Errorf("the log ends with %q", actual)
		}
		return nil
	}))
}
