package bugs

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	portsPerScript = 40
	scriptTimeout  = 7 * time.Minute
	cleanupTimeout = 30 * time.Second
)

var (
	runsScripts   = flag.Bool("scripts", false, "run the scripts")
	writesMarkers = flag.Bool("write-markers", false, "write the labels of the failed assertions to each existing marker")
	jobCount      = flag.Int("jobs", runtime.GOMAXPROCS(0)*3/2, "the most scripts that run at a time; each also needs a cluster slot")
)

func TestMain(m *testing.M) { testcluster.Main(m) }

func TestScripts(t *testing.T) {
	if !*runsScripts {
		t.Skip("requires -scripts; run `make test-bugs`")
	}
	scriptPaths, err := filepath.Glob("*/*" + scriptSuffix)
	require.NoError(t, err)
	require.NotEmpty(t, scriptPaths)
	environment := buildEnvironment(t)

	semaphore := make(chan struct{}, max(1, *jobCount))
	var subtests sync.WaitGroup
	for _, scriptPath := range scriptPaths {
		name := strings.TrimSuffix(scriptPath, scriptSuffix)
		semaphore <- struct{}{}
		subtests.Go(func() {
			defer func() { <-semaphore }()
			t.Run(name, func(t *testing.T) {
				result := runScript(t, scriptPath, environment)
				if *writesMarkers {
					require.NoError(t, rewriteMarker(name+markerSuffix, result))
				}
				markedLabels, err := readMarker(name + markerSuffix)
				require.NoError(t, err)
				require.NoError(t, checkResult(result, markedLabels, filepath.Dir(name) == intermittentDirectory))
				if len(result.failedLabels) > 0 {
					t.Logf("failed as expected: %q", result.failedLabels)
				}
			})
		})
	}
	subtests.Wait()
}

// buildEnvironment returns the variables that all scripts share. It omits inherited ones that could name another cluster.
func buildEnvironment(t *testing.T) []string {
	postgres, err := pginstall.FindInstallation("")
	require.NoError(t, err)
	binaryDirectory := t.TempDir()
	require.NoError(t, os.Symlink(testcluster.GetBinary(t), filepath.Join(binaryDirectory, "cellshift")))

	// The last entry of a name takes effect.
	var environment []string
	for _, installation := range slices.Backward(pginstall.ListInstallations()) {
		environment = append(environment, fmt.Sprintf("PG%d_BIN=%s", installation.MajorVersion, installation.BinDirectory))
	}
	for _, entry := range os.Environ() {
		if !strings.HasPrefix(entry, "CELLSHIFT_") && !strings.HasPrefix(entry, "PG") {
			environment = append(environment, entry)
		}
	}
	return append(environment,
		"PATH="+binaryDirectory+":"+postgres.BinDirectory+":"+os.Getenv("PATH"),
		"CELLSHIFT_PG_BIN="+postgres.BinDirectory,
		"PYTHON="+cmp.Or(os.Getenv("PYTHON"), "/usr/bin/python3"), // The interpreter of Debian's python3-* packages.
		"RELEASE_DIRECTORY="+os.Getenv("CELLSHIFT_RELEASES"),
		"PYTHONDONTWRITEBYTECODE=1")
}

// runScript runs scriptPath with its own ports and temporary directory, and logs its output if the test fails.
func runScript(t *testing.T, scriptPath string, environment []string) scriptResult {
	scriptPath, err := filepath.Abs(scriptPath)
	require.NoError(t, err)
	testcluster.AcquireClusterSlot(t)
	ports, err := freeport.Reserve(portsPerScript)
	require.NoError(t, err)
	t.Cleanup(ports.Release)

	// Under root the servers run as another user, who cannot enter t.TempDir.
	directory, err := os.MkdirTemp("", "bug")
	require.NoError(t, err)
	t.Cleanup(func() {
		assert.Eventually(t, func() bool { return killScriptProcesses(directory) == 0 }, cleanupTimeout, 50*time.Millisecond,
			"processes of the script remain in %s", directory)
		assert.NoError(t, os.RemoveAll(directory))
	})
	require.NoError(t, os.Chmod(directory, 0o755))
	outputFile, err := os.Create(filepath.Join(directory, "output"))
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", scriptPath)
	command.Dir = directory
	command.Env = slices.Concat(environment, []string{"TMPDIR=" + directory, "BASE_PORT=" + strconv.Itoa(ports.First)})
	command.Stdout, command.Stderr = outputFile, outputFile
	runErr := command.Run()
	require.NoError(t, outputFile.Close())
	require.NotNil(t, command.ProcessState, "start the script: %v", runErr)

	output, err := os.ReadFile(outputFile.Name())
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("output of the script:\n%s", output)
			if root := os.Getenv("CELLSHIFT_TEST_LOGS"); root != "" {
				assert.NoError(t, os.MkdirAll(root, 0o755))
				assert.NoError(t, os.WriteFile(filepath.Join(root, filepath.Base(scriptPath)+".log"), output, 0o600))
			}
		}
	})
	require.NoError(t, ctx.Err(), "the script did not end within %s", scriptTimeout)
	require.NotContains(t, string(output), ": command not found", "the script calls a missing command or function")
	return scriptResult{exitCode: command.ProcessState.ExitCode(), failedLabels: parseFailedLabels(string(output))}
}

// killScriptProcesses kills the processes of the script whose TMPDIR is directory, and returns their number.
// A cluster's nodes leave the script's process group, so they are found by that variable.
// PostgreSQL overwrites its environment, and is found by its working directory.
func killScriptProcesses(directory string) int {
	processPaths, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	processCount := 0
	for _, processPath := range processPaths {
		// Both reads fail for a process that has exited.
		environment, _ := os.ReadFile(processPath + "/environ")
		workingDirectory, _ := os.Readlink(processPath + "/cwd")
		if !strings.Contains(string(environment), "TMPDIR="+directory+"\x00") && !strings.HasPrefix(workingDirectory, directory+"/") {
			continue
		}
		if pid, err := strconv.Atoi(filepath.Base(processPath)); err == nil && syscall.Kill(pid, syscall.SIGKILL) == nil {
			processCount++
		}
	}
	return processCount
}
