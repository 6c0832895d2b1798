package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/data/chunk"
	"github.com/cellshift/cellshift/internal/data/spill"
	"github.com/cellshift/cellshift/internal/mover"
	"github.com/cellshift/cellshift/internal/util/crashlog"
	"github.com/cellshift/cellshift/internal/util/memorylimit"
	"github.com/cellshift/cellshift/internal/util/telemetry"
)

func newMoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mover",
		Short: "Run a mover, which copies, verifies and cuts over tenants",
		Long: `Run a mover. It leases work from the controllers in CELLSHIFT_ENDPOINTS and stores nothing
itself, so movers can be added, stopped and restarted at any time.`,
		Example: "  cellshift mover --name mover-1 --listen 127.0.0.1:7420",
		Args:    cobra.NoArgs,
	}
	hostname, _ := os.Hostname() // Without one, --name is required.
	name := command.Flags().String("name", hostname, "name that is unique among the movers")
	listen := command.Flags().String("listen", "127.0.0.1:7420", "address of /healthz, /readyz and /metrics")
	maxMemory := command.Flags().String("max-memory", "", "memory within which the mover stays by interrupting jobs (default: the limit of its control group or machine)")
	chunkSize := command.Flags().String("chunk-size", humanize.IBytes(chunk.DefaultChunkBytes), "amount of a table that one transaction copies")
	defersIndexes := command.Flags().Bool("defer-indexes", true, "on a target without tenants, build secondary indexes after the copy")
	copiesFromStandbys := command.Flags().Bool("copy-from-standbys", true, "read chunks from a standby in the source's DSN while one is current")
	spillDirectory := command.Flags().String("spill-directory", "", "directory of the encrypted temporary files in which large tables are sorted (default: $TMPDIR, or else /var/tmp)")
	spillLimit := command.Flags().String("spill-limit", humanize.IBytes(spill.DefaultLimitBytes), "total size of the rows in those files, which is also at most half of the free space; 0 disables the sorting")
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		chunkBytes, err := humanize.ParseBytes(*chunkSize)
		if err != nil || chunkBytes < 8<<10 || chunkBytes > 1<<30 {
			return newUsageError("--chunk-size is %q, expected a size from 8KiB to 1GiB", *chunkSize)
		}
		memoryBytes, err := humanize.ParseBytes(cmp.Or(*maxMemory, fmt.Sprint(min(memorylimit.FindLimit(os.DirFS("/")), 1<<50))))
		if err != nil || *maxMemory != "" && (memoryBytes < 128<<20 || memoryBytes > 1<<50) {
			return newUsageError("--max-memory is %q, expected a size from 128MiB to 1PiB", *maxMemory)
		}
		spillBytes, err := humanize.ParseBytes(*spillLimit)
		if err != nil || spillBytes > 1<<40 {
			return newUsageError("--spill-limit is %q, expected a size from 0 to 1TiB", *spillLimit)
		}
		spills, err := spill.OpenStores(cmp.Or(*spillDirectory, spill.GetDefaultDirectory()), min(int64(spillBytes), spill.GetMaxLimit(int64(memoryBytes))))
		if err != nil && *spillDirectory != "" {
			return newUsageError("--spill-directory: %v", err)
		} else if err != nil && spillBytes > 0 {
			slog.Warn("large tables will not be loaded in tiles; set --spill-directory", "error", err)
		}
		if *name == "" {
			return newUsageError("--name is empty")
		}
		config, err := apiclient.ConfigFromEnvironment()
		if err != nil {
			return err
		}
		client, err := apiclient.New(config)
		if err != nil {
			return err
		}
		defer client.Close()
		process := mover.New(mover.Config{Name: *name, Authority: client.Work, CrashCounts: openCrashLog(*name), ChunkBytes: int64(chunkBytes), DefersIndexes: *defersIndexes, CopiesFromStandbys: *copiesFromStandbys, Spills: spills})
		group, ctx := errgroup.WithContext(cmd.Context())
		group.Go(func() error { return telemetry.Serve(ctx, *listen, process.IsReady) })
		go process.LimitMemory(ctx, int64(memoryBytes))
		group.Go(func() error { return process.Run(ctx) })
		return group.Wait()
	}
	return command
}

// openCrashLog returns nil if the user has no cache directory.
func openCrashLog(moverName string) (counts crashlog.Counts) {
	directory, err := os.UserCacheDir()
	if err == nil {
		counts, err = crashlog.Open(filepath.Join(directory, "cellshift", url.PathEscape(moverName)+".crashes"))
	}
	if err != nil {
		slog.Warn("a job that crashes this mover will be repeated without a limit; set XDG_CACHE_HOME to a directory that outlasts a restart", "error", err)
	}
	return counts
}
