package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"syscall"
	"time"
)

// The difference of two runs with these numbers of queries excludes the router's start and the login.
const shortRunLength, longRunLength = 2000, 12000

// wrapperScript runs a router under cachegrind. Signals for preemption would depend on the machine's load.
const wrapperScript = "#!/bin/sh\nGODEBUG=asyncpreemptoff=1 exec valgrind -q --tool=cachegrind --cache-sim=no --cachegrind-out-file=%q %q \"$@\"\n"

var instructionCountPattern = regexp.MustCompile(`(?m)^summary: (\d+)`)

// compareInstructionCounts prints the router's instructions in user space per query of one client. The machine's load hardly affects them.
func (b *benchmark) compareInstructionCounts(ctx context.Context) error {
	for _, protocol := range b.protocols {
		counts := make([][]int, len(b.binaries))
		for range b.runCount {
			for index, binary := range b.binaries {
				short, err := b.countInstructions(ctx, binary, protocol, shortRunLength)
				if err != nil {
					return err
				}
				long, err := b.countInstructions(ctx, binary, protocol, longRunLength)
				if err != nil {
					return err
				}
				counts[index] = append(counts[index], (long-short)/(longRunLength-shortRunLength))
			}
		}
		for index, binary := range b.binaries {
			fmt.Printf("%-10s %-22s %d instructions per query\n", protocol, filepath.Base(binary), counts[index])
		}
	}
	return nil
}

// countInstructions returns those of a router from its start to its end.
func (b *benchmark) countInstructions(ctx context.Context, binary, protocol string, queryCount int) (int, error) {
	wrapperPath, outputPath := filepath.Join(b.directory, "wrapper"), filepath.Join(b.directory, "cachegrind.out")
	if err := os.WriteFile(wrapperPath, fmt.Appendf(nil, wrapperScript, outputPath, binary), 0o700); err != nil {
		return 0, err
	}
	handle, err := b.restartRouter(ctx, wrapperPath, 1)
	if err != nil {
		return 0, err
	}
	if _, err := b.runPgbench(ctx, b.cluster.GetTenantDSN(1, tenant), "", readScript, "--protocol="+protocol, fmt.Sprint("--transactions=", queryCount)); err != nil {
		return 0, err
	}
	if err := handle.Stop(ctx, syscall.SIGTERM, time.Minute); err != nil {
		return 0, err
	}
	output, err := os.ReadFile(outputPath)
	if err != nil {
		return 0, err
	}
	match := instructionCountPattern.FindSubmatch(output)
	if match == nil {
		return 0, fmt.Errorf("%s does not match %q", outputPath, instructionCountPattern)
	}
	count, err := strconv.Atoi(string(match[1]))
	return count, errors.Join(err, os.Remove(outputPath))
}
