//go:build linux

package faults

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/cellshift/cellshift/test/testcluster"
)

var (
	isLong          = flag.Bool("long", false, "run the full tests, and check the time limits")
	seed            = flag.Uint64("seed", 1, "seed of the random faults")
	cutoverCount    = flag.Int("cutovers", 500, "number of cutovers under random faults, with -long")
	clusterCount    = flag.Int("clusters", 8, "number of clusters that share those cutovers, with -long")
	faultFilter     = flag.String("faults", "", "draw only the random faults whose names contain this text")
	operationFilter = flag.String("operations", "", "draw only the operations whose names contain this text")
	trialCount      = flag.Int("trials", 5, "number of cutovers for each step and fault, with -long")
)

// namespaceVariable is set in a test process that has its own mount namespace.
const namespaceVariable = "CELLSHIFT_TEST_MOUNT_NAMESPACE"

func TestMain(m *testing.M) {
	if !canMount() {
		runInMountNamespace()
	}
	testcluster.Main(m)
}

func canMount() bool { return os.Getenv(namespaceVariable) != "" }

// runInMountNamespace runs the tests in a child process, whose mounts end with it, and
// exits. It returns if this user may not create a mount namespace.
func runInMountNamespace() {
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := command.Run(); err == nil || errors.As(err, new(*exec.ExitError)) {
		os.Exit(command.ProcessState.ExitCode())
	}
}

func checksTimeLimits() bool { return *isLong || *testcluster.ChecksTimeLimits }

// selectSize returns long with the flag -long, and otherwise short.
func selectSize[Size any](short, long Size) Size {
	if *isLong {
		return long
	}
	return short
}
