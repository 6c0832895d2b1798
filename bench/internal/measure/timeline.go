package measure

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/cellshift/cellshift/internal/local/history"
)

// eventMargin is the time before a write from which its explanation lists the steps of moves.
const eventMargin = 3 * time.Second

// Timeline relates the tenant's latencies to the steps of its moves and to the cells' usage.
type Timeline struct {
	samples [2][]usageSample // By cell.
	events  []event          // In order of time.
	// intervals has an element for each sampleInterval of the history's clock.
	intervals []interval
	periods   []explainedPeriod
}

// interval describes the requests that were due in one sampleInterval.
type interval struct {
	longestWrite, longestRead time.Duration
	writeSum                  time.Duration
	writeCount, errorCount    int
}

// explainedPeriod is a cutover, the time between two, or a part of a control.
type explainedPeriod struct {
	Period
	kind         string
	group        history.GroupIndex
	longestWrite history.Operation
}

// NewTimeline reads the closed log. The monitor must have stopped.
func NewTimeline(experiment *Experiment, monitor *Monitor) (*Timeline, error) {
	timeline := &Timeline{samples: monitor.samples, periods: listExplainedPeriods(experiment)}
	timeline.events = slices.SortedStableFunc(slices.Values(experiment.events), func(a, b event) int { return cmp.Compare(a.time, b.time) })
	return timeline, experiment.Log.ForEach(func(operation history.Operation) {
		if operation.Group == experiment.Clients.Index || operation.Group == experiment.Controls[TargetCell].clients.Index {
			timeline.addOperation(operation)
		}
	})
}

func listExplainedPeriods(experiment *Experiment) (periods []explainedPeriod) {
	for cell, control := range experiment.Controls {
		for _, period := range splitControl(control.Period, experiment.Periods) {
			periods = append(periods, explainedPeriod{Period: period, kind: cellNames[cell] + "_control", group: control.clients.Index})
		}
	}
	for index, period := range experiment.Periods {
		if index > 0 {
			periods = append(periods, explainedPeriod{Period: Period{experiment.Periods[index-1].End, period.Start}, kind: "between_cutovers", group: experiment.Clients.Index})
		}
		periods = append(periods, explainedPeriod{Period: period, kind: "cutover", group: experiment.Clients.Index})
	}
	return periods
}

func (timeline *Timeline) addOperation(operation history.Operation) {
	index, latency := int(operation.Intended/sampleInterval), operation.GetLatency()
	timeline.intervals = append(timeline.intervals, make([]interval, max(0, index+1-len(timeline.intervals)))...)
	current := &timeline.intervals[index]
	if operation.Outcome != history.OutcomeAcknowledged {
		current.errorCount++
	}
	if operation.IsPlainRead() {
		current.longestRead = max(current.longestRead, latency)
	}
	if !operation.IsShortWrite() {
		return
	}
	current.longestWrite, current.writeSum, current.writeCount = max(current.longestWrite, latency), current.writeSum+latency, current.writeCount+1
	for index := range timeline.periods {
		period := &timeline.periods[index]
		if period.group == operation.Group && period.Start <= operation.End && operation.Intended < period.End && latency > period.longestWrite.GetLatency() {
			period.longestWrite = operation
		}
	}
}

// ExplainStalls logs the longest write of each period: when it was due, the steps of moves around it, and the cells' usage
// while it waited. It adds the stalls between the cutovers, which would show work that has only left a cutover's period.
func (timeline *Timeline) ExplainStalls(figures Figures) {
	var betweenCutovers []time.Duration
	for _, period := range timeline.periods {
		write := period.longestWrite
		if period.kind == "between_cutovers" {
			betweenCutovers = append(betweenCutovers, write.GetLatency())
		}
		attributes := []any{
			"period", period.kind, "period_seconds", FormatFigure(period.GetDuration().Seconds()), "latency_ms", write.GetLatency().Milliseconds(),
			"due_at", FormatFigure(write.Intended.Seconds()), "after_period_start", FormatFigure((write.Intended - period.Start).Seconds()),
			"client_queue_ms", (write.Start - write.Intended).Milliseconds(), "table", write.Table, "row", write.Key.Number,
			"events", timeline.describeEvents(Period{write.Intended - eventMargin, write.End}, write.Intended),
		}
		for cell := range timeline.samples {
			usage := timeline.formatUsage(cell, Period{write.Intended, write.End})
			attributes = append(attributes, cellNames[cell], fmt.Sprintf("%s cores, %s%% steal, %s connections, %s new: %s", usage[0], usage[1], usage[2], usage[3], usage[4]))
		}
		slog.Info("longest write", attributes...)
	}
	figures.AddDistribution("between_cutovers_write_stall", betweenCutovers)
}

// describeEvents lists the events of period, with their milliseconds after origin.
func (timeline *Timeline) describeEvents(period Period, origin time.Duration) string {
	var descriptions []string
	for _, event := range timeline.events {
		if period.Contains(event.time) {
			descriptions = append(descriptions, fmt.Sprintf("%+d %s", (event.time-origin).Milliseconds(), event.name))
		}
	}
	return strings.Join(descriptions, "; ")
}

// usageColumns names the results of formatUsage.
var usageColumns = [...]string{"cpu_cores", "steal_percent", "connections", "new_backends", "activities"}

// formatUsage describes the cell between the samples that enclose period.
func (timeline *Timeline) formatUsage(cell int, period Period) (columns [len(usageColumns)]string) {
	samples := timeline.samples[cell]
	first := max(0, sort.Search(len(samples), func(index int) bool { return samples[index].time > period.Start })-1)
	last := min(len(samples)-1, sort.Search(len(samples), func(index int) bool { return samples[index].time > period.End }))
	if first >= last {
		return columns
	}
	usage, latest := getUsage(samples[first], samples[last]), samples[last]
	return [...]string{
		FormatFigure(usage.cores), strconv.Itoa(int(usage.stealPercent)), strconv.Itoa(latest.connectionCount), strconv.Itoa(latest.newBackendCount),
		describeActivities(samples[first+1 : last+1]),
	}
}

// FormatCSV returns a row for each sampleInterval.
func (timeline *Timeline) FormatCSV() []byte {
	rows := [][]string{{"second", "longest_write_ms", "mean_write_ms", "longest_read_ms", "errors", "events"}}
	for _, cell := range cellNames {
		for _, column := range usageColumns {
			rows[0] = append(rows[0], cell+"_"+column)
		}
	}
	for index, current := range timeline.intervals {
		start := time.Duration(index) * sampleInterval
		row := []string{
			FormatFigure(start.Seconds()), FormatFigure(ToMilliseconds(current.longestWrite)), FormatFigure(ToMilliseconds(current.writeSum) / float64(max(1, current.writeCount))),
			FormatFigure(ToMilliseconds(current.longestRead)), strconv.Itoa(current.errorCount), timeline.describeEvents(Period{start, start + sampleInterval}, start),
		}
		for cell := range timeline.samples {
			usage := timeline.formatUsage(cell, Period{start + sampleInterval/2, start + sampleInterval/2})
			row = append(row, usage[:]...)
		}
		rows = append(rows, row)
	}
	var content bytes.Buffer
	_ = csv.NewWriter(&content).WriteAll(rows) // A buffer does not fail.
	return content.Bytes()
}
