// Command fence measures what Cellshift costs a cell's primary, against an unfenced server behind PgBouncer.
//
//	go run ./bench/fence -scenario cpu -states idle,moving -workloads writes
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cellshift/cellshift/bench/internal/harness"
	"github.com/cellshift/cellshift/internal/util/sliceutil"
)

// warmUpRound precedes the reported rounds.
const warmUpRound = 0

type benchmark struct {
	roundCount, clientCount      int
	transactionCount, tableCount int
	protocol, patchPath          string
	sharesCores                  bool
	interleavesParents           bool
	binaries                     []string
	states                       []state
	workloads                    []workload
	traffics                     []traffic

	directory string
	subjects  []*subject

	cleanupMutex sync.Mutex
	cleanups     []func(context.Context) error
}

var scenarios = map[string]func(*benchmark, context.Context) error{
	"cpu":          (*benchmark).compareCPUTimes,
	"drivers":      (*benchmark).compareDrivers,
	"orm":          (*benchmark).compareORM,
	"instructions": (*benchmark).compareInstructionCounts,
	"bulk":         (*benchmark).compareBulkStatements,
	"session":      (*benchmark).compareSessions,
	"steps":        (*benchmark).measureSteps,
}

func main() {
	b := &benchmark{states: states, workloads: workloads, traffics: traffics}
	scenario := flag.String("scenario", "cpu", "cpu: the primary's CPU time per transaction of pgbench; drivers: the same for pgx, with many tables, protocols and tenants; orm: the same for ActiveRecord; instructions: its instructions per write transaction, with valgrind; bulk: 100,000-row statements; session: a backend's memory; steps: installation and cutover calls")
	flag.IntVar(&b.roundCount, "rounds", 3, "alternating runs of each subject")
	flag.IntVar(&b.clientCount, "clients", 8, "pgbench clients")
	flag.IntVar(&b.transactionCount, "transactions", 8000, "transactions of one run")
	flag.IntVar(&b.tableCount, "tables", 400, "tables of the scenarios drivers, session and steps")
	flag.StringVar(&b.protocol, "protocol", "prepared", "pgbench's protocol: simple, extended or prepared")
	flag.StringVar(&b.patchPath, "patch", "", "instructions: a file of bench/fence/patches, which changes the measured copy of each fenced cell")
	flag.BoolVar(&b.interleavesParents, "interleave", false, "bulk: adjacent rows have different parents")
	flag.BoolVar(&b.sharesCores, "share-cores", false, "cpu: run the servers, proxies and clients on the same cores")
	flag.Func("binary", "a cellshift binary to measure; repeat the flag to alternate several (default: build the working tree)", func(path string) error {
		b.binaries = append(b.binaries, path)
		return nil
	})
	defineSelectionFlag("states", &b.states, state.getName)
	defineSelectionFlag("workloads", &b.workloads, workload.getName)
	defineSelectionFlag("traffics", &b.traffics, traffic.getName)
	flag.Parse()
	if scenarios[*scenario] == nil || min(b.roundCount, b.clientCount, b.tableCount) < 1 || b.transactionCount < 4*b.clientCount {
		flag.Usage()
		os.Exit(2)
	}
	if err := b.runScenario(scenarios[*scenario]); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

// defineSelectionFlag defines a flag that reduces items to those that it names, in their original order.
func defineSelectionFlag[Item any](name string, items *[]Item, getName func(Item) string) {
	allNames := sliceutil.Map(*items, getName)
	flag.Func(name, "a subset of "+strings.Join(allNames, ","), func(value string) error {
		names := strings.Split(value, ",")
		*items = slices.DeleteFunc(slices.Clone(*items), func(item Item) bool { return !slices.Contains(names, getName(item)) })
		if len(*items) != len(names) {
			return fmt.Errorf("expected a subset of %s", strings.Join(allNames, ","))
		}
		return nil
	})
}

func (b *benchmark) addCleanup(cleanup func(context.Context) error) {
	b.cleanupMutex.Lock()
	defer b.cleanupMutex.Unlock()
	b.cleanups = append(b.cleanups, cleanup)
}

func (b *benchmark) runScenario(scenario func(*benchmark, context.Context) error) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	b.directory, err = os.MkdirTemp("", "cellshift-bench-fence-")
	if err != nil {
		return err
	}
	defer func() {
		for _, cleanup := range slices.Backward(b.cleanups) {
			err = errors.Join(err, cleanup(context.WithoutCancel(ctx)))
		}
		err = errors.Join(err, os.RemoveAll(b.directory))
	}()
	// The servers run as another user when this program runs as root.
	if err := os.Chmod(b.directory, 0o755); err != nil {
		return err
	}
	if len(b.binaries) == 0 {
		b.binaries = make([]string, 1)
		b.binaries[0], err = harness.BuildBinary(ctx, b.directory)
		if err != nil {
			return err
		}
	}
	return scenario(b, ctx)
}

// compareSubjects measures every subject once per round, and divides by the unfenced server's value of the same round.
func (b *benchmark) compareSubjects(label, unit string, measure func(s *subject, round int) (float64, error)) error {
	values := make([][]float64, len(b.subjects))
	for round := range b.roundCount + 1 {
		for offset := range b.subjects {
			index := (round + offset) % len(b.subjects) // Each round starts with another subject.
			value, err := measure(b.subjects[index], round)
			if err != nil {
				return fmt.Errorf("%s, %s: %w", label, b.subjects[index].name, err)
			}
			if round != warmUpRound {
				values[index] = append(values[index], value)
			}
		}
	}
	for index, s := range b.subjects {
		ratios := make([]float64, b.roundCount)
		for round := range ratios {
			ratios[round] = values[index][round] / values[0][round]
		}
		fmt.Printf("%-26s %-22s ratio %.2f %.2f  %s %.0f\n", label, s.name, getMedian(ratios), ratios, unit, values[index])
	}
	return nil
}

func getMedian(values []float64) float64 {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
