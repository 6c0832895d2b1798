package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/bench/internal/measure"
)

// results is the content of results.json.
type results struct {
	Version   int
	CoreCount int
	Config    config
	Runs      map[string][]measure.Figures // By method.
}

func newResults(config config) *results {
	return &results{Version: 2, CoreCount: runtime.NumCPU(), Config: config, Runs: map[string][]measure.Figures{}}
}

// addRun rewrites results.json, so that a later failure loses no finished run.
func (results *results) addRun(methodName string, run measure.Figures) error {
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
		names := measure.Figures{} // A run lacks the figures of errors that it did not have.
		for _, run := range runs {
			maps.Copy(names, run)
		}
		for _, name := range slices.Sorted(maps.Keys(names)) {
			var values []float64
			var texts []string
			for _, run := range runs {
				values, texts = append(values, run[name]), append(texts, measure.FormatFigure(run[name]))
			}
			fmt.Fprintf(output, "%s%s=%s", prefix, name, measure.FormatFigure(harness.GetPercentile(values, 50)))
			if len(runs) > 1 {
				fmt.Fprintf(output, " (%s)", strings.Join(texts, " "))
			}
			fmt.Fprintln(output)
		}
	}
}
