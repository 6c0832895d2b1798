package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
)

// population is the data and the load of a group of tenants.
type population struct {
	TenantCount                     int
	Size                            byteSize // Of all its tenants, with indexes.
	WritesPerSecond, ReadsPerSecond float64
}

// config holds the flags. It is stored with the results.
type config struct {
	Scenario string
	Methods  []string
	// Disturbances are keys of disturbances.
	Disturbances []string
	RepeatCount  int

	TableCount                 int
	Moving, Source, Target     population
	NativeSchema, SimpleSchema bool
	WideRows, HotTable         bool
	RowDelay                   time.Duration
	LongWriterCount            int
	// RandomIndexCount, unless 0, puts nearly all rows into one table with that many random indexes.
	RandomIndexCount     int
	KeepsHeapInDirectory bool
	TargetIOPS           int

	RouterCount, StandbyCount, Concurrency, CutoverCount, StreamCount int
	Synchronous, Unthrottled, IsPrepared, IsPurged                    bool
	WarmUp, Window, Interval, Timeout, PurgeDeadline                  time.Duration

	Directory, SourceDirectory, TargetDirectory, HistoryDirectory, OutputDirectory string
	Binary, BinDirectory                                                           string
	IsReleased                                                                     bool
	// TargetSettings replace Settings on the target once it is seeded.
	Settings, TargetSettings postgres.Settings
}

type byteSize uint64

func (size *byteSize) String() string { return humanize.Bytes(uint64(*size)) }

func (size *byteSize) Set(text string) error {
	value, err := humanize.ParseBytes(text)
	*size = byteSize(value)
	return err
}

// getDefaultConfig returns the configuration of the scenario basic.
func getDefaultConfig() config {
	return config{
		Methods: []string{cellshiftMethodName}, RepeatCount: 1, TableCount: 400, LongWriterCount: 4,
		Moving:      population{TenantCount: 1, Size: 2 * humanize.GByte, WritesPerSecond: 2000, ReadsPerSecond: 2000},
		Source:      population{TenantCount: 9000, Size: humanize.GByte, WritesPerSecond: 2000},
		Target:      population{TenantCount: 2000, Size: 500 * humanize.MByte, WritesPerSecond: 1000},
		RouterCount: 2, Concurrency: 32,
		WarmUp: 10 * time.Second, Window: 10 * time.Second, Interval: time.Second, Timeout: 2 * time.Hour, PurgeDeadline: 2 * time.Hour,
		Directory: os.TempDir(), OutputDirectory: filepath.Join(os.TempDir(), "cellshift-results"),
		TargetSettings: postgres.Settings{},
		Settings: postgres.Settings{
			"shared_buffers": "4GB", "wal_buffers": "1GB", "max_wal_size": "16GB", "wal_init_zero": "off", "checkpoint_timeout": "30min",
			"max_connections": "1200", "max_files_per_process": "4000", "max_worker_processes": "200",
			"max_replication_slots": "200", "max_wal_senders": "200",
		},
	}
}

func parseConfig(scenarioName string, arguments []string) (config, error) {
	config := getDefaultConfig()
	config.Scenario = scenarioName
	scenarios[scenarioName].configure(&config)

	flags := flag.NewFlagSet(scenarioName, flag.ContinueOnError)
	methods := flags.String("methods", strings.Join(config.Methods, ","), "comma-separated: cellshift, pgbouncer (no moves), native-N (N table sync workers), hybrid-N and copy-N (N COPY streams)")
	flags.Func("disturbances", "comma-separated, for the scenario recovery (default: overload,proxy_restart,cell_restart)", func(text string) error {
		config.Disturbances = strings.Split(text, ",")
		if slices.ContainsFunc(config.Disturbances, func(name string) bool { return disturbances[name] == nil }) {
			return errors.New("expected overload, proxy_restart or cell_restart")
		}
		return nil
	})
	flags.IntVar(&config.RepeatCount, "repeat", config.RepeatCount, "runs of each method")
	flags.IntVar(&config.TableCount, "tables", config.TableCount, "tenant tables")
	config.Moving.addFlags(flags, "", "the moving tenants")
	config.Source.addFlags(flags, "source-", "the source's other tenants")
	config.Target.addFlags(flags, "target-", "the target's tenants")
	flags.IntVar(&config.LongWriterCount, "long-writers", config.LongWriterCount, "connections of the moving tenants that run write transactions of 0.5 to 3 s; unless 0, each cell's other tenants have one")
	flags.BoolVar(&config.NativeSchema, "native-schema", config.NativeSchema, "use the schema without parent rules; implied by any peer method that moves")
	flags.BoolVar(&config.SimpleSchema, "simple-schema", config.SimpleSchema, "omit the UUID keys, and the foreign keys other than the parent links")
	flags.BoolVar(&config.WideRows, "wide-rows", config.WideRows, "give every row a TOAST value of 3,840 bytes, which no update changes")
	flags.BoolVar(&config.HotTable, "hot-table", config.HotTable, "direct the moving tenants' requests to their largest table")
	flags.IntVar(&config.RandomIndexCount, "random-indexes", config.RandomIndexCount, "unless 0, put 98% of the rows into one table with that many indexes of random keys")
	flags.BoolVar(&config.KeepsHeapInDirectory, "heap-in-dir", false, "with -random-indexes, keep that table's heap in -dir and only its indexes in -target-dir")
	flags.IntVar(&config.TargetIOPS, "target-iops", 0, "in the scenario uncached, limit the target's disk operations per second during the move; needs root and cgroup v1")
	flags.DurationVar(&config.RowDelay, "row-delay", config.RowDelay, "time that the target sleeps for each row that it replicates into the largest table after the copy; whole milliseconds")
	flags.IntVar(&config.RouterCount, "routers", config.RouterCount, "router processes, each with its own cached routes; the peers run as many PgBouncers, and up to 8 if they move")
	flags.IntVar(&config.StandbyCount, "standbys", config.StandbyCount, "standbys of each cell")
	flags.BoolVar(&config.Synchronous, "synchronous", false, "commits wait for a standby")
	flags.BoolVar(&config.Unthrottled, "unthrottled", config.Unthrottled, "disable Cellshift's adaptive throttle")
	flags.BoolVar(&config.IsPrepared, "prepare", config.IsPrepared, "run cellshift cell prepare on both cells")
	flags.BoolVar(&config.IsPurged, "purge", config.IsPurged, "end Cellshift's moves with the audit and the purge of the old copies, under load")
	flags.DurationVar(&config.PurgeDeadline, "purge-deadline", config.PurgeDeadline, "time from the start of the move after which the history is checked even if the audit or the purge is unfinished")
	flags.IntVar(&config.StreamCount, "streams", config.StreamCount, "stream limit of each Cellshift move; 0 is its default")
	flags.IntVar(&config.Concurrency, "concurrency", config.Concurrency, "simultaneous moves")
	flags.IntVar(&config.CutoverCount, "cutovers", config.CutoverCount, "cutovers to measure in the scenario cutovers")
	flags.DurationVar(&config.WarmUp, "warm-up", config.WarmUp, "load before each cell's control")
	flags.DurationVar(&config.Window, "window", config.Window, "length of each cell's control, of other steady-state measurements, and of the backlog in catchup")
	flags.DurationVar(&config.Interval, "interval", config.Interval, "least time after a cutover that counts toward its stall, which lasts until the backlog has cleared")
	flags.DurationVar(&config.Timeout, "timeout", config.Timeout, "limit for each run")
	flags.StringVar(&config.Directory, "dir", config.Directory, "parent directory of the cluster's data")
	flags.StringVar(&config.HistoryDirectory, "history-dir", "", "parent directory of the recorded operations, 67 bytes each (default: -dir)")
	flags.StringVar(&config.SourceDirectory, "source-dir", "", "parent directory of a tablespace for the source's tables, if -dir is too small")
	flags.StringVar(&config.TargetDirectory, "target-dir", "", "parent directory of a tablespace for the target's tables, if -dir is too small")
	flags.StringVar(&config.OutputDirectory, "output", config.OutputDirectory, "parent directory of the JSON results, plots and logs")
	flags.StringVar(&config.Binary, "binary", "", "cellshift binary (default: build the checkout)")
	flags.BoolVar(&config.IsReleased, "released", false, "-binary is b444a288 or earlier, so the tenancy file omits the keys that it does not know")
	flags.StringVar(&config.BinDirectory, "pg-bin", "", "PostgreSQL's bin directory (default: "+pginstall.BinDirectoryVariable+", then discovery)")
	flags.Func("setting", "PostgreSQL parameter as name=value; repeatable", newSettingParser(config.Settings))
	flags.Func("target-setting", "like -setting, for the target after the seeding", newSettingParser(config.TargetSettings))
	if err := flags.Parse(arguments); err != nil {
		return config, err
	}
	if flags.NArg() > 0 {
		return config, fmt.Errorf("unexpected argument %q", flags.Arg(0))
	}
	config.Methods = strings.Split(*methods, ",")
	config.NativeSchema = config.NativeSchema || slices.ContainsFunc(config.Methods, func(name string) bool { return name != cellshiftMethodName && name != poolerMethodName })
	return config, config.validate()
}

func newSettingParser(settings postgres.Settings) func(text string) error {
	return func(text string) error {
		name, value, isValid := strings.Cut(text, "=")
		if !isValid {
			return errors.New("expected name=value")
		}
		settings[name] = value
		return nil
	}
}

func (population *population) addFlags(flags *flag.FlagSet, prefix, description string) {
	flags.IntVar(&population.TenantCount, prefix+"tenants", population.TenantCount, "number of "+description)
	flags.Var(&population.Size, prefix+"size", "total size of "+description)
	flags.Float64Var(&population.WritesPerSecond, prefix+"writes", population.WritesPerSecond, "rows written per second by "+description)
	flags.Float64Var(&population.ReadsPerSecond, prefix+"reads", population.ReadsPerSecond, "rows read per second by "+description)
}

// getRowCount returns the number of rows that have the population's size.
func (config *config) getRowCount(population population) int64 {
	rowSize := byteSize(workload.BytesPerRowWithForeignKeys)
	if config.SimpleSchema {
		rowSize = workload.BytesPerRow
	}
	if config.WideRows {
		rowSize += workload.BytesPerAttachment
	}
	return int64(population.Size / rowSize)
}

func (config *config) validate() error {
	if min(config.Moving.TenantCount, config.Source.TenantCount, config.RepeatCount, config.Concurrency) < 1 {
		return errors.New("-tenants, -source-tenants, -repeat and -concurrency must be at least 1")
	}
	if config.SourceDirectory+config.TargetDirectory != "" && config.StandbyCount > 0 {
		return errors.New("-source-dir or -target-dir excludes -standbys: servers on one machine cannot share a tablespace")
	}
	for _, name := range config.Methods {
		if _, err := newMethod(name, &run{config: *config}); err != nil {
			return err
		}
	}
	return nil
}
