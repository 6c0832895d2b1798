// Package direct runs a tenant's transactions on the cell that owns the tenant, for
// applications that connect to cells without a router.
//
// A Client caches routes and keeps one connection pool per cell. The cache can be
// stale: the cell refuses a transaction that it must not serve, and the Client then
// looks the route up and runs the transaction again.
package direct

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

// DefaultRetryTimeout is the value of a zero Config.RetryTimeout.
const DefaultRetryTimeout = 5 * time.Second

var errClosed = errors.New("client is closed")

// Config locates the controllers, and holds the credentials for them and for the cells.
type Config struct {
	// Endpoints has the controllers' URLs.
	Endpoints []string
	Token     string
	// CAFile, CertificateFile and KeyFile are the PEM files for TLS to the controllers.
	CAFile, CertificateFile, KeyFile string
	// ConnectionSettings are pgxpool's keyword/value settings for every cell, such as
	// "user=app sslmode=verify-full pool_max_conns=20". The route supplies host, port and dbname.
	ConnectionSettings string
	// RetryTimeout is the time after which RunTransaction starts no further attempt, except on a route that its first refresh finds. A wait for a cutover, or for
	// the confirmation of a restarted cell, gets at least 5 s.
	RetryTimeout time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	config Config
	api    *apiclient.Client

	mutex  sync.Mutex
	routes map[string]route
	// pools is nil after Close.
	pools map[poolKey]*cellPool
}

type poolKey struct {
	// location has the settings that locate the cell.
	location string
	identity fence.CellIdentity
}

type route struct {
	// tenant is the canonical spelling of the key.
	tenant string
	epoch  int64
	pool   *cellPool
	// restartCount is that of pool when the controllers were last asked for the route.
	restartCount int64
}

// New returns a client without connecting.
func New(config Config) (*Client, error) {
	if isURL(config.ConnectionSettings) {
		return nil, errors.New("ConnectionSettings is not a valid keyword/value string")
	}
	if _, err := pgxpool.ParseConfig(config.ConnectionSettings); err != nil {
		return nil, pg.RedactParseError(err, "ConnectionSettings", "keyword/value string")
	}
	api, err := apiclient.New(apiclient.Config{
		Endpoints: config.Endpoints, Token: config.Token,
		TLS: apiclient.TLSFiles{CA: config.CAFile, Certificate: config.CertificateFile, Key: config.KeyFile},
	})
	if err != nil {
		return nil, err
	}
	if config.RetryTimeout == 0 {
		config.RetryTimeout = DefaultRetryTimeout
	}
	return &Client{config: config, api: api, routes: map[string]route{}, pools: map[poolKey]*cellPool{}}, nil
}

func isURL(settings string) bool {
	return strings.HasPrefix(settings, "postgres://") || strings.HasPrefix(settings, "postgresql://")
}

// Close waits for the running transactions, and closes all connections.
func (client *Client) Close() {
	client.mutex.Lock()
	pools := client.pools
	client.pools = nil
	clear(client.routes)
	client.mutex.Unlock()
	for _, pool := range pools {
		pool.Close()
	}
	client.api.Close()
}

// getRoute asks the controllers only if the tenant has no cached route.
func (client *Client) getRoute(ctx context.Context, tenant string) (route, error) {
	client.mutex.Lock()
	cached, found := client.routes[tenant]
	client.mutex.Unlock()
	if found {
		return cached, nil
	}
	return client.fetchRoute(ctx, tenant)
}

// fetchRoute reads the route from the controllers, and caches it unless a later one has arrived.
func (client *Client) fetchRoute(ctx context.Context, tenant string) (route, error) {
	response, err := client.api.Routes.GetRoute(ctx, &cellshiftv1.GetRouteRequest{Tenant: tenant})
	if err != nil {
		return route{}, fmt.Errorf("get route of tenant %s: %w", tenant, err)
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	pool, err := client.getPoolLocked(response.GetCell())
	if err != nil {
		return route{}, fmt.Errorf("create pool for cell %s: %w", response.GetCell().GetName(), err)
	}
	if fetched := response.GetRoute(); fetched.GetEpoch() >= client.routes[tenant].epoch {
		client.routes[tenant] = route{tenant: fetched.GetTenant(), epoch: fetched.GetEpoch(), pool: pool, restartCount: pool.restartCount.Load()}
	}
	return client.routes[tenant], nil
}

// keepRoute accepts the restarts of cached's cell, for which the controllers have not answered.
func (client *Client) keepRoute(tenant string, cached route) route {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	kept := cached
	kept.restartCount = cached.pool.restartCount.Load()
	if client.routes[tenant] == cached {
		client.routes[tenant] = kept
	}
	return kept
}

var settingEscaper = strings.NewReplacer(`\`, `\\`, `'`, `\'`)

func (client *Client) getPoolLocked(address *cellshiftv1.CellAddress) (*cellPool, error) {
	if client.pools == nil {
		return nil, errClosed
	}
	var hosts, ports []string
	for _, hostAndPort := range address.GetHosts() {
		host, port, err := net.SplitHostPort(hostAndPort)
		if err != nil {
			return nil, err
		}
		hosts, ports = append(hosts, host), append(ports, port)
	}
	if len(hosts) == 0 {
		return nil, errors.New("the cell has no host")
	}
	location := fmt.Sprintf(" host='%s' port='%s' dbname='%s' target_session_attrs=primary",
		settingEscaper.Replace(strings.Join(hosts, ",")), settingEscaper.Replace(strings.Join(ports, ",")), settingEscaper.Replace(address.GetDatabase()))
	key := poolKey{location: location, identity: fence.CellIdentity{Name: domain.CellName(address.GetName()), ID: address.GetId()}}
	if pool, found := client.pools[key]; found {
		return pool, nil
	}
	// A later keyword overrides an earlier one.
	pool, err := newCellPool("connect_timeout=3 "+client.config.ConnectionSettings+location, key.identity)
	if err != nil {
		return nil, errors.New("the cell's address and ConnectionSettings do not form a valid connection string")
	}
	client.pools[key] = pool
	return pool, nil
}
