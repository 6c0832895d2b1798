package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	sourceCell = measure.SourceCell
	targetCell = measure.TargetCell
)

// run is one measurement of one method on its own cluster.
type run struct {
	config          config
	outputDirectory string
	cluster         *local.Cluster
	dataset         *workload.Dataset
	traffic         *workload.Traffic
	experiment      *measure.Experiment
	method          method
	figures         measure.Figures
	// recoveries has the period that followed each disturbance.
	recoveries map[string]measure.Period
}

// runOnce also returns the figures of a run that fails under load.
func runOnce(ctx context.Context, config config, methodName, outputDirectory string) (_ measure.Figures, err error) {
	ctx, cancel := context.WithTimeout(ctx, config.Timeout)
	defer cancel()
	ctx, spaceWatcher := watchSpace(ctx, config.Directory, config.SourceDirectory, config.TargetDirectory, config.HistoryDirectory)
	run := &run{config: config, outputDirectory: outputDirectory, figures: measure.Figures{}}
	defer func() { err = errors.Join(err, spaceWatcher.stop(run.figures)) }()
	run.method, err = newMethod(methodName, run)
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(outputDirectory, 0o755); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(config.Directory, "cellshift-bench-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	if err := run.createCluster(ctx, directory); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, run.saveLogs(), run.cluster.Delete(ctx)) }()
	for cell, parent := range []string{sourceCell: config.SourceDirectory, targetCell: config.TargetDirectory} {
		if parent == "" {
			continue
		}
		tablespace := filepath.Join(parent, filepath.Base(directory)+"-cell-"+strconv.Itoa(cell+1))
		defer func() {
			err = errors.Join(err, run.cluster.Crash(context.WithoutCancel(ctx)), os.RemoveAll(tablespace))
		}()
		if err := run.createTablespace(ctx, history.CellIndex(cell), tablespace); err != nil {
			return nil, err
		}
	}
	if err := run.timeStep(ctx, "seed", run.seedCells); err != nil {
		return nil, err
	}
	defer run.method.close()
	if err := run.timeStep(ctx, "install", run.method.install); err != nil {
		return nil, err
	}
	historyDirectory, err := os.MkdirTemp(cmp.Or(config.HistoryDirectory, directory), "cellshift-history-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(historyDirectory)) }()
	run.traffic, err = workload.NewTraffic(run.dataset, historyDirectory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, run.traffic.Stop()) }()
	return run.figures, run.measureScenario(ctx)
}

func (run *run) createCluster(ctx context.Context, directory string) (err error) {
	options := local.GetDefaultOptions(directory)
	options.Executable, err = filepath.Abs(run.config.Binary)
	if err != nil {
		return err
	}
	options.BinDirectories, options.Settings = []string{run.config.BinDirectory}, maps.Clone(run.config.Settings)
	options.Settings["min_wal_size"] = options.Settings["max_wal_size"] // Keeps the recycled segments.
	options.Routers, options.Standbys, options.Synchronous = run.config.RouterCount, run.config.StandbyCount, run.config.Synchronous
	if options.Routers > runtime.NumCPU() {
		// Each router stands for an application server. On shared cores, the idle threads of all would search for work.
		options.Environment = map[local.Role][]string{local.RoleRouter: {"GOMAXPROCS=1"}}
	}
	if err := run.method.configure(&options); err != nil {
		return err
	}
	if run.cluster, err = local.Create(ctx, options); err != nil {
		return err
	}
	// Like the clients, controllers would have machines of their own. Without the CPU, they lose their quorum.
	for _, pid := range run.listPIDs(local.RoleController) {
		raisePriority(pid)
	}
	return nil
}

// measureScenario runs the scenario under load, and then checks and analyzes the history, also if the scenario has failed.
func (run *run) measureScenario(ctx context.Context) error {
	monitor, err := measure.StartMonitor(ctx, run.traffic.Log, [2]measure.MonitoredCell{run.getMonitoredCell(sourceCell), run.getMonitoredCell(targetCell)})
	if err != nil {
		return err
	}
	defer monitor.Stop()
	run.experiment, err = measure.Start(ctx, run.traffic, run.getLoad())
	if err != nil {
		return err
	}
	scenarioErr := run.runScenario(ctx)
	run.experiment.Moving.End = run.traffic.Log.GetTime()
	run.figures["scenario_seconds"] = run.experiment.Moving.GetDuration().Seconds()
	monitor.Stop()
	monitor.AddFigures(run.figures, run.experiment)
	if len(run.config.Disturbances) > 0 {
		// A restart resets the CPU time of a process.
		maps.DeleteFunc(run.figures, func(name string, _ float64) bool {
			return strings.Contains(name, "_cpu_") && !strings.Contains(name, "_control_")
		})
	}
	if err := errors.Join(run.traffic.Stop(), run.method.addFigures(ctx), run.saveUsage(monitor), run.analyzeHistory(), run.addSlowRequests(), run.saveTimeline(), scenarioErr); err != nil {
		return err
	}
	return run.timeStep(ctx, "check", run.checkHistory)
}

func (run *run) runScenario(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go run.experiment.LogProgress(ctx, progressInterval)
	cellUsage, err := run.readCellUsage(ctx)
	if err != nil {
		return err
	}
	slog.Info("running the scenario")
	if err = scenarios[run.config.Scenario].measure(ctx, run); err == nil {
		run.experiment.Finish(ctx, run.config.Interval)
	}
	return errors.Join(err, run.addCellUsage(context.WithoutCancel(ctx), cellUsage))
}

// getLoad gives each group of clients at least one writer and one reader on every router.
func (run *run) getLoad() measure.Load {
	addRates := func(clients workload.Clients, tenants []history.TenantID, population population, longWriterCount int) workload.Clients {
		clients.Tenants, clients.WritesPerSecond, clients.ReadsPerSecond = tenants, population.WritesPerSecond, population.ReadsPerSecond
		clients.WriterCount = max(len(clients.DSNs), min(16+int(population.WritesPerSecond/200), 128))
		clients.ReaderCount = max(len(clients.DSNs), min(16+int(population.ReadsPerSecond/500), 128))
		if population.WritesPerSecond > 0 {
			clients.LongWriterCount = longWriterCount
		}
		return clients
	}
	config := run.config
	load := measure.Load{ControlTenant: run.dataset.ControlTenant, WarmUp: config.WarmUp, Window: config.Window}
	load.Moving = addRates(run.method.getClients(), run.dataset.MovingTenants, config.Moving, config.LongWriterCount)
	for cell, population := range []population{sourceCell: config.Source, targetCell: config.Target} {
		load.Neighbours[cell] = addRates(run.method.getResidentClients(history.CellIndex(cell)), run.dataset.Neighbours[cell], population, min(config.LongWriterCount, 1))
	}
	return load
}

// analyzeHistory adds the clients' figures, and plots the cutover with the median write stall.
func (run *run) analyzeHistory() error {
	stalls, err := run.experiment.AnalyzeHistory(run.figures)
	if err != nil || len(stalls.Writes) == 0 {
		return err
	}
	slog.Info("write stall of each cutover", "durations", stalls.Writes)
	return run.plotCutover(run.experiment.Periods[slices.Index(stalls.Writes, harness.GetPercentile(stalls.Writes, 50))])
}

func (run *run) checkHistory(ctx context.Context) error {
	report, err := run.traffic.Check(ctx, run.getUnguardedDSNs())
	if err != nil {
		return err
	}
	run.figures["checked_operations"], run.figures["checked_rows"] = float64(report.OperationCount), float64(report.RowCount)
	return report.GetError()
}

// timeStep adds the figure NAME_seconds.
func (run *run) timeStep(ctx context.Context, name string, step func(context.Context) error) error {
	start := time.Now()
	if err := step(ctx); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	run.figures[name+"_seconds"] = time.Since(start).Seconds()
	slog.Info("finished step", "name", name, "duration", time.Since(start).Round(time.Millisecond))
	return nil
}

func (run *run) saveLogs() error {
	paths, err := filepath.Glob(filepath.Join(run.cluster.Directory, "pgbouncer-*.log"))
	for _, status := range run.cluster.ListProcesses() {
		paths = append(paths, status.LogFile)
	}
	for _, path := range paths {
		content, readError := os.ReadFile(path)
		err = errors.Join(err, readError, os.WriteFile(filepath.Join(run.outputDirectory, filepath.Base(path)), content, 0o600))
	}
	return err
}

func (run *run) getUnguardedDSNs() []domain.DSN {
	return []domain.DSN{run.cluster.GetUnguardedDSN(1), run.cluster.GetUnguardedDSN(2)}
}

func (run *run) getAdminDSN(index history.CellIndex) domain.DSN {
	return run.cluster.GetAdminDSN(int(index) + 1)
}

// sleep ends early with ctx, whose error the next step reports.
func sleep(ctx context.Context, duration time.Duration) { _ = pg.Sleep(ctx, duration) }
