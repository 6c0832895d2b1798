package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	sourceCell history.CellIndex = 0
	targetCell history.CellIndex = 1
)

// The groups of clients, in the order in which startTraffic starts them.
const (
	movingGroup history.GroupIndex = iota
	sourceGroup
	targetGroup
)

// run is one measurement of one method on its own cluster.
type run struct {
	config          config
	outputDirectory string
	cluster         *local.Cluster
	dataset         *workload.Dataset
	traffic         *workload.Traffic
	groups          []*workload.Group
	method          method
	figures         figures

	idle     period   // Load without a move.
	moving   period   // From the start of the first move until Interval after the last.
	cutovers []period // Set by the scenario cutovers.
}

// period is a time range on the history's clock.
type period struct{ start, end time.Duration }

func (period period) contains(offset time.Duration) bool {
	return offset >= period.start && offset < period.end
}

func runOnce(ctx context.Context, config config, methodName, outputDirectory string) (_ figures, err error) {
	ctx, cancel := context.WithTimeout(ctx, config.Timeout)
	defer cancel()
	run := &run{config: config, outputDirectory: outputDirectory, figures: figures{}}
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
	if config.TargetDirectory != "" {
		tablespace := filepath.Join(config.TargetDirectory, filepath.Base(directory)+"-target")
		defer func() {
			err = errors.Join(err, run.cluster.Crash(context.WithoutCancel(ctx)), os.RemoveAll(tablespace))
		}()
		if err := run.createTargetTablespace(ctx, tablespace); err != nil {
			return nil, err
		}
	}
	if err := run.timeStep(ctx, "seed", run.seedCells); err != nil {
		return nil, err
	}
	if err := run.preallocateWAL(ctx); err != nil {
		return nil, err
	}
	defer run.method.close()
	if err := run.timeStep(ctx, "install", run.method.install); err != nil {
		return nil, err
	}
	run.traffic, err = workload.NewTraffic(run.dataset, directory)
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
	if err := run.method.configure(&options); err != nil {
		return err
	}
	run.cluster, err = local.Create(ctx, options)
	return err
}

func (run *run) createTargetTablespace(ctx context.Context, directory string) error {
	owner, err := getServerCredential(run.cluster)
	if err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(directory, 0o700), os.Chown(directory, int(owner.Uid), int(owner.Gid))); err != nil {
		return err
	}
	return run.executeSQL(ctx, targetCell, "CREATE TABLESPACE target OWNER app LOCATION "+pg.QuoteLiteral(directory),
		"ALTER ROLE app SET default_tablespace = target")
}

func (run *run) seedCells(ctx context.Context) error {
	config := run.config
	run.dataset = workload.NewDataset(workload.Options{
		TableCount: config.TableCount, NativeReplication: config.NativeSchema,
		MovingTenantCount: config.Moving.TenantCount, MovingRowCount: config.Moving.Size.getRowCount() / int64(config.Moving.TenantCount),
		Neighbours: []workload.Neighbours{
			{TenantCount: config.Source.TenantCount, RowCount: config.Source.Size.getRowCount()},
			{TenantCount: config.Target.TenantCount, RowCount: config.Target.Size.getRowCount()},
		},
	})
	if err := run.dataset.Seed(ctx, run.getAppDSNs()); err != nil {
		return err
	}
	for index, name := range []string{"source_mb", "target_mb"} {
		var size float64
		if err := run.queryValue(ctx, history.CellIndex(index), &size, "SELECT pg_database_size(current_database())"); err != nil {
			return err
		}
		run.figures[name] = size / humanize.MByte
	}
	return nil
}

// preallocateWAL gives the cells recycled WAL segments, as a server in production has.
// A new server fills each new segment with zeros while every commit waits for it.
func (run *run) preallocateWAL(ctx context.Context) error {
	const walBytesPerWrite, loadSeconds = 1000, 200
	byteCount := 2*float64(run.config.Moving.Size) + walBytesPerWrite*loadSeconds*(run.config.Moving.WritesPerSecond+run.config.Source.WritesPerSecond)
	sql := fmt.Sprintf(`DO $$ BEGIN
		WHILE (SELECT sum(size) FROM pg_ls_waldir()) < least(pg_size_bytes(current_setting('min_wal_size')), %.0f) LOOP
			PERFORM pg_logical_emit_message(false, 'padding', ''), pg_switch_wal();
		END LOOP;
	END $$`, byteCount)
	return errors.Join(run.executeSQL(ctx, sourceCell, sql, "CHECKPOINT"), run.executeSQL(ctx, targetCell, sql, "CHECKPOINT"))
}

// measureScenario runs the scenario under load, and then checks and analyzes the history.
func (run *run) measureScenario(ctx context.Context) error {
	if err := run.startTraffic(ctx); err != nil {
		return err
	}
	slog.Info("measuring the load without a move")
	sleep(ctx, run.config.WarmUp)
	run.idle.start = run.traffic.Log.GetTime()
	sleep(ctx, run.config.Window)
	run.idle.end = run.traffic.Log.GetTime()

	cellUsage, err := run.readCellUsage(ctx)
	if err != nil {
		return err
	}
	slog.Info("running the scenario")
	cpuTimes, err := readCPUTimes()
	if err != nil {
		return err
	}
	if err := scenarios[run.config.Scenario].measure(ctx, run); err != nil {
		return err
	}
	sleep(ctx, run.config.Interval)
	run.moving = period{run.idle.end, run.traffic.Log.GetTime()}
	if err := errors.Join(run.addCPUFigures(cpuTimes), run.addCellUsage(ctx, cellUsage), run.traffic.Stop(), run.method.addFigures(ctx)); err != nil {
		return err
	}
	if err := run.timeStep(ctx, "check", run.checkHistory); err != nil {
		return err
	}
	return errors.Join(run.analyzeHistory(), run.saveTimeline())
}

// startTraffic connects the neighbours directly, so that their latency shows the cells'
// state and is comparable between methods.
func (run *run) startTraffic(ctx context.Context) error {
	moving := run.method.getClients()
	moving.Tenants = run.dataset.MovingTenants
	for index, clients := range []workload.Clients{
		movingGroup: moving,
		sourceGroup: {Tenants: run.dataset.Neighbours[sourceCell], Access: workload.AccessUnguarded, DSNs: run.getAppDSNs()},
		targetGroup: {Tenants: run.dataset.Neighbours[targetCell], Access: workload.AccessUnguarded, DSNs: run.getAppDSNs()},
	} {
		load := run.config.getPopulations()[index]
		clients.WritesPerSecond, clients.ReadsPerSecond = load.WritesPerSecond, load.ReadsPerSecond
		clients.WriterCount = max(len(clients.DSNs), min(16+int(load.WritesPerSecond/200), 128))
		clients.ReaderCount = max(len(clients.DSNs), min(16+int(load.ReadsPerSecond/500), 128))
		if load.WritesPerSecond > 0 {
			clients.LongWriterCount = run.config.LongWriterCount
		}
		if history.GroupIndex(index) != movingGroup {
			clients.LongWriterCount = min(clients.LongWriterCount, 1)
		}
		group, err := run.traffic.Start(ctx, clients)
		if err != nil {
			return err
		}
		run.groups = append(run.groups, group)
	}
	return nil
}

func (run *run) checkHistory(ctx context.Context) error {
	report, err := run.traffic.Check(ctx, run.getAppDSNs())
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

func (run *run) getAppDSNs() []domain.DSN {
	return []domain.DSN{run.cluster.GetAppDSN(1), run.cluster.GetAppDSN(2)}
}

func (run *run) getAdminDSN(index history.CellIndex) domain.DSN {
	return run.cluster.GetAdminDSN(int(index) + 1)
}

// sleep ends early with ctx, whose error the next step reports.
func sleep(ctx context.Context, duration time.Duration) { _ = pg.Sleep(ctx, duration) }
