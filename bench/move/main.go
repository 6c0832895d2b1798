// Command move benchmarks tenant moves on a local cluster under load, with Cellshift and
// with its peers. Every run is checked for correctness. See bench/README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cellshift/cellshift/bench/internal/measure"
)

func main() {
	if len(os.Args) < 2 || scenarios[os.Args[1]].measure == nil {
		fmt.Fprintln(os.Stderr, "usage: go run ./bench/move SCENARIO [flags]\n\nSCENARIO -help lists the flags. Scenarios:")
		for _, name := range slices.Sorted(maps.Keys(scenarios)) {
			fmt.Fprintf(os.Stderr, "  %-11s %s\n", name, scenarios[name].description)
		}
		os.Exit(2)
	}
	config, err := parseConfig(os.Args[1], os.Args[2:])
	if errors.Is(err, flag.ErrHelp) {
		return
	} else if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	raiseClientPriority()
	if err := runBenchmark(config); err != nil {
		fmt.Fprintln(os.Stderr, "FAILED:", err)
		os.Exit(1)
	}
}

// runBenchmark alternates between the methods. Each run seeds a new cluster with the same data.
func runBenchmark(config config) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	config.OutputDirectory = filepath.Join(config.OutputDirectory, config.Scenario+time.Now().Format("-20060102-150405"))
	if err := os.MkdirAll(config.OutputDirectory, 0o755); err != nil {
		return err
	}
	if config.Binary == "" {
		config.Binary = filepath.Join(config.OutputDirectory, "cellshift")
		defer func() { _ = os.Remove(config.Binary) }()
		build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", config.Binary, "github.com/cellshift/cellshift/cmd/cellshift")
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build cellshift: %w\n%s", err, output)
		}
	}
	results := newResults(config)
	for repetition := range config.RepeatCount {
		for _, methodName := range config.Methods {
			name := fmt.Sprintf("%s-run%d", methodName, repetition+1)
			slog.Info("starting run", "name", name)
			figures, err := runOnce(ctx, config, methodName, filepath.Join(config.OutputDirectory, name))
			if err != nil {
				for _, figureName := range slices.Sorted(maps.Keys(figures)) {
					fmt.Printf("failed_run.%s=%s\n", figureName, measure.FormatFigure(figures[figureName]))
				}
				return fmt.Errorf("%s (logs in %s): %w", name, config.OutputDirectory, err)
			}
			if err := results.addRun(methodName, figures); err != nil {
				return err
			}
		}
	}
	results.printSummary(os.Stdout)
	return nil
}
