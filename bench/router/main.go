// Command router compares the router with PgBouncer and with direct connections.
//
// pgbench reads one row per query by a Zipf-distributed key, and checks each value. The
// targets alternate, so that a change in the machine's load affects all of them. CPU time per
// query is the figure that survives a busy machine; its inverse is the throughput per core.
//
//	go run ./bench/router                  # PgBouncer, and the router on 1 to 8 cores
//	go run ./bench/router -scenario standby
//	go run ./bench/router -scenario guard  # the guard on every round trip, against registration
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cellshift/cellshift/bench/internal/harness"
)

type config struct {
	scenario              string
	duration              time.Duration
	runCount, clientCount int
	threadCount, poolSize int
	rate                  int
	coreCounts            []int
	reservesCores         bool
	protocols, binaries   []string
}

var scenarios = map[string]func(*benchmark, context.Context) error{
	"throughput":   (*benchmark).compareProxies,
	"instructions": (*benchmark).compareInstructionCounts,
	"standby":      (*benchmark).compareStandbyReads,
	"guard":        (*benchmark).compareGuards,
}

func main() {
	var c config
	flag.StringVar(&c.scenario, "scenario", "throughput", "throughput, instructions (with valgrind), standby or guard")
	flag.DurationVar(&c.duration, "duration", 5*time.Second, "length of one run, in whole seconds")
	flag.IntVar(&c.runCount, "runs", 3, "runs of each target")
	flag.IntVar(&c.clientCount, "clients", 64, "client connections")
	flag.IntVar(&c.rate, "rate", 0, "queries per second of all clients, for the CPU time of a lightly loaded proxy (default: unlimited)")
	flag.IntVar(&c.poolSize, "pool-size", 0, "size of each proxy's pool (default: -clients)")
	flag.BoolVar(&c.reservesCores, "reserve-cores", true, "run each proxy on cores that the server and the clients do not use")
	flag.IntVar(&c.threadCount, "threads", 8, "pgbench threads")
	protocols := flag.String("protocols", "simple,extended,prepared", "pgbench protocols")
	coreCounts := flag.String("cores", "1,2,4,8", "values of the router's GOMAXPROCS")
	binaries := flag.String("binaries", "", "cellshift binaries to compare, separated by commas (default: build the working tree)")
	flag.Parse()
	c.protocols, c.poolSize = strings.Split(*protocols, ","), cmp.Or(c.poolSize, c.clientCount)
	for text := range strings.SplitSeq(*coreCounts, ",") {
		coreCount, _ := strconv.Atoi(text) // Zero, the result of a failure, is rejected below.
		c.coreCounts = append(c.coreCounts, coreCount)
	}
	if *binaries != "" {
		c.binaries = strings.Split(*binaries, ",")
	}
	if scenarios[c.scenario] == nil || c.duration < time.Second || c.rate < 0 || min(c.runCount, c.clientCount, c.threadCount, c.poolSize, slices.Min(c.coreCounts)) < 1 {
		flag.Usage()
		os.Exit(2)
	}
	if err := runBenchmark(c); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func runBenchmark(c config) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	b := &benchmark{config: c}
	b.allowedCores, err = harness.ListAllowedCores()
	if err != nil {
		return err
	}
	b.directory, err = os.MkdirTemp("", "cellshift-router-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.deleteCluster(ctx)) }()
	if err := b.createCluster(ctx); err != nil {
		return err
	}
	return scenarios[c.scenario](b, ctx)
}
