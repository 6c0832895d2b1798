// Package local_test runs `cellshift local` and `cellshift demo` as a user does.
package local_test

import (
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/demo"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

func runCellshift(t *testing.T, arguments ...string) testcluster.Result {
	t.Helper()
	var stdout, stderr strings.Builder
	command := exec.Command(testcluster.GetBinary(t), arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(t, err)
	}
	return testcluster.Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// runLocal runs a subcommand of local that has to succeed, and returns the processes by name.
func runLocal(t *testing.T, directory string, arguments ...string) map[string]local.ProcessStatus {
	t.Helper()
	result := runCellshift(t, append([]string{"local", "--json", "--dir", directory}, arguments...)...)
	require.Zero(t, result.ExitCode, result.Stderr)
	var output struct{ Processes []local.ProcessStatus }
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &output))
	processes := map[string]local.ProcessStatus{}
	for _, status := range output.Processes {
		processes[status.Name] = status
	}
	return processes
}

// newPrivateDirectory returns a directory that other users cannot traverse, and deletes its cluster at the end.
func newPrivateDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "it's private")
	require.NoError(t, os.Mkdir(directory, 0o700))
	t.Cleanup(func() { runCellshift(t, "local", "down", "--delete", "--dir", directory) })
	return directory
}

func reserveBasePort(t *testing.T) int {
	ports, err := freeport.Reserve(20)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return ports.First
}

func readVariable(t *testing.T, directory, name string) string {
	output, err := exec.Command("sh", "-c", `. "$1/env" && printenv "$2"`, "sh", directory, name).Output()
	require.NoError(t, err, name)
	return strings.TrimSpace(string(output))
}

func TestLocalClusterSurvivesKillsPromotionAndRestart(t *testing.T) {
	t.Parallel()
	testcluster.AcquireClusterSlot(t)
	basePort, directory := reserveBasePort(t), newPrivateDirectory(t)
	processes := runLocal(t, directory, "up", "--standbys", "1", "--base-port", strconv.Itoa(basePort), "--pg-setting", "shared_buffers=32MB")
	require.Len(t, processes, 3+2+2+4)
	for _, name := range []string{"CELLSHIFT_ENDPOINTS", "CELLSHIFT_TOKEN", "CELL_2_DSN", "CELL_2_APP_DSN", "ROUTER_2_DSN"} {
		require.NotEmpty(t, readVariable(t, directory, name))
	}
	for path, expectedMode := range map[string]os.FileMode{directory: 0o700, filepath.Join(directory, "env"): 0o600} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, expectedMode, info.Mode().Perm(), path)
	}
	dsn := domain.DSN(readVariable(t, directory, "CELL_1_APP_DSN"))
	require.Equal(t, "32MB", pgtest.QueryValue[string](t, dsn, "SHOW shared_buffers"))
	pgtest.Exec(t, dsn, "CREATE TABLE items AS SELECT 1 AS id")

	second := runCellshift(t, "local", "up", "--dir", directory, "--base-port", "0")
	require.Equal(t, 1, second.ExitCode)
	require.Contains(t, second.Stderr, "already holds a cluster")

	killed := []string{"controller-1", "mover-2", "router-1", "cell-1"}
	for _, name := range killed {
		require.NoError(t, syscall.Kill(*processes[name].PID, syscall.SIGKILL))
	}
	for name, status := range runLocal(t, directory, "start") {
		require.True(t, status.Running, name)
		require.Equal(t, slices.Contains(killed, name), *status.PID != *processes[name].PID, "%s has a new pid", name)
	}

	processes = runLocal(t, directory, "promote", "cell-1")
	require.True(t, processes["cell-1"].Standby)
	require.False(t, processes["cell-1-standby-1"].Standby)
	pgtest.Exec(t, dsn, "INSERT INTO items VALUES (2)")

	for name, status := range runLocal(t, directory, "down") {
		require.Nil(t, status.PID, name)
	}
	runLocal(t, directory, "start")
	require.Equal(t, 3, pgtest.QueryValue[int](t, dsn, "SELECT sum(id) FROM items"))

	runLocal(t, directory, "down", "--delete")
	require.NoDirExists(t, directory)
}

func TestLocalUpExplainsFailuresAndLeavesNoCluster(t *testing.T) {
	t.Parallel()
	testcluster.AcquireClusterSlot(t)
	basePort, directory := reserveBasePort(t), newPrivateDirectory(t)
	requireFailure := func(expectedExitCode int, expectedText string, arguments ...string) {
		t.Helper()
		result := runCellshift(t, append([]string{"local", "up", "--dir", directory, "--base-port", strconv.Itoa(basePort)}, arguments...)...)
		require.Equal(t, expectedExitCode, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stderr, expectedText)
		require.Contains(t, runCellshift(t, "local", "status", "--dir", directory).Stderr, "holds no local cluster")
	}
	requireFailure(2, "number of cells is 0", "--cells", "0")
	requireFailure(2, "expected NAME=VALUE", "--pg-setting", "fsync")
	requireFailure(1, "no usable PostgreSQL server", "--pg-bin", directory)
	requireFailure(1, "no_such_parameter", "--pg-setting", "no_such_parameter=1")

	listener, err := net.Listen("tcp4", freeport.FormatAddress(basePort+3))
	require.NoError(t, err)
	requireFailure(1, listener.Addr().String())
	require.NoError(t, listener.Close())

	userFile := filepath.Join(directory, "env")
	require.NoError(t, os.WriteFile(userFile, nil, 0o600))
	requireFailure(1, "already exists")
	require.FileExists(t, userFile)
}

func TestDemoKeepsThePromises(t *testing.T) {
	t.Parallel()
	testcluster.AcquireClusterSlot(t)
	output := runCellshift(t, "demo", "--json", "--rows", "20000", "--writes", "100")
	require.Zero(t, output.ExitCode, output.Stderr+output.Stdout)
	var result demo.Result
	require.NoError(t, json.Unmarshal([]byte(output.Stdout), &result))
	assert.True(t, result.Passed)
	assert.Len(t, result.Promises, 4)
	assert.Greater(t, result.RowsCopied, int64(19000))
	assert.Positive(t, result.OperationsChecked)
}
