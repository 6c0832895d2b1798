package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// limitTargetDisk gives the target's processes TargetIOPS, half for reads and half for writes, until remove is called.
// It needs root and the controller blkio of cgroup v1, which limits only direct I/O.
func (run *run) limitTargetDisk() (remove func() error, err error) {
	if run.config.TargetIOPS == 0 {
		return func() error { return nil }, nil
	}
	pid := run.getPrimaryPID(targetCell)
	server, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	cgroups, cgroupErr := server.Cgroups()
	index := slices.IndexFunc(cgroups, func(cgroup procfs.Cgroup) bool { return slices.Contains(cgroup.Controllers, "blkio") })
	var volume unix.Stat_t
	if err := errors.Join(cgroupErr, unix.Stat(cmp.Or(run.config.TargetDirectory, run.config.Directory), &volume)); err != nil || index < 0 {
		return nil, errors.Join(errors.New("-target-iops needs the controller blkio of cgroup v1"), err)
	}
	parent := filepath.Join("/sys/fs/cgroup/blkio", cgroups[index].Path)
	directory := filepath.Join(parent, "cellshift-bench-"+strconv.Itoa(pid))
	if err := os.Mkdir(directory, 0o755); err != nil {
		return nil, fmt.Errorf("-target-iops: %w", err)
	}
	remove = func() error {
		return errors.Join(moveProcesses(pid, parent), os.Remove(directory))
	}
	device := uint64(volume.Dev) //nolint:unconvert // The type depends on the platform.
	limit := fmt.Appendf(nil, "%d:%d %d", unix.Major(device), unix.Minor(device), run.config.TargetIOPS/2)
	if err := errors.Join(os.WriteFile(filepath.Join(directory, "blkio.throttle.read_iops_device"), limit, 0),
		os.WriteFile(filepath.Join(directory, "blkio.throttle.write_iops_device"), limit, 0), moveProcesses(pid, directory)); err != nil {
		return nil, errors.Join(fmt.Errorf("-target-iops: %w", err), remove())
	}
	return remove, nil
}

// moveProcesses moves a process, and then its children, into the control group with directory.
func moveProcesses(pid int, directory string) error {
	moveProcess := func(pid string) error {
		if err := os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte(pid), 0); !errors.Is(err, syscall.ESRCH) {
			return err
		}
		return nil
	}
	err := moveProcess(strconv.Itoa(pid))
	children, readErr := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", pid))
	for child := range strings.FieldsSeq(string(children)) {
		err = errors.Join(err, moveProcess(child))
	}
	return errors.Join(err, readErr)
}
