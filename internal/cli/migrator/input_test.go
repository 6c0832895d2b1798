package migrator_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cli/migrator"
)

func runScript(t *testing.T, input *migrator.Input, script string) string {
	t.Helper()
	var output strings.Builder
	command := exec.CommandContext(t.Context(), "sh", "-c", script)
	command.Stdout = &output
	require.NoError(t, input.RunCommand(command))
	return output.String()
}

func TestEveryRunReadsAFileFromItsInitialOffset(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte("skipped content"), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	_, err = file.Seek(int64(len("skipped ")), io.SeekStart)
	require.NoError(t, err)
	input, err := migrator.NewInput(file)
	require.NoError(t, err)
	for range 2 {
		require.Equal(t, "content", runScript(t, input, "cat"))
	}
}

func TestEveryRunReadsAPipeWithoutWaitingForItsEnd(t *testing.T) {
	t.Parallel()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { require.NoError(t, reader.Close()) }()
	input, err := migrator.NewInput(reader)
	require.NoError(t, err)
	require.Empty(t, runScript(t, input, "true"), "the pipe is open and empty")

	content := strings.Repeat("line\n", 100_000)
	writeErrors := make(chan error, 1)
	go func() {
		_, err := writer.WriteString(content)
		writeErrors <- err
		writeErrors <- writer.Close()
	}()
	require.Equal(t, "line\n", runScript(t, input, "head -n 1"))
	for range 2 {
		require.Equal(t, content, runScript(t, input, "cat"))
	}
	require.NoError(t, <-writeErrors)
	require.NoError(t, <-writeErrors)
}
