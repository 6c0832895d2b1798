package main

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/router"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/wire"
	"github.com/cellshift/cellshift/internal/util/telemetry"
)

type routerOptions struct {
	config                        router.Config
	listenAddress, metricsAddress string
	usersFile                     string
	certificateFile, keyFile      string
	certificate                   atomic.Pointer[tls.Certificate]
}

func newRouterCommand() *cobra.Command {
	options := routerOptions{config: router.GetDefaultConfig()}
	cmd := &cobra.Command{
		Use:   "router",
		Short: "Run a PostgreSQL proxy that routes each tenant to its cell",
		Long: `Run a PostgreSQL proxy that routes each tenant to its cell, pools connections by
transaction, and buffers statements during a cutover.

A client names its tenant with the database name NAME@KEY, the startup option
-c cellshift.tenant=KEY, SET LOCAL cellshift.tenant = 'KEY', set_config, or a leading
comment /* cellshift.tenant=KEY */. A session-level SET needs the startup option
-c cellshift.session_tenant=on. The database name NAME@cell:CELL selects a cell.

SIGHUP reloads the users file and the TLS certificate. SIGTERM closes the port and waits
for the clients to disconnect, for up to --drain-timeout. SIGINT omits that wait.`,
		Example: "  cellshift router --listen 127.0.0.1:6432 --users-file /etc/cellshift/users --metrics-listen 127.0.0.1:9432",
		Args:    cobra.NoArgs,
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := options.completeConfig(cmd); err != nil {
			return err
		}
		return runWithClient(options.runRouter, func(config *apiclient.Config) { config.WrapConn = wire.OptimizeSocket })(cmd, args)
	}
	flags, config := cmd.Flags(), &options.config
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:6432", "address for PostgreSQL clients")
	flags.StringVar(&options.metricsAddress, "metrics-listen", "", "address for /healthz, /readyz and /metrics (default: none)")
	flags.StringVar(&options.usersFile, "users-file", "", "file with one user:password or user:verifier per line, for clients and for the cells")
	flags.StringVar((*string)(&config.DefaultCell), "default-cell", "", "cell for connections without a tenant, such as login and sign-up (default: they read only the system catalogs)")
	flags.StringSliceVar(&config.CustomSettings, "custom-settings", nil, "names of settings that follow a client although no statement, function or policy spells them out")
	flags.IntVar(&config.Pool.Size, "pool-size", config.Pool.Size, "most connections of one role to one server, besides those of pinned sessions")
	flags.IntVar(&config.Pool.MinimumSize, "min-pool-size", 0, "connections of one role to one server that are opened before clients share them (default: 16 divided by the number of routers)")
	flags.IntVar(&config.Pool.TenantSize, "tenant-pool-size", 0, "most of a pool's connections that one tenant holds (default: three quarters)")
	flags.IntVar(&config.MaxClientCount, "max-clients", config.MaxClientCount, "most client connections")
	flags.IntVar(&config.MaxMessageSize, "max-message-bytes", config.MaxMessageSize, "largest protocol message of a client")
	flags.IntVar(&config.MaxBufferedSize, "max-buffered-bytes", config.MaxBufferedSize, "memory for all requests and messages above 64 KiB together")
	flags.DurationVar(&config.QueueTimeout, "queue-timeout", config.QueueTimeout, "longest wait for a connection of an exhausted pool")
	flags.DurationVar(&config.CellTimeout, "cell-timeout", config.CellTimeout, "time after which a statement fails if its server answers nothing, not even a new connection")
	flags.DurationVar(&config.DrainTimeout, "drain-timeout", config.DrainTimeout, "time for which clients keep their connections after SIGTERM; open transactions get 5s more")
	flags.StringVar(&options.certificateFile, "tls-cert", "", "PEM certificate for clients; makes TLS mandatory")
	flags.StringVar(&options.keyFile, "tls-key", "", "PEM key of --tls-cert")
	flags.StringVar(&config.CellTLS.Mode, "cell-sslmode", "", "TLS to cells: disable, prefer, require, verify-ca or verify-full (default: that of each cell's DSN, and at least prefer)")
	flags.StringVar(&config.CellTLS.RootCertificateFile, "cell-sslrootcert", "", "PEM certificates that sign those of the cells (default without --cell-sslmode: sslrootcert of each cell's DSN)")
	requireFlags(cmd, "users-file")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return cmd
}

// completeConfig validates the flags and reads the files that they name.
func (o *routerOptions) completeConfig(cmd *cobra.Command) error {
	config := &o.config
	if !cmd.Flags().Changed("tenant-pool-size") {
		config.Pool.TenantSize = max(1, config.Pool.Size*3/4)
	}
	if min(config.Pool.Size, config.Pool.TenantSize, config.MaxClientCount, config.MaxMessageSize, config.MaxBufferedSize) < 1 || config.QueueTimeout <= 0 {
		return newUsageError("--pool-size, --tenant-pool-size, --max-clients, --max-message-bytes, --max-buffered-bytes and --queue-timeout must be positive")
	}
	if config.Pool.MinimumSize < 0 || config.Pool.MinimumSize > config.Pool.Size {
		return newUsageError("--min-pool-size is %d, expected 0 to the pool size %d", config.Pool.MinimumSize, config.Pool.Size)
	}
	if config.DrainTimeout < 0 {
		return newUsageError("--drain-timeout is %v, expected at least 0s", config.DrainTimeout)
	}
	if config.CellTimeout < time.Second {
		return newUsageError("--cell-timeout is %v, expected at least 1s", config.CellTimeout)
	}
	if !slices.Contains([]string{"", "disable", "prefer", "require", "verify-ca", "verify-full"}, config.CellTLS.Mode) {
		return newUsageError("--cell-sslmode is %q, expected disable, prefer, require, verify-ca or verify-full", config.CellTLS.Mode)
	}
	if o.certificateFile != "" {
		getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return o.certificate.Load(), nil }
		config.ClientTLS = &tls.Config{GetCertificate: getCertificate, MinVersion: tls.VersionTLS12}
	}
	config.Users = auth.NewStore()
	return errors.Join(o.loadUsers(), o.loadCertificate())
}

func (o *routerOptions) runRouter(cmd *cobra.Command, client *apiclient.Client, _ []string) error {
	server, err := router.New(o.config, client)
	if err != nil {
		return err
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	interruption, stopWatching := signal.NotifyContext(context.WithoutCancel(cmd.Context()), os.Interrupt)
	defer stopWatching()
	context.AfterFunc(interruption, func() {
		stopWatching()
		server.EndDrain()
	})
	group, ctx := errgroup.WithContext(cmd.Context())
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", o.listenAddress)
	if err != nil {
		return err
	}
	slog.Info("router started", "address", listener.Addr())
	group.Go(func() error { return server.Serve(ctx, listener) })
	group.Go(func() error {
		o.reloadOnSignal(ctx, hangups)
		return nil
	})
	if o.metricsAddress != "" {
		group.Go(func() error { return telemetry.Serve(ctx, o.metricsAddress, server.IsReady) })
	}
	return group.Wait()
}
