// Command fence measures what the fence costs: pgbench's throughput and latency without it,
// with an empty trigger, for an active tenant and for an exporting tenant, a session's cached plans
// and first writes, and the duration of an installation and of each cutover step.
//
//	go run ./bench/fence
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/postgres"
)

type options struct {
	roundCount, clientCount, tableCount int
	foreignTenantCount                  int
	runDuration                         time.Duration
	workloadPattern                     string
	synchronousCommit                   string
	isLatencyOnly, hasImport            bool
}

func main() {
	var options options
	flag.IntVar(&options.roundCount, "rounds", 7, "alternating runs of each variant")
	flag.IntVar(&options.clientCount, "clients", 8, "pgbench clients")
	flag.IntVar(&options.tableCount, "tables", 600, "tables for the timing of the installation; 0 skips it, the cached plans and the cutover steps")
	flag.IntVar(&options.foreignTenantCount, "foreign-tenants", 0, "tenants of other cells, which enlarge and fill the filter")
	flag.DurationVar(&options.runDuration, "duration", 3*time.Second, "duration of one pgbench run, in whole seconds")
	flag.StringVar(&options.workloadPattern, "workloads", ".", "regular expression that selects workloads by name")
	flag.StringVar(&options.synchronousCommit, "synchronous-commit", "on", "off removes the wait for the disk, which hides part of the cost")
	flag.BoolVar(&options.isLatencyOnly, "latency-only", false, "skip the runs of single variants, which vary more than the mixed run")
	flag.BoolVar(&options.hasImport, "import", false, "run the workloads while the cell imports another tenant")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, options)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "fence benchmark:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, options options) (err error) {
	ports, err := freeport.Reserve(1)
	if err != nil {
		return err
	}
	defer ports.Release()
	directory, err := os.MkdirTemp("", "cellshift-bench-fence-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	group, err := postgres.NewGroup(postgres.GroupOptions{
		Name: "postgres", Directory: directory, FirstPort: ports.First,
		Settings: postgres.Settings{"shared_buffers": "1GB", "max_wal_size": "2GB", "synchronous_commit": options.synchronousCommit},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, group.Crash(context.WithoutCancel(ctx))) }()
	if err := group.Initialize(ctx); err != nil {
		return err
	}
	fmt.Printf("PostgreSQL %d, %d clients, synchronous_commit=%s, %d runs of %v\n",
		group.MajorVersion, options.clientCount, options.synchronousCommit, options.roundCount, options.runDuration)
	if err := measureThroughput(ctx, group, options); err != nil || options.tableCount == 0 {
		return err
	}
	if err := measurePlans(ctx, group, options.foreignTenantCount); err != nil {
		return err
	}
	return measureSteps(ctx, group, options.tableCount)
}
