package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local/workload"
)

// controlWarmUp precedes each control, so that it has no login or first plan.
const controlWarmUp = 10 * time.Second

// getLoad returns the clients of the first pair of cells. The arguments give their access and their DSNs.
func (config config) getLoad(dataset *workload.Dataset, moving workload.Clients, neighbours [2]workload.Clients) measure.Load {
	moving.Tenants, moving.LongWriterCount = dataset.MovingTenants[:1], config.longWriterCount
	moving.WritesPerSecond, moving.ReadsPerSecond = config.writeRate, config.readRate
	moving.WriterCount, moving.ReaderCount = config.connectionCount, config.connectionCount
	for index, factor := range []float64{config.sourceLoadFactor, 1} {
		clients := &neighbours[index]
		clients.Tenants, clients.LongWriterCount = dataset.Neighbours[index], min(1, config.longWriterCount)
		clients.WritesPerSecond, clients.ReadsPerSecond = factor*config.neighbourWriteRate, factor*config.neighbourReadRate
		clients.WriterCount, clients.ReaderCount = config.connectionCount, config.connectionCount
	}
	return measure.Load{Moving: moving, Neighbours: neighbours, ControlTenant: dataset.ControlTenant, WarmUp: min(controlWarmUp, config.controlDuration), Window: config.controlDuration}
}

func (config config) getTimelinePath(method string) string {
	if config.timelineDirectory == "" {
		return ""
	}
	return filepath.Join(config.timelineDirectory, method+".csv")
}

// measurements describe the first pair of cells. The log is closed, and the monitor has stopped.
type measurements struct {
	figures    measure.Figures
	experiment *measure.Experiment
	cells      *measure.Monitor
}

// runExperiment measures the controls, calls move, and stops the clients.
// It writes the timeline to timelinePath, unless that is empty.
func runExperiment(ctx context.Context, traffic *workload.Traffic, load measure.Load, timelinePath string, move func(*measure.Experiment) error) (*measurements, error) {
	cells := listDSNs("CELL_%d_DSN")
	if len(cells) < 2 {
		return nil, errors.New("CELL_1_DSN and CELL_2_DSN must be set")
	}
	monitor, err := measure.StartMonitor(ctx, traffic.Log, [2]measure.MonitoredCell{{DSN: cells[0]}, {DSN: cells[1]}})
	if err != nil {
		return nil, err
	}
	defer monitor.Stop()
	experiment, err := measure.Start(ctx, traffic, load)
	if err != nil {
		return nil, errors.Join(err, traffic.Stop())
	}
	progressContext, stopProgress := context.WithCancel(ctx)
	go experiment.LogProgress(progressContext, progressInterval)
	err = move(experiment)
	stopProgress()
	experiment.Moving.End = cmp.Or(experiment.Moving.End, traffic.Log.GetTime())
	monitor.Stop()
	if err := errors.Join(err, traffic.Stop()); err != nil {
		return nil, err
	}
	figures := measure.Figures{}
	monitor.AddFigures(figures, experiment)
	_, analysisErr := experiment.AnalyzeHistory(figures)
	timeline, err := measure.NewTimeline(experiment, monitor)
	if err := errors.Join(analysisErr, err); err != nil {
		return nil, err
	}
	timeline.ExplainStalls(figures)
	measured := &measurements{figures, experiment, monitor}
	if timelinePath == "" {
		return measured, nil
	}
	return measured, os.WriteFile(timelinePath, timeline.FormatCSV(), 0o600)
}
