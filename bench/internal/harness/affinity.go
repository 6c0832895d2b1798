package harness

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// BindProcess restricts the process pid to cores, and with includesChildren also its children.
func BindProcess(ctx context.Context, pid int, includesChildren bool, cores []string) error {
	processes, err := procfs.AllProcs()
	if err != nil {
		return fmt.Errorf("list processes: %w", err)
	}
	for _, current := range processes {
		if stat, _ := current.Stat(); stat.PID != pid && (!includesChildren || stat.PPID != pid) {
			continue
		}
		_, err := RunCommand(ctx, nil, "taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(cores, ","), strconv.Itoa(current.PID))
		// A backend can have exited since it was listed.
		if _, statErr := current.Stat(); err != nil && statErr == nil {
			return err
		}
	}
	return nil
}

// ListAllowedCores returns this program's affinity.
func ListAllowedCores() ([]string, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	return cores, err
}
