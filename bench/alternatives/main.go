// Command alternatives measures Cellshift's design against the alternatives that were
// considered. Every run checks its result. See bench/README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"
)

type options struct {
	repeatCount int
	// scale multiplies the amounts of data.
	scale       float64
	casePattern *regexp.Regexp
	directory   string
}

func (options options) scaleCount(count int) int { return int(float64(count) * options.scale) }

var benchmarks = map[string]func(context.Context, options, *report) error{
	"capture": compareCapture, "snapshot": compareSnapshots, "indexes": compareIndexBuilds,
}

func main() {
	if len(os.Args) < 2 || benchmarks[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: go run ./bench/alternatives capture|snapshot|indexes [flags]")
		os.Exit(2)
	}
	options := options{casePattern: regexp.MustCompile("")}
	flags := flag.NewFlagSet(os.Args[1], flag.ExitOnError)
	flags.IntVar(&options.repeatCount, "repeat", 3, "alternating runs of each variant")
	flags.Float64Var(&options.scale, "scale", 1, "factor for the amounts of data")
	flags.Func("cases", "regular expression that selects cases by name", func(text string) (err error) {
		options.casePattern, err = regexp.Compile(text)
		return err
	})
	_ = flags.Parse(os.Args[2:]) // It exits on an error.
	if err := runBenchmark(benchmarks[os.Args[1]], options); err != nil {
		fmt.Fprintln(os.Stderr, "FAILED:", err)
		os.Exit(1)
	}
}

func runBenchmark(benchmark func(context.Context, options, *report) error, options options) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	options.directory, err = os.MkdirTemp("", "cellshift-bench-alternatives-")
	if err != nil {
		return err
	}
	report := &report{}
	defer report.print()
	return errors.Join(benchmark(ctx, options, report), os.RemoveAll(options.directory))
}

type figure struct {
	name  string
	value float64
}

// report has one line for each run.
type report struct{ lines []string }

func (report *report) addRun(name string, figures []figure) {
	header, line := "run", name
	for _, figure := range figures {
		header, line = header+"\t"+figure.name, line+fmt.Sprintf("\t%.4g", figure.value)
	}
	if len(report.lines) == 0 {
		report.lines = []string{header}
	}
	report.lines = append(report.lines, line)
}

func (report *report) print() {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, strings.Join(report.lines, "\n"))
	_ = table.Flush() // A failed write to the terminal has nowhere to be reported.
}

func toMegabytes[Count int | int64 | float64](byteCount Count) float64 {
	return float64(byteCount) / 1e6
}

func getSecondsSince(start time.Time) float64 { return time.Since(start).Seconds() }
