package testcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// binaryVariable names a binary, built with the failpoints tag, to use instead of building one.
const binaryVariable = "CELLSHIFT_TEST_BINARY"

var binaryDirectory string

// Main runs the tests and then removes the binary that they built. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	binaryDirectory, err = os.MkdirTemp("", "cellshift-binary-")
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	exitCode := m.Run()
	_ = os.RemoveAll(binaryDirectory) // A leftover does not affect the result.
	os.Exit(exitCode)
}

// GetBinary returns the path of a cellshift binary with failpoints, which has the race
// detector if the tests have it.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return filepath.Abs(path)
	}
	if binaryDirectory == "" {
		return "", errors.New("TestMain must call testcluster.Main")
	}
	path := filepath.Join(binaryDirectory, "cellshift")
	command := exec.Command("go", "build", "-buildvcs=false", "-tags=failpoints", fmt.Sprintf("-race=%t", IsRaceEnabled()),
		"-o", path, "github.com/cellshift/cellshift/cmd/cellshift")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build cellshift: %w\n%s", err, output)
	}
	return path, nil
})

// IsRaceEnabled reports whether the tests run with the race detector.
func IsRaceEnabled() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}
