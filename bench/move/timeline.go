package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
)

// maxTimelineRows bounds the memory of the histograms.
const maxTimelineRows = 120

// saveTimeline writes timeline.csv: each group's write latencies in consecutive intervals,
// from the source's control on. Second 0 is the start of the scenario.
func (run *run) saveTimeline() error {
	whole := measure.Period{Start: run.experiment.Controls[sourceCell].Start, End: run.experiment.Moving.End}
	groups, _ := run.experiment.ListGroups()
	interval := time.Second + (whole.GetDuration() / maxTimelineRows).Truncate(time.Second)
	rows := make([][3]*history.Statistics, 1+whole.GetDuration()/interval)
	for index := range rows {
		for group := range rows[index] {
			rows[index][group] = history.NewStatistics()
		}
	}
	err := run.traffic.Log.ForEach(func(operation history.Operation) {
		index := slices.IndexFunc(groups, func(group *workload.Group) bool { return group.Index == operation.Group })
		if index >= 0 && whole.Contains(operation.Intended) {
			rows[(operation.Intended-whole.Start)/interval][index].Add(operation)
		}
	})
	if err != nil {
		return err
	}
	var content strings.Builder
	content.WriteString("second")
	for _, name := range []string{"tenant", "source", "target"} {
		fmt.Fprintf(&content, ",%[1]s_p50_ms,%[1]s_p99_ms,%[1]s_max_ms", name)
	}
	for index, row := range rows {
		fmt.Fprintf(&content, "\n%.0f", (whole.Start + time.Duration(index)*interval - run.experiment.Moving.Start).Seconds())
		for _, statistics := range row {
			writes := statistics.GetSummary().Writes
			fmt.Fprintf(&content, ",%.1f,%.1f,%.1f", measure.ToMilliseconds(writes.P50), measure.ToMilliseconds(writes.P99), measure.ToMilliseconds(writes.Max))
		}
	}
	return os.WriteFile(filepath.Join(run.outputDirectory, "timeline.csv"), []byte(content.String()+"\n"), 0o644)
}
