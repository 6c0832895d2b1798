package main

import (
	"log/slog"
	"slices"
	"sort"
	"time"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/local/history"
)

// analyzeHistory adds the clients' figures. An operation belongs to the period of its intended start.
func (run *run) analyzeHistory() error {
	var idle, moving [targetGroup + 1]*history.Statistics
	for group := range idle {
		idle[group], moving[group] = history.NewStatistics(), history.NewStatistics()
	}
	cutovers, control := newStalls(run.cutovers), newStalls(run.splitIdlePeriod())
	err := run.traffic.Log.ForEach(func(operation history.Operation) {
		if run.idle.contains(operation.Intended) {
			idle[operation.Group].Add(operation)
		} else if run.moving.contains(operation.Intended) {
			moving[operation.Group].Add(operation)
		}
		if operation.Group == movingGroup {
			cutovers.addOperation(operation)
			control.addOperation(operation)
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
	for prefix, measured := range map[string]stalls{"cutover": cutovers, "control": control} {
		run.figures.addDistribution(prefix+"_write_stall", measured.writes)
		run.figures.addDistribution(prefix+"_read_stall", measured.reads)
	}
	return run.plotCutover(run.cutovers[slices.Index(cutovers.writes, harness.GetPercentile(cutovers.writes, 50))])
}

// stalls holds the highest latencies in each of periods.
type stalls struct {
	periods       []period
	writes, reads []time.Duration
}

func newStalls(periods []period) stalls {
	return stalls{periods, make([]time.Duration, len(periods)), make([]time.Duration, len(periods))}
}

func (stalls stalls) addOperation(operation history.Operation) {
	index := sort.Search(len(stalls.periods), func(index int) bool { return stalls.periods[index].end > operation.Intended })
	if index < len(stalls.periods) && stalls.periods[index].contains(operation.Intended) {
		if operation.IsPlainRead() {
			stalls.reads[index] = max(stalls.reads[index], operation.GetLatency())
		} else if operation.IsShortWrite() {
			stalls.writes[index] = max(stalls.writes[index], operation.GetLatency())
		}
	}
}

// splitIdlePeriod divides the time without a move into periods of a cutover's mean length.
func (run *run) splitIdlePeriod() (periods []period) {
	if len(run.cutovers) == 0 {
		return nil
	}
	length := (run.cutovers[len(run.cutovers)-1].end - run.cutovers[0].start) / time.Duration(len(run.cutovers))
	for start := run.idle.start; start+length <= run.idle.end; start += length {
		periods = append(periods, period{start, start + length})
	}
	return periods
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
