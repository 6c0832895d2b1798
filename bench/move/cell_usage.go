package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
)

func (run *run) getPrimaryPID(cell history.CellIndex) int {
	return run.cluster.Cells[cell].GetPrimary().GetProcess().GetPID()
}

func (run *run) listPIDs(role local.Role) (pids []int) {
	for _, node := range run.cluster.ListNodes(role) {
		pids = append(pids, run.cluster.GetProcess(node.Name).GetPID())
	}
	return pids
}

func (run *run) getMonitoredCell(cell history.CellIndex) measure.MonitoredCell {
	return measure.MonitoredCell{DSN: run.getAdminDSN(cell), ReadCPUSeconds: func() (float64, error) {
		pid := run.getPrimaryPID(cell)
		seconds, err := harness.SampleCPUTimes(pid)
		return seconds[pid], err
	}}
}

// saveUsage writes usage.csv. Second 0 is the start of the scenario.
func (run *run) saveUsage(monitor *measure.Monitor) error {
	file, err := os.Create(filepath.Join(run.outputDirectory, "usage.csv"))
	if err != nil {
		return err
	}
	return errors.Join(monitor.WriteCSV(file, run.experiment.Moving.Start), file.Close())
}

// readCellUsage returns, by figure name, what the two primaries, the routers, the controllers and this program have used since their start.
func (run *run) readCellUsage(ctx context.Context) (measure.Figures, error) {
	sourcePID, targetPID := run.getPrimaryPID(sourceCell), run.getPrimaryPID(targetCell)
	routerPIDs, controllerPIDs := run.listPIDs(local.RoleRouter), run.listPIDs(local.RoleController)
	cpuSeconds, cpuErr := harness.SampleCPUTimes(slices.Concat(routerPIDs, controllerPIDs, []int{sourcePID, targetPID})...)
	self, selfErr := procfs.Self()
	stat, statErr := self.Stat()
	var walBytes, indexReadCount, heapReadCount float64
	err := errors.Join(cpuErr, selfErr, statErr,
		run.queryValue(ctx, targetCell, &walBytes, "SELECT (pg_current_wal_insert_lsn() - '0/0')::float8"),
		run.queryValue(ctx, targetCell, &indexReadCount, "SELECT sum(idx_blks_read)::float8 FROM pg_statio_user_indexes"),
		run.queryValue(ctx, sourceCell, &heapReadCount, "SELECT sum(heap_blks_read)::float8 FROM pg_statio_user_tables"))
	figures := measure.Figures{
		"source_cpu_seconds": cpuSeconds[sourcePID], "target_cpu_seconds": cpuSeconds[targetPID], "client_cpu_seconds": stat.CPUTime(),
		"target_wal_mb": walBytes / humanize.MByte, "target_index_pages_read": indexReadCount, "source_heap_pages_read": heapReadCount,
	}
	for _, pid := range routerPIDs {
		figures["router_cpu_seconds"] += cpuSeconds[pid]
	}
	for _, pid := range controllerPIDs {
		figures["controller_cpu_seconds"] += cpuSeconds[pid]
	}
	return figures, err
}

// addCellUsage adds the increase of each figure of readCellUsage since start.
func (run *run) addCellUsage(ctx context.Context, start measure.Figures) error {
	end, err := run.readCellUsage(ctx)
	for name, value := range end {
		run.figures[name] = value - start[name]
	}
	return err
}
