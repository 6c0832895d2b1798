package main

import (
	"os"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/mover"
	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/telemetry"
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
	chunkSize := command.Flags().String("chunk-size", humanize.IBytes(chunk.DefaultChunkBytes), "amount of a table that one transaction copies")
	defersIndexes := command.Flags().Bool("defer-indexes", true, "on a target without tenants, build secondary indexes after the copy")
	copiesFromStandbys := command.Flags().Bool("copy-from-standbys", true, "read chunks from a standby in the source's DSN while one is current")
	command.RunE = func(cmd *cobra.Command, _ []string) error {
		chunkBytes, err := humanize.ParseBytes(*chunkSize)
		if err != nil || chunkBytes < 8<<10 || chunkBytes > 1<<30 {
			return newUsageError("--chunk-size is %q, expected a size from 8KiB to 1GiB", *chunkSize)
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
		process := mover.New(mover.Config{Name: *name, Authority: client.Work, ChunkBytes: int64(chunkBytes), DefersIndexes: *defersIndexes, CopiesFromStandbys: *copiesFromStandbys})
		group, ctx := errgroup.WithContext(cmd.Context())
		group.Go(func() error { return telemetry.Serve(ctx, *listen, process.IsReady) })
		group.Go(func() error { return process.Run(ctx) })
		return group.Wait()
	}
	return command
}
