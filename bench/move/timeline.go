package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cellshift/cellshift/internal/local/history"
)

// maxTimelineRows bounds the memory of the histograms.
const maxTimelineRows = 120

// saveTimeline writes timeline.csv: each group's write latencies in consecutive intervals,
// from the idle window on. Second 0 is the start of the scenario.
func (run *run) saveTimeline() error {
	whole := period{run.idle.start, run.moving.end}
	interval := time.Second + ((whole.end - whole.start) / maxTimelineRows).Truncate(time.Second)
	rows := make([][targetGroup + 1]*history.Statistics, 1+(whole.end-whole.start)/interval)
	for index := range rows {
		for group := range rows[index] {
			rows[index][group] = history.NewStatistics()
		}
	}
	err := run.traffic.Log.ForEach(func(operation history.Operation) {
		if whole.contains(operation.Intended) {
			rows[(operation.Intended-whole.start)/interval][operation.Group].Add(operation)
		}
	})
	if err != nil {
		return err
	}
	var content strings.Builder
	content.WriteString("second")
	for _, name := range []string{movingGroup: "tenant", sourceGroup: "source", targetGroup: "target"} {
		fmt.Fprintf(&content, ",%[1]s_p50_ms,%[1]s_p99_ms,%[1]s_max_ms", name)
	}
	for index, row := range rows {
		fmt.Fprintf(&content, "\n%.0f", (whole.start + time.Duration(index)*interval - run.moving.start).Seconds())
		for _, statistics := range row {
			writes := statistics.GetSummary().Writes
			fmt.Fprintf(&content, ",%.1f,%.1f,%.1f", toMilliseconds(writes.P50), toMilliseconds(writes.P99), toMilliseconds(writes.Max))
		}
	}
	return os.WriteFile(filepath.Join(run.outputDirectory, "timeline.csv"), []byte(content.String()+"\n"), 0o644)
}
