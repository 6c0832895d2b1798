package measure

import (
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cellshift/cellshift/internal/local/history"
)

// AnalyzeHistory reads the closed log, adds the clients' figures, logs their errors, and returns the stalls of the cutovers.
// For percentiles, an operation belongs to the period of its intended start.
func (experiment *Experiment) AnalyzeHistory(figures Figures) (Stalls, error) {
	groups, prefixes := experiment.ListGroups()
	before, during := map[history.GroupIndex]*history.Statistics{}, map[history.GroupIndex]*history.Statistics{}
	for _, group := range groups {
		before[group.Index], during[group.Index] = history.NewStatistics(), history.NewStatistics()
	}
	cutovers, failures := NewStalls(experiment.Periods), failedRequests{}
	var controls [2]Stalls
	for cell, control := range experiment.Controls {
		controls[cell] = NewStalls(splitControl(control.Period, experiment.Periods))
	}
	err := experiment.Log.ForEach(func(operation history.Operation) {
		failures.addOperation(operation)
		for cell, control := range experiment.Controls {
			if operation.Group == control.clients.Index {
				controls[cell].AddOperation(operation)
			}
		}
		if operation.Group == experiment.Clients.Index {
			cutovers.AddOperation(operation)
		}
		switch {
		case before[operation.Group] == nil:
		case experiment.Controls[SourceCell].Contains(operation.Intended):
			before[operation.Group].Add(operation)
		case experiment.Moving.Contains(operation.Intended):
			during[operation.Group].Add(operation)
		}
	})
	for index, group := range groups {
		experiment.addLatencies(figures, prefixes[index], before[group.Index].GetSummary(), during[group.Index].GetSummary())
		failures.addFigures(figures, prefixes[index], group.Index, experiment.Log)
	}
	failures.addFigures(figures, "target_control_", experiment.Controls[TargetCell].clients.Index, experiment.Log)
	for prefix, stalls := range map[string]Stalls{"cutover": cutovers, "source_control": controls[SourceCell], "target_control": controls[TargetCell]} {
		figures.AddDistribution(prefix+"_write_stall", stalls.Writes)
		figures.AddDistribution(prefix+"_read_stall", stalls.Reads)
	}
	experiment.addScheduleFigures(figures)
	figures.addFlag("overloaded", experiment.Controls[SourceCell].isOverloaded(controls[SourceCell]) || experiment.Controls[TargetCell].isOverloaded(controls[TargetCell]))
	return cutovers, errors.Join(err, experiment.addPhaseFigures(figures))
}

func (experiment *Experiment) addScheduleFigures(figures Figures) {
	figures.AddDistribution("cutover_command", experiment.commandDurations)
	figures.AddDistribution("cutover_backlog", experiment.backlogDurations)
	figures["uncleared_backlogs"] = float64(experiment.unclearedCount)
	for cell, control := range experiment.Controls {
		figures[cellNames[cell]+"_control_write_delay_ms"] = ToMilliseconds(control.schedule.maxWriteDelay)
		figures[cellNames[cell]+"_control_read_delay_ms"] = ToMilliseconds(control.schedule.maxReadDelay)
	}
}

// isOverloaded also considers the control's stalls, because many clients keep the schedule while some queue for a hot row.
func (control Control) isOverloaded(stalls Stalls) bool {
	return control.schedule.isOverloaded || slices.ContainsFunc(slices.Concat(stalls.Writes, stalls.Reads), func(stall time.Duration) bool { return stall > overloadLatency })
}

func (experiment *Experiment) addLatencies(figures Figures, prefix string, idle, moving history.Summary) {
	for kind, latencies := range map[string][2]history.Latency{"write": {idle.Writes, moving.Writes}, "read": {idle.Reads, moving.Reads}} {
		name, before, during := prefix+kind, latencies[0], latencies[1]
		if during.Count == 0 {
			continue
		}
		figures[name+"s_per_second"] = float64(during.Count) / experiment.Moving.GetDuration().Seconds()
		figures[name+"_p99_ms"], figures[name+"_p99_idle_ms"] = ToMilliseconds(during.P99), ToMilliseconds(before.P99)
		if prefix == "" {
			figures[name+"_stall_ms"], figures[name+"_stall_idle_ms"] = ToMilliseconds(during.Max), ToMilliseconds(before.Max)
		} else if before.P99 > 0 {
			figures[name+"_p99_ratio"] = during.P99.Seconds() / before.P99.Seconds()
		}
	}
}

// failedRequests has, for each group and error code, the start times of the requests that failed. A request's operations share that time.
type failedRequests map[history.GroupIndex]map[string][]time.Duration

func (failures failedRequests) addOperation(operation history.Operation) {
	if operation.Outcome == history.OutcomeAcknowledged {
		return
	}
	if failures[operation.Group] == nil {
		failures[operation.Group] = map[string][]time.Duration{}
	}
	byCode, code := failures[operation.Group], operation.Error.String()
	byCode[code] = append(byCode[code], operation.Start)
}

// addFigures adds the number of a group's failed requests, in all and by code, and logs the first message of each code.
func (failures failedRequests) addFigures(figures Figures, prefix string, group history.GroupIndex, log *history.Log) {
	figures[prefix+"errors"] = 0
	for _, code := range slices.Sorted(maps.Keys(failures[group])) {
		starts, name := slices.Compact(slices.Sorted(slices.Values(failures[group][code]))), prefix+"errors_"+code
		figures[name] = float64(len(starts))
		figures[prefix+"errors"] += figures[name]
		slog.Warn("requests failed", "figure", name, "count", len(starts), "first_start", starts[0].Round(time.Millisecond), "first_message", log.GetErrorMessage(starts[0]))
	}
}
