package main

import (
	"log/slog"
	"slices"
	"sort"
	"time"

	"github.com/cellshift/cellshift/internal/history"
)

// analyzeHistory adds the clients' figures. An operation belongs to the period of its intended start.
func (run *run) analyzeHistory() error {
	var idle, moving [targetGroup + 1]*history.Statistics
	for group := range idle {
		idle[group], moving[group] = history.NewStatistics(), history.NewStatistics()
	}
	writeStalls, readStalls := make([]time.Duration, len(run.cutovers)), make([]time.Duration, len(run.cutovers))
	err := run.traffic.Log.ForEach(func(operation history.Operation) {
		if run.idle.contains(operation.Intended) {
			idle[operation.Group].Add(operation)
		} else if run.moving.contains(operation.Intended) {
			moving[operation.Group].Add(operation)
		}
		index := sort.Search(len(run.cutovers), func(index int) bool { return run.cutovers[index].end > operation.Intended })
		if operation.Group == movingGroup && index < len(run.cutovers) && run.cutovers[index].contains(operation.Intended) {
			stalls := writeStalls
			if operation.Kind == history.KindRead {
				stalls = readStalls
			}
			stalls[index] = max(stalls[index], operation.GetLatency())
		}
	})
	if err != nil {
		return err
	}
	run.figures["overloaded"] = 0
	for group, prefix := range []string{movingGroup: "", sourceGroup: "source_neighbour_", targetGroup: "target_neighbour_"} {
		if run.isOverloaded(run.config.getPopulations()[group], idle[group].GetSummary()) {
			slog.Warn("the load is too high for this machine even without a move, so the latencies are not meaningful", "group", group)
			run.figures["overloaded"] = 1
		}
		run.addGroupFigures(prefix, run.groups[group].GetSummary(), idle[group].GetSummary(), moving[group].GetSummary())
	}
	if len(run.cutovers) == 0 {
		return run.plotCutover(run.moving)
	}
	run.figures.addDistribution("cutover_write_stall", writeStalls)
	run.figures.addDistribution("cutover_read_stall", readStalls)
	return run.plotCutover(run.cutovers[slices.Index(writeStalls, getPercentile(writeStalls, 50))])
}

// isOverloaded reports whether a group of clients fell behind its schedule before the move.
func (run *run) isOverloaded(load population, idle history.Summary) bool {
	const maxMedianLatency, minCompletedFraction = 100 * time.Millisecond, 0.8
	expectedCount := (load.WritesPerSecond + load.ReadsPerSecond) * run.config.Window.Seconds()
	return max(idle.Writes.P50, idle.Reads.P50) > maxMedianLatency || float64(idle.Writes.Count+idle.Reads.Count) < minCompletedFraction*expectedCount
}

func (run *run) addGroupFigures(prefix string, total, idle, moving history.Summary) {
	run.figures[prefix+"errors"] = float64(total.RefusedCount + total.UnknownCount)
	if len(total.ErrorCounts) > 0 {
		slog.Warn("clients received errors", "figure", prefix+"errors", "counts", total.ErrorCounts)
	}
	for kind, latencies := range map[string][2]history.Latency{"write": {idle.Writes, moving.Writes}, "read": {idle.Reads, moving.Reads}} {
		name, before, during := prefix+kind, latencies[0], latencies[1]
		if during.Count == 0 {
			continue
		}
		run.figures[name+"s_per_second"] = float64(during.Count) / (run.moving.end - run.moving.start).Seconds()
		run.figures[name+"_p99_ms"], run.figures[name+"_p99_idle_ms"] = toMilliseconds(during.P99), toMilliseconds(before.P99)
		if prefix == "" {
			run.figures[name+"_stall_ms"], run.figures[name+"_stall_idle_ms"] = toMilliseconds(during.Max), toMilliseconds(before.Max)
		} else if before.P99 > 0 {
			run.figures[name+"_p99_ratio"] = during.P99.Seconds() / before.P99.Seconds()
		}
	}
}
