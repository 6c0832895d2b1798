package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"github.com/cellshift/cellshift/bench/internal/harness"
)

// reserveCores binds the proxy to coreCount cores, and the primary and the clients to all others.
// Otherwise the kernel can run a process that the proxy wakes on the proxy's core, and a Go
// program's runtime threads can use more cores than GOMAXPROCS.
func (b *benchmark) reserveCores(ctx context.Context, proxyPID, coreCount int) error {
	if !b.reservesCores {
		return nil
	}
	split := len(b.allowedCores) - coreCount
	if split < 1 {
		return fmt.Errorf("cannot reserve %d of %d cores: lower -cores, or pass -reserve-cores=false", coreCount, len(b.allowedCores))
	}
	processes, err := procfs.AllProcs()
	if err != nil {
		return fmt.Errorf("list processes: %w", err)
	}
	primaryPID := b.getPrimaryPID()
	for _, current := range processes {
		cores := b.allowedCores[:split]
		if current.PID == proxyPID {
			cores = b.allowedCores[split:]
		} else if stat, _ := current.Stat(); stat.PID != os.Getpid() && stat.PID != primaryPID && stat.PPID != primaryPID {
			continue
		}
		_, err := harness.RunCommand(ctx, nil, "taskset", "--all-tasks", "--cpu-list", "--pid", strings.Join(cores, ","), strconv.Itoa(current.PID))
		// A backend can have exited since it was listed.
		if _, statErr := current.Stat(); err != nil && statErr == nil {
			return err
		}
	}
	return nil
}

func listAllowedCores() ([]string, error) {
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
