package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local/history"
)

// stalls has the longest latencies of each cutover.
type stalls struct{ WritesMS, ReadsMS []float64 }

// measureStalls reads the closed log.
func (tenant *movingTenant) measureStalls() (result stalls, err error) {
	measured := measure.NewStalls(tenant.cutovers.Periods)
	err = tenant.log.ForEach(func(operation history.Operation) {
		if operation.Group == tenant.cutovers.Clients.Index {
			measured.AddOperation(operation)
		}
	})
	for index := range measured.Writes {
		result.WritesMS = append(result.WritesMS, measure.ToMilliseconds(measured.Writes[index]))
		result.ReadsMS = append(result.ReadsMS, measure.ToMilliseconds(measured.Reads[index]))
	}
	return result, err
}

// listFlipPeriods returns stallWindow on each side of each flip, for moves whose requests are unknown.
func listFlipPeriods(flipTimes []time.Duration) (periods []measure.Period) {
	for _, flip := range flipTimes {
		periods = append(periods, measure.Period{Start: flip - stallWindow, End: flip + stallWindow})
	}
	return periods
}

// logFigures writes name=value lines to the standard error.
func logFigures(prefix string, figures measure.Figures) {
	for _, name := range slices.Sorted(maps.Keys(figures)) {
		fmt.Fprintf(os.Stderr, "%s%s=%s\n", prefix, name, measure.FormatFigure(figures[name]))
	}
}
