package main

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// A burst is the backlog of a pause of the tenant's clients, as at a cutover.
	burstPause, burstInterval = 200 * time.Millisecond, 3 * time.Second
	// poolWindowCount is the length of these scenarios in units of -window.
	poolWindowCount = 3

	applicationProcessesSQL = "SELECT coalesce(array_agg(pid), '{}') FROM pg_stat_activity WHERE usename = '" + postgres.AppRole + "'"
	loginCountSQL           = "SELECT sessions::float8 FROM pg_stat_database WHERE datname = current_database()"
)

func configurePools(config *config) {
	config.Moving = population{TenantCount: 1, Size: 100 * humanize.MByte, WritesPerSecond: 500, ReadsPerSecond: 2000}
	config.Source.Size, config.Source.WritesPerSecond = 200*humanize.MByte, 1000
	config.Target.Size, config.Target.WritesPerSecond = 50*humanize.MByte, 200
}

func configureBursts(config *config) {
	configurePools(config)
	// A pause would wait for their transactions.
	config.LongWriterCount = 0
}

func measurePools(ctx context.Context, run *run) error {
	return run.measureBackends(ctx, func() { sleep(ctx, poolWindowCount*run.config.Window) })
}

func measureBursts(ctx context.Context, run *run) error {
	return run.measureBackends(ctx, func() {
		for range poolWindowCount * run.config.Window / burstInterval {
			resume := run.experiment.Clients.Pause()
			sleep(ctx, burstPause)
			resume()
			sleep(ctx, burstInterval-burstPause)
		}
	})
}

// measureBackends adds the source's logins during action, and the number and the memory of the backends and routers after it.
func (run *run) measureBackends(ctx context.Context, action func()) error {
	var initialLoginCount, loginCount float64
	err := run.queryValue(ctx, sourceCell, &initialLoginCount, loginCountSQL)
	action()
	err = errors.Join(err, run.queryValue(ctx, sourceCell, &loginCount, loginCountSQL))
	run.figures["source_logins"] = loginCount - initialLoginCount
	for cell, name := range []string{sourceCell: "source", targetCell: "target"} {
		var processIDs []pg.ProcessID
		err = errors.Join(err, run.queryValue(ctx, history.CellIndex(cell), &processIDs, applicationProcessesSQL))
		run.figures[name+"_backends"] = float64(len(processIDs))
		for _, id := range processIDs {
			run.figures[name+"_backend_memory_mb"] += readPrivateMegabytes(int(id))
		}
	}
	for _, pid := range run.listPIDs(local.RoleRouter) {
		run.figures["router_memory_mb"] += readPrivateMegabytes(pid) / float64(run.config.RouterCount)
	}
	return err
}

// readPrivateMegabytes includes the page tables. It returns 0 for a process that has ended.
func readPrivateMegabytes(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // A failure leaves zeros.
	return float64(status.RssAnon+status.VmPTE) / humanize.MByte
}
