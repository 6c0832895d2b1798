package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/cellshift/cellshift/bench/internal/harness"
)

// target is one row of the results.
type target struct {
	name string
	// prepare returns the process of the proxy, or 0, and a function that runs the load.
	prepare func(context.Context) (proxyPID int, runLoad func(time.Duration) (loadResult, error), err error)
}

// loadResult is what the clients of one run counted. rate is per second, and excludes the time of their logins.
type loadResult struct{ queryCount, rate float64 }

// sample is one run. CPU times are microseconds per query.
type sample struct{ rate, proxyTime, primaryTime float64 }

// compareTargets runs every target once per round, and prints every run.
func (b *benchmark) compareTargets(ctx context.Context, targets []target) error {
	samples := make([][]sample, len(targets))
	for range b.runCount {
		for index, current := range targets {
			result, err := b.measureTarget(ctx, current)
			if err != nil {
				return fmt.Errorf("%s: %w", current.name, err)
			}
			samples[index] = append(samples[index], result)
			fmt.Fprint(os.Stderr, ".")
		}
	}
	fmt.Fprintln(os.Stderr)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "TARGET\tMEAN\tTHOUSAND QUERIES/S\tPROXY CPU µs/QUERY\tPRIMARY CPU µs/QUERY")
	for index, current := range targets {
		var columns [3][]string
		meanRate := 0.0
		for _, result := range samples[index] {
			meanRate += result.rate / float64(b.runCount)
			for column, value := range []float64{result.rate / 1000, result.proxyTime, result.primaryTime} {
				columns[column] = append(columns[column], fmt.Sprintf("%.1f", value))
			}
		}
		fmt.Fprintf(table, "%s\t%.1f\t%s\t%s\t%s\n", current.name, meanRate/1000, strings.Join(columns[0], ", "), strings.Join(columns[1], ", "), strings.Join(columns[2], ", "))
	}
	return table.Flush()
}

func (b *benchmark) measureTarget(ctx context.Context, current target) (sample, error) {
	proxyPID, runLoad, err := current.prepare(ctx)
	if err != nil {
		return sample{}, err
	}
	// This fills the pools.
	if _, err := runLoad(time.Second); err != nil {
		return sample{}, err
	}
	primaryPID := b.getPrimaryPID()
	before, err := harness.ReadCPUTimes(proxyPID, primaryPID)
	if err != nil {
		return sample{}, err
	}
	load, err := runLoad(b.duration)
	if err != nil {
		return sample{}, err
	}
	after, err := harness.ReadCPUTimes(proxyPID, primaryPID)
	getTimePerQuery := func(pid int) float64 { return (after[pid] - before[pid]) * 1e6 / load.queryCount }
	return sample{load.rate, getTimePerQuery(proxyPID), getTimePerQuery(primaryPID)}, err
}
