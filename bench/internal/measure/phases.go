package measure

import "github.com/cellshift/cellshift/internal/local/history"

// addPhaseFigures reads the closed log, and adds the duration of each of Phases, and each group's latencies in it.
func (experiment *Experiment) addPhaseFigures(figures Figures) error {
	if len(experiment.Phases) == 0 {
		return nil
	}
	groups, prefixes := experiment.ListGroups()
	statistics := map[string]map[history.GroupIndex]*history.Statistics{}
	for name := range experiment.Phases {
		statistics[name] = map[history.GroupIndex]*history.Statistics{}
		for _, group := range groups {
			statistics[name][group.Index] = history.NewStatistics()
		}
	}
	err := experiment.Log.ForEach(func(operation history.Operation) {
		for name, period := range experiment.Phases {
			if group := statistics[name][operation.Group]; group != nil && period.Contains(operation.Intended) {
				group.Add(operation)
			}
		}
	})
	for name, period := range experiment.Phases {
		figures[name+"_seconds"] = period.GetDuration().Seconds()
		for index, group := range groups {
			summary, prefix := statistics[name][group.Index].GetSummary(), name+"_"+prefixes[index]
			for kind, latency := range map[string]history.Latency{prefix + "write": summary.Writes, prefix + "read": summary.Reads} {
				figures[kind+"_p50_ms"], figures[kind+"_p99_ms"], figures[kind+"_max_ms"] = ToMilliseconds(latency.P50), ToMilliseconds(latency.P99), ToMilliseconds(latency.Max)
			}
		}
	}
	return err
}
