package main

import (
	"context"
	"errors"

	"github.com/dustin/go-humanize"

	"github.com/cellshift/cellshift/bench/internal/harness"
)

// readCellUsage returns, by figure name, what the two primaries have used since their start, their other clients included.
func (run *run) readCellUsage(ctx context.Context) (figures, error) {
	sourcePID, targetPID := run.cluster.Cells[sourceCell].GetPrimary().GetProcess().GetPID(), run.cluster.Cells[targetCell].GetPrimary().GetProcess().GetPID()
	cpuSeconds, cpuErr := harness.ReadCPUTimes(sourcePID, targetPID)
	var walBytes, indexReadCount float64
	err := errors.Join(cpuErr,
		run.queryValue(ctx, targetCell, &walBytes, "SELECT (pg_current_wal_insert_lsn() - '0/0')::float8"),
		run.queryValue(ctx, targetCell, &indexReadCount, "SELECT sum(idx_blks_read)::float8 FROM pg_statio_user_indexes"))
	return figures{
		"source_cpu_seconds": cpuSeconds[sourcePID], "target_cpu_seconds": cpuSeconds[targetPID],
		"target_wal_mb": walBytes / humanize.MByte, "target_index_pages_read": indexReadCount,
	}, err
}

// addCellUsage adds the increase of each figure of readCellUsage since start.
func (run *run) addCellUsage(ctx context.Context, start figures) error {
	end, err := run.readCellUsage(ctx)
	for name, value := range end {
		run.figures[name] = value - start[name]
	}
	return err
}
