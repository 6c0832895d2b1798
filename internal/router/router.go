package router

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/pool"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/schema/sqlscan"
	"github.com/cellshift/cellshift/internal/util/latency"
)

// shutdownTimeout is how long open transactions may continue after Config.DrainTimeout.
const shutdownTimeout = 5 * time.Second

// Config holds a router's settings. GetDefaultConfig gives a value for all but Users.
type Config struct {
	// Users authenticate clients, and the router on the cells.
	Users *auth.Store
	// Pool bounds the connections of one role to one server. The share that the controllers assign bounds those of all roles.
	Pool pool.Limits
	// MaxClientCount limits client connections, including those that have not authenticated.
	MaxClientCount int
	// MaxMessageSize limits one message of a client, in bytes.
	MaxMessageSize int
	// MaxBufferedSize limits the memory of all large requests and messages together, in bytes, and separately that of prepared statements.
	MaxBufferedSize int
	// BufferTimeout limits how long a statement waits for a cutover or an unreachable cell.
	BufferTimeout time.Duration
	// QueueTimeout limits how long a statement waits for a connection of an exhausted pool.
	QueueTimeout time.Duration
	// CellTimeout limits how long a statement waits for a server that answers nothing, not even a new connection.
	CellTimeout time.Duration
	// DrainTimeout is how long clients may keep their connections after the router is told to stop.
	DrainTimeout time.Duration
	// MaxReplayDuration limits the total duration of the requests of a transaction that can continue on the new owner.
	MaxReplayDuration time.Duration
	// DefaultCell serves connections that name no tenant. If it is empty, they can only read the system catalogs.
	DefaultCell domain.CellName
	// CustomSettings are names of settings that functions compute, and that the router therefore cannot find by itself.
	CustomSettings []string
	// ClientTLS, if not nil, is required of every client.
	ClientTLS *tls.Config
	CellTLS   pool.TLSOptions
}

// GetDefaultConfig returns the defaults of `cellshift router`.
func GetDefaultConfig() Config {
	return Config{
		Pool:            pool.Limits{Size: 64, TenantSize: 48},
		MaxClientCount:  10000,
		MaxMessageSize:  256 << 20,
		MaxBufferedSize: 1 << 30,
		BufferTimeout:   5 * time.Second,
		QueueTimeout:    30 * time.Second,
		CellTimeout:     15 * time.Second,
		DrainTimeout:    20 * time.Second,

		MaxReplayDuration: time.Second,
	}
}

// Router accepts client connections.
type Router struct {
	config      Config
	client      *apiclient.Client
	routes      *routes.Cache
	cancelKeys  cancelRegistry
	clientCount atomic.Int64
	texts       textCache
	memory      *memoryBudget
	classes     transactionClasses
	latencies   latency.Recorder

	// sequenceReaders have called currval or lastval, and unknownSettingReaders have read a custom setting under a computed name.
	sequenceReaders, unknownSettingReaders applicationSet
	// failedCatalogCell was the last to be unavailable for a request without a tenant.
	failedCatalogCell atomic.Pointer[domain.CellName]

	// shutdown ends with the drain. Each session then ends after its transaction.
	shutdown context.Context
	endDrain context.CancelFunc

	// Serve sets these.
	ctx    context.Context
	pools  *pool.Manager
	warmer *warmer
}

// New returns a router that gets its routes from client.
func New(config Config, client *apiclient.Client) (*Router, error) {
	if config.Pool.TenantSize < 1 || config.Pool.TenantSize > config.Pool.Size {
		return nil, fmt.Errorf("tenant pool size is %d, expected 1 to the pool size %d", config.Pool.TenantSize, config.Pool.Size)
	}
	r := &Router{config: config, client: client, routes: routes.NewCache(client), memory: newMemoryBudget(config.MaxBufferedSize, config.QueueTimeout)}
	r.shutdown, r.endDrain = context.WithCancel(context.Background())
	return r, nil
}

// EndDrain has the effect of the end of Config.DrainTimeout. It is for a router whose Serve has been told to stop.
func (r *Router) EndDrain() { r.endDrain() }

// IsReady reports whether the router has received the routes. It stays true while the authority is down.
func (r *Router) IsReady() bool { return r.routes.IsSynchronized() }

// Serve accepts connections until ctx ends. It then closes listener, and waits for the clients to disconnect: a connection that the
// router closes can fail its next request. After Config.DrainTimeout, each session ends with its transaction. It may be called once.
func (r *Router) Serve(ctx context.Context, listener net.Listener) error {
	var background, sessions sync.WaitGroup
	lifetime, endLifetime := context.WithCancel(context.WithoutCancel(ctx))
	defer background.Wait()
	defer endLifetime()
	r.ctx, r.pools = lifetime, pool.NewManager(lifetime, r.routes, r.config.Pool, r.config.CellTLS)
	r.pools.SettingNames.AddNames(sqlscan.AppendSettingNames(nil, strings.Join(r.config.CustomSettings, " ")))
	r.warmer = newWarmer(r)
	background.Go(func() { r.routes.Watch(lifetime) })
	hostname, _ := os.Hostname() // The address alone still identifies the router on its host.
	name := hostname + "/" + listener.Addr().String()
	background.Go(func() { r.pools.Run(r.client.Coordinator, name) })
	background.Go(func() { r.cancelKeys.cancelVanishedClients(lifetime) })
	background.Go(func() { r.cancelKeys.watchSilentServers(lifetime, r.config.CellTimeout) })
	background.Go(func() { returnUnusedMemory(lifetime) })
	background.Go(func() { r.reportLatencies(lifetime) })
	background.Go(func() { r.endOverdueSeals(lifetime) })
	background.Go(func() { newLoginChecker(r, name).run(lifetime) })

	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	var err error
	for ctx.Err() == nil && !errors.Is(err, net.ErrClosed) {
		var conn net.Conn
		conn, err = listener.Accept()
		if err == nil {
			sessions.Go(func() { r.serveClient(conn) })
		} else if !errors.Is(err, net.ErrClosed) {
			// The usual cause is the limit on open files, which ending sessions relieve.
			slog.Warn("accept failed", "error", err)
			_ = pg.Sleep(ctx, 100*time.Millisecond)
		}
	}
	slog.Info("draining", "client_count", r.clientCount.Load(), "timeout", r.config.DrainTimeout)
	defer time.AfterFunc(r.config.DrainTimeout, r.endDrain).Stop()
	defer context.AfterFunc(r.shutdown, func() { time.AfterFunc(shutdownTimeout, endLifetime) })()
	sessions.Wait()
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("accept: %w", err)
}
