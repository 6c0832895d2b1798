// Package controller is the controller role: it serves the API from the authority, and runs the background work.
//
// Every controller serves every call and recovers cutovers. One of them, the coordinator,
// also schedules moves, monitors the cells and calls the webhook. No guarantee depends on
// there being only one coordinator. A controller never reads or writes a tenant's rows,
// except to sample their sizes.
package controller

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"github.com/cellshift/cellshift/internal/controller/authority"
	"github.com/cellshift/cellshift/internal/controller/authority/member"
	"github.com/cellshift/cellshift/internal/controller/dashboard"
	"github.com/cellshift/cellshift/internal/controller/fleet"
	"github.com/cellshift/cellshift/internal/controller/presence"
	"github.com/cellshift/cellshift/internal/controller/routehub"
	"github.com/cellshift/cellshift/internal/controller/scheduler"
	"github.com/cellshift/cellshift/internal/util/latency"
	"github.com/cellshift/cellshift/internal/util/telemetry"
)

// controller holds what the services share.
type controller struct {
	config    Config
	store     *authority.Store
	fleet     *fleet.Fleet
	scheduler *scheduler.Scheduler
	hub       *routehub.Hub
	history   *progressHistory
	presence  *presence.Registry
	metrics   *metrics
	latencies latency.Aggregator
	// member is nil with an external etcd.
	member        *member.Member
	isCoordinator atomic.Bool
}

// errRestored outdates everything that a controller has derived from the authority, and every stream that it serves.
var errRestored = errors.New("etcd has returned to an earlier revision, as after a restore from a snapshot")

// Run serves until ctx ends, and then returns nil.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	for {
		if err := serveAuthority(ctx, config); !errors.Is(err, errRestored) {
			return err
		}
		slog.Warn("the controller starts again", "cause", errRestored)
	}
}

func serveAuthority(ctx context.Context, config Config) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for the API: %w", err)
	}
	defer func() { _ = listener.Close() }() // The server may have closed it.
	c := &controller{config: config}
	mux := http.NewServeMux()
	if len(config.Etcd.Endpoints) == 0 {
		c.member, err = member.New(config.getMemberConfig(listener.Addr()))
		if err != nil {
			return err
		}
		defer c.member.Close()
		mux.Handle("GET "+member.StatePath, c.member)
	}
	// The health endpoints answer while the authority is still starting.
	var api atomic.Pointer[http.ServeMux]
	isReady := func() bool { return api.Load() != nil && c.store.IsAvailable() }
	health := telemetry.NewHandler(isReady)
	for _, path := range []string{"/healthz", "/readyz", "/metrics", "/failpoints", "/failpoints/"} {
		mux.Handle(path, health)
	}
	mux.Handle("/", dashboard.NewHandler())
	for _, path := range servicePaths {
		mux.HandleFunc(path, func(response http.ResponseWriter, request *http.Request) {
			if !isReady() {
				writeError(response, request, authority.ErrUnavailable)
				return
			}
			api.Load().ServeHTTP(response, request)
		})
	}
	server, err := newServer(config, mux)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(serveRequests(server, &limitedListener{Listener: listener})) }()
	context.AfterFunc(ctx, func() { _ = server.Close() }) // Clients repeat their calls on another controller.

	err = c.run(ctx, &api)
	if cause := context.Cause(ctx); cause != nil {
		err = cause
	}
	if errors.Is(ctx.Err(), context.Canceled) && !errors.As(err, new(serverError)) {
		return nil
	}
	return err
}

func (c *controller) run(ctx context.Context, api *atomic.Pointer[http.ServeMux]) (err error) {
	var stopped <-chan struct{}
	if c.member != nil {
		c.store, err = c.member.Start(ctx)
		if err != nil {
			return err
		}
		stopped = c.member.Stopped()
	} else {
		var closeStore func()
		c.store, closeStore, err = c.config.Etcd.openStore(ctx)
		if err != nil {
			return err
		}
		defer closeStore()
	}
	c.fleet, c.hub, c.history = fleet.New(c.store), routehub.New(c.store), &progressHistory{}
	c.scheduler, c.presence = scheduler.New(c.store, c.fleet), presence.NewRegistry(c.store, c.config.Name)
	c.metrics = registerMetrics(c)
	defer c.metrics.unregisterCollectors()
	api.Store(c.newAPIHandler())
	slog.Info("controller is ready", "name", c.config.Name, "address", c.config.ListenAddress)

	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	workers.Go(func() { c.fleet.Recovery.RunRecovery(ctx, c.config.CutoverTimeout, c.metrics.countRecovery) })
	workers.Go(func() { c.maintainDiskReserve(ctx) })
	workers.Go(func() { c.sampleProgress(ctx) })
	workers.Go(func() { c.presence.Run(ctx) })
	workers.Go(func() { c.publishLatencies(ctx) })
	workers.Go(func() {
		c.runCoordinator(ctx, c.scheduler.Run, c.scheduler.RemoveExpiredRecords, c.fleet.RunMonitors, c.guardCapacities, c.fleet.Quotas.Run, c.deliverPhaseEvents, c.callCutoverHooks)
	})
	select {
	case <-ctx.Done():
		return nil
	case <-stopped:
		return member.ErrStopped
	case <-c.store.GetRestoreChannel():
		return errRestored
	}
}

type serverError struct{ error }

func serveRequests(server *http.Server, listener net.Listener) error {
	var err error
	if server.TLSConfig != nil {
		err = server.ServeTLS(listener, "", "")
	} else {
		err = server.Serve(listener)
	}
	return serverError{fmt.Errorf("serve the API: %w", err)}
}

func newServer(config Config, handler http.Handler) (*http.Server, error) {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, Protocols: &http.Protocols{},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	if config.TLS.Certificate == "" {
		return server, nil
	}
	tlsConfig, err := transport.TLSInfo{TrustedCAFile: config.TLS.CA, CertFile: config.TLS.Certificate, KeyFile: config.TLS.Key}.ServerConfig()
	if err != nil {
		return nil, fmt.Errorf("load TLS files: %w", err)
	}
	// Health checks need no certificate. The API requires one in authorize.
	tlsConfig.ClientAuth = tls.VerifyClientCertIfGiven
	server.TLSConfig = tlsConfig
	return server, nil
}
