package main

import (
	"fmt"

	"github.com/prometheus/procfs"
)

func readCPUTimes() (procfs.CPUStat, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	stat, err := filesystem.Stat()
	return stat.CPUTotal, err
}

// addCPUFigures adds the machine's idle time since start, and the time that its hypervisor gave to other machines.
func (run *run) addCPUFigures(start procfs.CPUStat) error {
	end, err := readCPUTimes()
	if err != nil {
		return fmt.Errorf("read CPU times: %w", err)
	}
	getTotal := func(times procfs.CPUStat) float64 {
		return times.User + times.Nice + times.System + times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
	}
	total := getTotal(end) - getTotal(start)
	run.figures["cpu_idle_percent"], run.figures["cpu_steal_percent"] = 100*(end.Idle-start.Idle)/total, 100*(end.Steal-start.Steal)/total
	return nil
}
