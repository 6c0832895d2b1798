package process

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

func setParentDeathSignal(attributes *syscall.SysProcAttr) {
	attributes.Pdeathsig = syscall.SIGQUIT
}

// ListChildren returns the children of a single-threaded process.
func ListChildren(parent int) []int {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", parent))
	if err != nil {
		return scanForChildren(parent)
	}
	var children []int
	for field := range strings.FieldsSeq(string(content)) {
		if pid, err := strconv.Atoi(field); err == nil {
			children = append(children, pid)
		}
	}
	return children
}

// scanForChildren serves kernels without CONFIG_PROC_CHILDREN.
func scanForChildren(parent int) []int {
	candidates, _ := procfs.AllProcs() // Without /proc, no child can be found.
	var children []int
	for _, candidate := range candidates {
		if stat, err := candidate.Stat(); err == nil && stat.PPID == parent {
			children = append(children, candidate.PID)
		}
	}
	return children
}
