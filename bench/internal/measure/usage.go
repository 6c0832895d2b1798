package measure

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	samplesPerSecond  = 4
	sampleInterval    = time.Second / samplesPerSecond
	samplesPerLogLine = 10 * samplesPerSecond
	sampleTimeout     = 5 * time.Second
	ticksPerSecond    = 100 // USER_HZ, the unit of /proc/stat.
)

const sampleSQL = `
	SELECT sum(client_count), sum(new_count), json_object_agg(activity, count), pg_read_file('/proc/stat', 0, 256)
	FROM (
		SELECT CASE WHEN backend_type <> 'client backend' THEN backend_type || ' ' WHEN application_name = 'cellshift' THEN 'cellshift ' ELSE '' END
				|| coalesce(CASE WHEN pid = pg_backend_pid() THEN 'idle' WHEN coalesce(state, 'active') = 'active' THEN wait_event_type || ':' || wait_event END, state, 'active') AS activity, count(*),
			count(*) FILTER (WHERE backend_type = 'client backend') AS client_count, count(*) FILTER (WHERE backend_start > now() - interval '1 s') AS new_count
		FROM pg_stat_activity
		WHERE backend_type = 'client backend' OR coalesce(wait_event_type, '') NOT IN ('Activity', 'Client') GROUP BY 1
	) activities`

// MonitoredCell describes a cell for StartMonitor.
type MonitoredCell struct {
	// DSN names a superuser, who can read the server's /proc/stat.
	DSN domain.DSN
	// ReadCPUSeconds returns the total CPU time of the cell's processes. If it is nil, that of the server's whole machine counts.
	ReadCPUSeconds func() (float64, error)
}

// usageSample has a cell's cumulative CPU times in seconds, and its present number of connections.
type usageSample struct {
	time                                                  time.Duration
	cpuSeconds, machineSeconds, idleSeconds, stealSeconds float64
	backendCounts                                         map[string]int // By wait event, or by state for a backend that has none or is idle.
	connectionCount                                       int
	// newBackendCount counts the processes that are younger than a second.
	newBackendCount int
}

// usage describes the time between two samples.
type usage struct{ cores, idlePercent, stealPercent float64 }

func getUsage(first, last usageSample) usage {
	machineSeconds := max(last.machineSeconds-first.machineSeconds, 1.0/ticksPerSecond)
	return usage{
		cores:        (last.cpuSeconds - first.cpuSeconds) / (last.time - first.time).Seconds(),
		idlePercent:  100 * (last.idleSeconds - first.idleSeconds) / machineSeconds,
		stealPercent: 100 * (last.stealSeconds - first.stealSeconds) / machineSeconds,
	}
}

// Monitor samples each cell's CPU time, steal time and connections every sampleInterval, on one connection for each cell.
type Monitor struct {
	samples [2][]usageSample // By cell.
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// StartMonitor returns after the first sample, so call it before clients can use up the connections. A later sample that fails is skipped.
func StartMonitor(ctx context.Context, log *history.Log, cells [2]MonitoredCell) (*Monitor, error) {
	monitor := &Monitor{}
	ctx, monitor.cancel = context.WithCancel(ctx)
	for index, cell := range cells {
		sampler := &sampler{MonitoredCell: cell, log: log}
		if err := sampler.appendSample(ctx, &monitor.samples[index]); err != nil {
			sampler.closeConnection()
			monitor.Stop()
			return nil, fmt.Errorf("sample the usage of the %s: %w", cellNames[index], err)
		}
		monitor.running.Go(func() {
			defer sampler.closeConnection()
			for pg.Sleep(ctx, sampleInterval-log.GetTime()%sampleInterval) == nil {
				if err := sampler.appendSample(ctx, &monitor.samples[index]); err != nil && ctx.Err() == nil {
					slog.Warn("skipping a sample of a cell's usage", "cell", cellNames[index], "error", err)
				} else if samples := monitor.samples[index]; len(samples)%samplesPerLogLine == 0 {
					logUsage(cellNames[index], samples[len(samples)-samplesPerLogLine:])
				}
			}
		})
	}
	return monitor, nil
}

// Stop is idempotent. The other methods need a stopped monitor.
func (monitor *Monitor) Stop() {
	monitor.cancel()
	monitor.running.Wait()
}

// AddFigures adds each cell's usage during the moves and during its control.
func (monitor *Monitor) AddFigures(figures Figures, experiment *Experiment) {
	for cell := range monitor.samples {
		samples := monitor.listSamplesBySecond(cell)
		addUsage(figures, cellNames[cell]+"_", samples, experiment.Moving)
		addUsage(figures, cellNames[cell]+"_control_", samples, experiment.Controls[cell].Period)
	}
}

func (monitor *Monitor) listSamplesBySecond(cell int) (samples []usageSample) {
	for second := range slices.Chunk(monitor.samples[cell], samplesPerSecond) {
		samples = append(samples, second[0])
	}
	return samples
}

// addUsage adds the means and the worst values of the intervals between samples that end in period.
func addUsage(figures Figures, prefix string, samples []usageSample, period Period) {
	firstIndex := -1
	for index := 1; index < len(samples); index++ {
		if !period.Contains(samples[index].time) {
			continue
		}
		if firstIndex < 0 {
			firstIndex = index - 1
		}
		mean, latest := getUsage(samples[firstIndex], samples[index]), getUsage(samples[index-1], samples[index])
		figures[prefix+"cpu_cores"], figures[prefix+"machine_idle_percent"], figures[prefix+"steal_percent"] = mean.cores, mean.idlePercent, mean.stealPercent
		for name, value := range map[string]float64{"cpu_cores_max": latest.cores, "steal_percent_max": latest.stealPercent, "connections_max": float64(samples[index].connectionCount)} {
			figures[prefix+name] = max(figures[prefix+name], value)
		}
	}
}

// logUsage logs the usage between the first and the last of samples.
func logUsage(cellName string, samples []usageSample) {
	usage := getUsage(samples[0], samples[len(samples)-1])
	slog.Info("usage", "cell", cellName, "cores", FormatFigure(usage.cores), "machine_idle_percent", int(usage.idlePercent), "backends", describeActivities(samples))
}

// describeActivities returns the mean number of backends in the most frequent activities, other than idle ones.
func describeActivities(samples []usageSample) string {
	return FormatLargest(getMeanActivities(samples), 6)
}

func getMeanActivities(samples []usageSample) map[string]float64 {
	means := map[string]float64{}
	for _, sample := range samples {
		for activity, count := range sample.backendCounts {
			if activity != "idle" && activity != "cellshift idle" {
				means[activity] += float64(count) / float64(len(samples))
			}
		}
	}
	return means
}

// GetActivities returns the mean number of a cell's backends in each activity during period, other than idle ones.
// The activities of Cellshift's own sessions begin with "cellshift ".
func (monitor *Monitor) GetActivities(cell history.CellIndex, period Period) map[string]float64 {
	return getMeanActivities(slices.DeleteFunc(slices.Clone(monitor.samples[cell]), func(sample usageSample) bool { return !period.Contains(sample.time) }))
}

// WriteCSV writes a row for each cell and second. Second 0 is origin.
func (monitor *Monitor) WriteCSV(output io.Writer, origin time.Duration) error {
	var content strings.Builder
	content.WriteString("cell,second,cpu_cores,machine_idle_percent,steal_percent,connections\n")
	for cell := range monitor.samples {
		samples := monitor.listSamplesBySecond(cell)
		for index := 1; index < len(samples); index++ {
			usage := getUsage(samples[index-1], samples[index])
			fmt.Fprintf(&content, "%s,%.1f,%.2f,%.1f,%.1f,%d\n", cellNames[cell], (samples[index].time - origin).Seconds(),
				usage.cores, usage.idlePercent, usage.stealPercent, samples[index].connectionCount)
		}
	}
	_, err := io.WriteString(output, content.String())
	return err
}

type sampler struct {
	MonitoredCell
	log  *history.Log
	conn *pgx.Conn
}

func (sampler *sampler) appendSample(ctx context.Context, samples *[]usageSample) (err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	if sampler.conn == nil || sampler.conn.IsClosed() {
		if sampler.conn, err = pgx.Connect(ctx, string(sampler.DSN)); err != nil {
			return err
		}
	}
	var sample usageSample
	var stat string
	err = sampler.conn.QueryRow(ctx, sampleSQL).Scan(&sample.connectionCount, &sample.newBackendCount, &sample.backendCounts, &stat)
	if err := errors.Join(err, sample.parseStat(stat)); err != nil {
		return err
	}
	if sampler.ReadCPUSeconds != nil {
		if sample.cpuSeconds, err = sampler.ReadCPUSeconds(); err != nil {
			return err
		}
	}
	sample.time = sampler.log.GetTime()
	*samples = append(*samples, sample)
	return nil
}

func (sampler *sampler) closeConnection() {
	if sampler.conn != nil {
		pg.Close(sampler.conn)
	}
}

// parseStat reads the first line of /proc/stat.
func (sample *usageSample) parseStat(stat string) error {
	var user, nice, system, idle, ioWait, irq, softIRQ, steal float64
	if _, err := fmt.Sscanf(stat, "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &steal); err != nil {
		return fmt.Errorf("parse /proc/stat: %w", err)
	}
	sample.cpuSeconds = (user + nice + system + irq + softIRQ) / ticksPerSecond
	sample.idleSeconds, sample.stealSeconds = (idle+ioWait)/ticksPerSecond, steal/ticksPerSecond
	sample.machineSeconds = sample.cpuSeconds + sample.idleSeconds + sample.stealSeconds
	return nil
}
