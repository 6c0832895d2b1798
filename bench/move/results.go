package main

import (
	"encoding/json"
	"fmt"
	"github.com/cellshift/cellshift/bench/internal/harness"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"
)

// figures are the measurements of one run. A name ends with its unit.
type figures map[string]float64

// results is the content of results.json.
type results struct {
	Version   int
	CoreCount int
	Config    config
	Runs      map[string][]figures // By method.
}

func newResults(config config) *results {
	return &results{Version: 1, CoreCount: runtime.NumCPU(), Config: config, Runs: map[string][]figures{}}
}

// addRun rewrites results.json, so that a later failure loses no finished run.
func (results *results) addRun(methodName string, run figures) error {
	results.Runs[methodName] = append(results.Runs[methodName], run)
	content, err := json.MarshalIndent(results, "", "  ")
	if err != nil {
		return fmt.Errorf("encode results: %w", err)
	}
	return os.WriteFile(filepath.Join(results.Config.OutputDirectory, "results.json"), content, 0o644)
}

// printSummary prints the median of each figure, followed by every run's value if there
// are several. A peer's figures have its name as a prefix. The first method comes last.
func (results *results) printSummary(output io.Writer) {
	fmt.Fprintf(output, "output_directory=%s\n", results.Config.OutputDirectory)
	for _, methodName := range slices.Backward(results.Config.Methods) {
		runs, prefix := results.Runs[methodName], ""
		if methodName != cellshiftMethodName {
			prefix = methodName + "."
		}
		for _, name := range slices.Sorted(maps.Keys(runs[0])) {
			var values []float64
			var texts []string
			for _, run := range runs {
				values, texts = append(values, run[name]), append(texts, formatFigure(run[name]))
			}
			fmt.Fprintf(output, "%s%s=%s", prefix, name, formatFigure(harness.GetPercentile(values, 50)))
			if len(runs) > 1 {
				fmt.Fprintf(output, " (%s)", strings.Join(texts, " "))
			}
			fmt.Fprintln(output)
		}
	}
}

func formatFigure(value float64) string {
	return strconv.FormatFloat(math.Round(value*100)/100, 'f', -1, 64)
}

// addDistribution adds the median, the 99th percentile and the maximum of durations, if there are any.
func (figures figures) addDistribution(name string, durations []time.Duration) {
	if len(durations) == 0 {
		return
	}
	for suffix, percentile := range map[string]float64{"_p50_ms": 50, "_p99_ms": 99, "_max_ms": 100} {
		figures[name+suffix] = toMilliseconds(harness.GetPercentile(durations, percentile))
	}
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
