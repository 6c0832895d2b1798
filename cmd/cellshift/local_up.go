package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/internal/util/textformat"
)

const defaultBasePort = 7400

func newLocalUpCommand() *cobra.Command {
	options := local.GetDefaultOptions("")
	options.Detached = true
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Create and start a local cluster",
		Long: `Start controllers, movers, routers and PostgreSQL servers, and return when all are ready.

Each cell has an empty database app, owned by the ordinary role app, and is not registered yet.
DIR/env exports CELLSHIFT_ENDPOINTS, CELLSHIFT_TOKEN, CELL_n_DSN, CELL_n_APP_DSN and ROUTER_n_DSN.`,
		Example: `  cellshift local up --dir /tmp/cluster && . /tmp/cluster/env
  cellshift local up --dir /tmp/cluster --standbys 1 --replication async --pg-setting shared_buffers=2GB`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Directory, "dir", "", "directory for the data, the logs and the file env")
	flags.IntVar(&options.Cells, "cells", options.Cells, "number of cells")
	flags.IntVar(&options.Standbys, "standbys", 0, "number of standbys of each cell")
	flags.IntVar(&options.Routers, "routers", options.Routers, "number of routers")
	flags.IntVar(&options.Movers, "movers", options.Movers, "number of movers")
	flags.IntVar(&options.Controllers, "controllers", options.Controllers, "number of controllers")
	flags.IntVar(&options.BasePort, "base-port", defaultBasePort, "first of the consecutive ports to use; 0 chooses free ports")
	flags.StringArrayVar(&options.BinDirectories, "pg-bin", nil,
		"directory of the PostgreSQL programs; repeat it to give each cell its own (default: $"+pginstall.BinDirectoryVariable+", or discovered)")
	replication := flags.String("replication", "sync", "with standbys: sync (a commit waits for one standby) or async")
	settings := flags.StringArray("pg-setting", nil, "PostgreSQL parameter as NAME=VALUE; can be repeated")
	timeout := flags.Duration("timeout", defaultLocalTimeout, "fail after this long")
	requireFlags(cmd, "dir")

	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *replication != "sync" && *replication != "async" {
			return newUsageError("--replication is %q, expected sync or async", *replication)
		}
		options.Synchronous = *replication == "sync" && options.Standbys > 0
		options.Settings, err = parsePostgresSettings(*settings)
		if err != nil {
			return err
		}
		if err := options.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		cluster, err := local.Create(ctx, options)
		if err != nil {
			return err
		}
		return printLocalStatus(cmd, cluster, fmt.Sprintf(
			"\nThe cluster is ready. Load its endpoints, token and DSNs with:\n  . %s\n", textformat.QuoteArgument(cluster.GetEnvironmentFile())))
	}
	return cmd
}

func parsePostgresSettings(assignments []string) (postgres.Settings, error) {
	settings := postgres.Settings{"wal_buffers": "64MB"} // `cell add` warns about a smaller value.
	for _, assignment := range assignments {
		name, value, hasValue := strings.Cut(assignment, "=")
		if !hasValue || name == "" {
			return nil, newUsageError("--pg-setting is %q, expected NAME=VALUE", assignment)
		}
		settings[name] = value
	}
	return settings, nil
}
