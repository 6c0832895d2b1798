package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/cellshift/cellshift/internal/local/postgres"
)

// pgbench runs the program of that name against the benchmark's database.
type pgbench struct {
	group   *postgres.Group
	options options
}

var ratePattern = regexp.MustCompile(`(?m)^tps = ([0-9.]+)`)

// measureRate returns the transactions per second.
func (runner pgbench) measureRate(ctx context.Context, scriptPath string, extraArguments ...string) (float64, error) {
	primary, clients := runner.group.GetPrimary(), strconv.Itoa(runner.options.clientCount)
	arguments := append([]string{
		"--no-vacuum", "--protocol=prepared", "--client=" + clients, "--jobs=" + clients, "--file=" + scriptPath,
		fmt.Sprintf("--time=%.0f", runner.options.runDuration.Seconds()),
		"--host=127.0.0.1", fmt.Sprintf("--port=%d", primary.Port), "--username=" + postgres.AppRole,
	}, extraArguments...)
	command := exec.CommandContext(ctx, filepath.Join(primary.BinDirectory, "pgbench"), append(arguments, database)...)
	command.Env = append(os.Environ(), "PGPASSWORD="+runner.group.AppPassword)
	output, err := command.CombinedOutput()
	match := ratePattern.FindSubmatch(output)
	if err != nil || match == nil || !strings.Contains(string(output), "\nnumber of failed transactions: 0 ") {
		return 0, fmt.Errorf("pgbench ended with %s: %s", command.ProcessState, output)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

// measureLatencies runs the scripts in random order, and returns the median latency of each in µs.
func (runner pgbench) measureLatencies(ctx context.Context, scriptPaths []string) ([]float64, error) {
	prefix := filepath.Join(runner.group.GetPrimary().Directory, "transactions")
	arguments := []string{"--log", "--log-prefix=" + prefix}
	for _, path := range scriptPaths[1:] {
		arguments = append(arguments, "--file="+path)
	}
	if _, err := runner.measureRate(ctx, scriptPaths[0], arguments...); err != nil {
		return nil, err
	}
	logPaths, err := filepath.Glob(prefix + ".*")
	if err != nil {
		return nil, err
	}
	samples := make([][]float64, len(scriptPaths))
	for _, path := range logPaths {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(content)) {
			var client, transaction, scriptIndex int
			var latency float64
			if _, err := fmt.Sscan(line, &client, &transaction, &latency, &scriptIndex); err != nil {
				return nil, fmt.Errorf("parse line %q of pgbench's log: %w", line, err)
			}
			samples[scriptIndex] = append(samples[scriptIndex], latency)
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	medians := make([]float64, len(samples))
	for index, latencies := range samples {
		medians[index] = getMedian(latencies)
	}
	return medians, nil
}
