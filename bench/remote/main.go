// Command remote seeds, loads, moves and checks a Cellshift installation that it did not
// start, such as one on separate machines. It reads the variables of a local cluster's env
// file: CELLSHIFT_ENDPOINTS, CELLSHIFT_TOKEN, CELL_n_APP_DSN, CELL_n_DSN and ROUTER_n_DSN.
//
//	remote seed -rows 1000000 > tenancy.yaml
//	cellshift tenancy apply tenancy.yaml
//	cellshift cell add cell-1 --dsn "$CELL_1_DSN"    # and cell-2, ...
//	remote run -rows 1000000 -moves 30
//
// `remote copy`, before `cell add`, times a plain parallel COPY of the tenant for reference.
// `remote run -peer` needs `remote pooler` on each router's machine. CELL_n_DSN must name a superuser.
// `remote run -breakdown FILE` shows where the first move's time went. It needs `remote export` on each machine.
// `remote run` writes name=value lines to the standard error, and JSON to the standard output.
// All subcommands need the same dataset flags, and each run needs freshly seeded cells.
// Cells 2n-1 and 2n are a pair, between which one tenant moves back and forth. The first
// SIGINT or SIGTERM ends the moves and starts the check.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cellshift/cellshift/bench/internal/machine"
	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/workload"
)

type config struct {
	tableCount, neighbourCount                int
	rowCount, neighbourRowCount               int64
	writeRate, readRate, neighbourWriteRate   float64
	connectionCount, moveCount, purgeInterval int
	longWriterCount                           int
	afterFlip                                 time.Duration
	moveInterval                              time.Duration
	maxBytesPerSecond                         int64
	isUnthrottled, expectsOutages             bool
	hasNativeSchema, hasSimpleSchema          bool
	streamCount                               int
	neighbourReadRate, sourceLoadFactor       float64
	historyDirectory, timelineDirectory       string
	controlDuration                           time.Duration
	hasPeer                                   bool
	poolerDirectory, poolerHost               string
	poolerPort, poolerSize                    int
	sourceNeighbourCount                      int
	sourceNeighbourRowCount                   int64
	breakdownPath, exportAddress              string
	machineNames, machineAddresses            []string
}

func main() {
	var config config
	flags := flag.NewFlagSet("remote seed|copy|pooler|export|run", flag.ExitOnError)
	flags.IntVar(&config.tableCount, "tables", 40, "dataset: number of tenant tables")
	flags.Int64Var(&config.rowCount, "rows", 100_000, "dataset: rows of each moving tenant")
	flags.IntVar(&config.neighbourCount, "neighbours", 50, "dataset: other tenants on each cell of the first pair")
	flags.Int64Var(&config.neighbourRowCount, "neighbour-rows", 100_000, "dataset: rows of those tenants on each cell")
	flags.IntVar(&config.sourceNeighbourCount, "source-neighbours", 0, "dataset: replaces -neighbours for cell 1")
	flags.Int64Var(&config.sourceNeighbourRowCount, "source-neighbour-rows", 0, "dataset: replaces -neighbour-rows for cell 1")
	flags.BoolVar(&config.hasNativeSchema, "native-schema", false, "dataset: no parent rules")
	flags.BoolVar(&config.hasSimpleSchema, "simple-schema", false, "dataset: no UUID keys, and no foreign keys other than the parent links")
	flags.Float64Var(&config.writeRate, "writes", 500, "rows that each moving tenant writes per second")
	flags.Float64Var(&config.readRate, "reads", 500, "rows that each moving tenant reads per second")
	flags.Float64Var(&config.neighbourWriteRate, "neighbour-writes", 200, "rows that the neighbours on each cell write per second")
	flags.Float64Var(&config.neighbourReadRate, "neighbour-reads", 0, "rows that the neighbours on each cell read per second")
	flags.Float64Var(&config.sourceLoadFactor, "source-load", 1, "factor for the rates of the neighbours on cell 1")
	flags.IntVar(&config.streamCount, "streams", 8, "parallel streams of the subcommand copy")
	flags.IntVar(&config.connectionCount, "connections", 0, "writing, and reading, connections of each group of clients; 0 derives them from the rates")
	flags.IntVar(&config.longWriterCount, "long-writers", 4, "connections of each moving tenant that run write transactions of 0.5 to 3 s; unless 0, each cell's neighbours have one")
	flags.IntVar(&config.moveCount, "moves", 0, "moves of each tenant; 0 only follows an operator's moves until a signal")
	flags.IntVar(&config.purgeInterval, "purge-every", 0, "purge the old copy after this many moves, so that the next move copies every row")
	flags.DurationVar(&config.moveInterval, "interval", 3*time.Second, "delay before each move; a backlog after the previous flip extends it")
	flags.DurationVar(&config.afterFlip, "after-flip", 0, "also report the stalls over this time after each flip, and over an equal control before the first move; less than -interval")
	flags.Int64Var(&config.maxBytesPerSecond, "max-rate", 0, "limit of each move in bytes per second")
	flags.BoolVar(&config.isUnthrottled, "unthrottled", false, "disable the adaptive throttle")
	flags.BoolVar(&config.expectsOutages, "outages", false, "cells, routers or the network will fail, so accept the neighbours' connection errors")
	flags.StringVar(&config.historyDirectory, "history-directory", os.TempDir(), "parent directory of the recorded operations")
	flags.StringVar(&config.timelineDirectory, "timeline-directory", "", "directory for cellshift.csv and peer.csv, which have the latencies, the cells' usage and the moves' steps of every 250 ms")
	flags.StringVar(&config.breakdownPath, "breakdown", "", "Markdown file for the first move's phases, latencies, machines and wait events")
	flags.Func("machine", "NAME=HOST:PORT of a subcommand export, for -breakdown; repeatable", func(text string) error {
		name, address, isValid := strings.Cut(text, "=")
		if !isValid {
			return errors.New("expected NAME=HOST:PORT")
		}
		config.machineNames, config.machineAddresses = append(config.machineNames, name), append(config.machineAddresses, address)
		return nil
	})
	flags.StringVar(&config.exportAddress, "export-listen", "127.0.0.1:7440", "address on which the subcommand export serves this machine's counters, without authentication")
	flags.DurationVar(&config.controlDuration, "control", 10*time.Second, "time for which each cell has the tenant's load before the first move")
	flags.BoolVar(&config.hasPeer, "peer", false, "afterwards, repeat the load and the cutovers with logical replication and PgBouncer")
	flags.StringVar(&config.poolerDirectory, "pooler-directory", filepath.Join(os.TempDir(), "cellshift-pooler"), "directory of PgBouncer's files on each router's machine")
	flags.StringVar(&config.poolerHost, "pooler-host", "127.0.0.1", "address on which the subcommand pooler listens")
	flags.IntVar(&config.poolerPort, "pooler-port", 6433, "port of PgBouncer on each router's machine")
	flags.IntVar(&config.poolerSize, "pooler-size", 48, "connections of the subcommand pooler for the tenant; the default equals a router's --tenant-pool-size")
	if len(os.Args) < 2 || !slices.Contains([]string{"seed", "copy", "pooler", "export", "run"}, os.Args[1]) {
		flags.Usage()
		os.Exit(2)
	}
	_ = flags.Parse(os.Args[2:]) // It exits on an error.
	if err := runSubcommand(context.Background(), os.Args[1], config); err != nil {
		fmt.Fprintln(os.Stderr, "FAILED:", err)
		os.Exit(1)
	}
}

func runSubcommand(ctx context.Context, name string, config config) error {
	if name == "export" {
		return (&http.Server{Addr: config.exportAddress, Handler: &machine.Exporter{}, ReadHeaderTimeout: callTimeout}).ListenAndServe()
	}
	cells := listDSNs("CELL_%d_APP_DSN")
	if len(cells) == 0 || len(cells)%2 != 0 {
		return errors.New("CELL_1_APP_DSN, CELL_2_APP_DSN, ... must name an even number of cells")
	}
	dataset := newDataset(config, len(cells))
	switch name {
	case "run":
		return runLoad(ctx, config, dataset)
	case "pooler":
		return runPooler(ctx, config, cells)
	case "copy":
		return runPlainCopy(ctx, config, dataset)
	}
	if err := dataset.Seed(ctx, cells); err != nil {
		return err
	}
	_, err := os.Stdout.Write(append(dataset.GetTenancyFile(), "unguarded_roles: [app] # The check reads every row through CELL_n_APP_DSN.\n"...))
	return err
}

// listDSNs returns the variables whose names are format with 1, 2, ... up to the first that is unset.
func listDSNs(format string) (dsns []domain.DSN) {
	for {
		dsn := os.Getenv(fmt.Sprintf(format, len(dsns)+1))
		if dsn == "" {
			return dsns
		}
		dsns = append(dsns, domain.DSN(dsn))
	}
}

// newDataset gives each pair after the first a single tenant, which moves.
func newDataset(config config, cellCount int) *workload.Dataset {
	neighbours := make([]workload.Neighbours, cellCount)
	neighbours[0] = workload.Neighbours{TenantCount: cmp.Or(config.sourceNeighbourCount, config.neighbourCount), RowCount: cmp.Or(config.sourceNeighbourRowCount, config.neighbourRowCount)}
	neighbours[1] = workload.Neighbours{TenantCount: config.neighbourCount, RowCount: config.neighbourRowCount}
	for index := 2; index < cellCount; index += 2 {
		neighbours[index] = workload.Neighbours{TenantCount: 1, RowCount: config.rowCount}
	}
	return workload.NewDataset(workload.Options{
		TableCount: config.tableCount, MovingRowCount: config.rowCount, Neighbours: neighbours, ControlRowCount: max(1, min(config.rowCount, measure.MaxControlRowCount)),
		NativeReplication: config.hasNativeSchema, ForeignKeys: !config.hasSimpleSchema, UUIDKeys: !config.hasSimpleSchema, ReplayableReads: true,
	})
}
