// Package routes caches the authority's routes for a router. The cache only directs
// traffic: the guard in each cell decides, so a stale entry costs time and nothing else.
package routes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/singleflight"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/domain"
)

const (
	lookupTimeout = 3 * time.Second
	// maxStreamSilence exceeds the interval of the stream's heartbeats.
	maxStreamSilence = 2 * time.Second
)

// ErrUnknownTenant reports that the authority has no route for a key.
var ErrUnknownTenant = errors.New("tenant is not registered")

// ErrPendingTenant means that a new tenant's key is claimed, and that the other cells have not been searched for it yet.
var ErrPendingTenant = errors.New("the tenant's key is not confirmed yet")

// AmbiguousTenantError reports that two cells have a root row with a key. Its text is the authority's.
type AmbiguousTenantError struct{ message string }

func (e *AmbiguousTenantError) Error() string { return e.message }

var updateTime = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "cellshift_router_route_update_timestamp_seconds", Help: "Unix time at which the router last applied a route from the stream.",
})

// Cell is an immutable address. The cache replaces the pointer when the address changes.
type Cell struct {
	Name domain.CellName
	// ID is empty if it is unknown.
	ID       string
	Hosts    []string
	Database string
	// TLS is empty unless the cell's DSN requires TLS.
	TLS TLSOptions
}

// TLSOptions are libpq's sslmode and sslrootcert.
type TLSOptions struct {
	Mode                string
	RootCertificateFile string
}

// Cache holds every route and cell. It is safe for concurrent use.
type Cache struct {
	client         *apiclient.Client
	lookups        singleflight.Group
	cells          atomic.Pointer[map[domain.CellName]*Cell]
	isSynchronized atomic.Bool
	// currentAt is when the stream last showed that the cache had every change.
	currentAt atomic.Pointer[time.Time]
	// cancellationEnds has, for each cell, a time after the latest attempt that may terminate its writers.
	cancellationEnds atomic.Pointer[map[domain.CellName]time.Time]

	mutex   sync.RWMutex
	tenants tenantTable

	loginChecks        map[domain.TenantKey]LoginCheck
	loginChecksChanged chan struct{}
}

// NewCache returns an empty cache. Watch fills it.
func NewCache(client *apiclient.Client) *Cache {
	cache := &Cache{
		client: client, tenants: tenantTable{used: map[domain.TenantKey]*Tenant{}, unused: map[domain.TenantKey]compactRoute{}},
		loginChecks: map[domain.TenantKey]LoginCheck{}, loginChecksChanged: make(chan struct{}, 1),
	}
	cache.cells.Store(&map[domain.CellName]*Cell{})
	cache.cancellationEnds.Store(&map[domain.CellName]time.Time{})
	return cache
}

// IsSynchronized reports whether a complete listing has ever been received.
func (c *Cache) IsSynchronized() bool { return c.isSynchronized.Load() }

// IsCurrent reports whether the stream has recently shown that the cache has every change.
func (c *Cache) IsCurrent() bool {
	currentAt := c.currentAt.Load()
	return currentAt != nil && time.Since(*currentAt) < maxStreamSilence
}

// ListTenants returns the tenants that are routed to cell.
func (c *Cache) ListTenants(cell domain.CellName) []*Tenant {
	return c.filterTenants(func(route *Route) bool { return route.Cell == cell })
}

// ListBufferingTenants returns the tenants with an open cutover attempt.
func (c *Cache) ListBufferingTenants() []*Tenant { return c.filterTenants((*Route).IsBuffering) }

func (c *Cache) filterTenants(isMatch func(*Route) bool) []*Tenant {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tenants.filterTenants(isMatch)
}

// GetCell returns a cell's address, or nil.
func (c *Cache) GetCell(name domain.CellName) *Cell { return (*c.cells.Load())[name] }

// ListCells returns the cells in the order of their names.
func (c *Cache) ListCells() []*Cell {
	var cells []*Cell
	for _, cell := range *c.cells.Load() {
		cells = append(cells, cell)
	}
	slices.SortFunc(cells, func(a, b *Cell) int { return strings.Compare(string(a.Name), string(b.Name)) })
	return cells
}

// GetTenant returns the tenant with the given key, or nil if it is not cached.
func (c *Cache) GetTenant(key domain.TenantKey) *Tenant {
	c.mutex.RLock()
	tenant := c.tenants.used[key]
	c.mutex.RUnlock()
	if tenant != nil {
		return tenant
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tenants.useTenant(key)
}

// FindTenant returns the tenant with the given key, and asks the authority if it is not cached.
func (c *Cache) FindTenant(ctx context.Context, key domain.TenantKey) (*Tenant, error) {
	if tenant := c.GetTenant(key); tenant != nil {
		return tenant, nil
	}
	result := <-c.startLookup(ctx, key)
	tenant, _ := result.Val.(*Tenant)
	return tenant, result.Err
}

// Refresh asks the authority for a tenant's route in the background.
func (c *Cache) Refresh(ctx context.Context, tenant *Tenant) { c.startLookup(ctx, tenant.Key) }

func (c *Cache) startLookup(ctx context.Context, key domain.TenantKey) <-chan singleflight.Result {
	name := strings.Clone(string(key))
	return c.lookups.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
		defer cancel()
		var observed *Route
		if tenant := c.GetTenant(domain.TenantKey(name)); tenant != nil {
			observed = tenant.GetRoute()
		}
		response, err := c.client.Routes.GetRoute(ctx, &cellshiftv1.GetRouteRequest{Tenant: name})
		if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeInvalidArgument {
			return nil, ErrUnknownTenant
		} else if refusal, ok := errors.AsType[*connect.Error](err); ok && code == connect.CodeFailedPrecondition {
			return nil, &AmbiguousTenantError{message: refusal.Message()}
		} else if code == connect.CodeAborted {
			return nil, ErrPendingTenant
		} else if err != nil {
			return nil, fmt.Errorf("get route: %w", err)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if address := response.GetCell(); address != nil && c.GetCell(domain.CellName(address.GetName())) == nil {
			c.updateCells([]*cellshiftv1.CellAddress{address}, nil)
		}
		route := response.GetRoute()
		// The stream can have delivered a later state of the same epoch.
		if tenant := c.tenants.useTenant(domain.TenantKey(route.GetTenant())); tenant != nil && tenant.GetRoute().Epoch >= domain.Epoch(route.GetEpoch()) {
			tenant.resetRoute(observed, route)
			return tenant, nil
		}
		return c.updateRoute(route), nil
	})
}

// Watch follows the authority's stream until ctx ends. The cache keeps its content while the stream is down.
func (c *Cache) Watch(ctx context.Context) {
	// These are non-nil during a complete listing.
	var listedTenants map[domain.TenantKey]bool
	var listedCells map[domain.CellName]bool
	c.client.FollowRoutes(ctx, func(update *cellshiftv1.WatchRoutesResponse) {
		c.applyUpdate(update)
		if update.GetFullListing() {
			listedTenants, listedCells = map[domain.TenantKey]bool{}, map[domain.CellName]bool{}
		}
		if listedTenants != nil {
			for _, route := range update.GetRoutes() {
				listedTenants[domain.TenantKey(route.GetTenant())] = true
			}
			for _, address := range update.GetCells() {
				listedCells[domain.CellName(address.GetName())] = true
			}
		}
		if update.GetSynchronized() {
			if listedTenants != nil {
				c.removeUnlisted(listedTenants, listedCells)
			}
			listedTenants, listedCells = nil, nil
			c.isSynchronized.Store(true)
		}
		if listedTenants == nil {
			c.currentAt.Store(new(time.Now()))
		}
	})
}

func (c *Cache) applyUpdate(update *cellshiftv1.WatchRoutesResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(update.GetCells())+len(update.GetRemovedCells()) > 0 {
		c.updateCells(update.GetCells(), update.GetRemovedCells())
	}
	for _, route := range update.GetRoutes() {
		if !c.tenants.storeUnused(route) {
			c.updateRoute(route)
		}
	}
	for _, key := range update.GetRemovedTenants() {
		c.removeTenant(domain.TenantKey(key))
	}
	if len(update.GetRoutes()) > 0 {
		updateTime.SetToCurrentTime()
	}
}

// removeUnlisted applies the removals that happened while the stream was down.
func (c *Cache) removeUnlisted(tenants map[domain.TenantKey]bool, cells map[domain.CellName]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.tenants.unused, func(key domain.TenantKey, _ compactRoute) bool { return !tenants[key] })
	for key := range c.tenants.used {
		if !tenants[key] {
			c.removeTenant(key)
		}
	}
	var removedCells []string
	for name := range *c.cells.Load() {
		if !cells[name] {
			removedCells = append(removedCells, string(name))
		}
	}
	c.updateCells(nil, removedCells)
}

func (c *Cache) removeTenant(key domain.TenantKey) {
	delete(c.tenants.unused, key)
	if tenant := c.tenants.used[key]; tenant != nil {
		tenant.isRemoved.Store(true)
		delete(c.tenants.used, key)
		delete(c.loginChecks, key)
	}
}

func (c *Cache) updateCells(addresses []*cellshiftv1.CellAddress, removed []string) {
	cells := map[domain.CellName]*Cell{}
	for name, cell := range *c.cells.Load() {
		if !slices.Contains(removed, string(name)) {
			cells[name] = cell
		}
	}
	for _, address := range addresses {
		name, tls := domain.CellName(address.GetName()), TLSOptions{Mode: address.GetSslMode(), RootCertificateFile: address.GetSslRootCertificate()}
		if old := cells[name]; old == nil || old.ID != address.GetId() || old.Database != address.GetDatabase() || old.TLS != tls || !slices.Equal(old.Hosts, address.GetHosts()) {
			cells[name] = &Cell{Name: name, ID: address.GetId(), Hosts: address.GetHosts(), Database: address.GetDatabase(), TLS: tls}
		}
	}
	c.cells.Store(&cells)
}

func (c *Cache) updateRoute(route *cellshiftv1.Route) *Tenant {
	key := domain.TenantKey(route.GetTenant())
	tenant := c.tenants.useTenant(key)
	if tenant == nil {
		tenant = &Tenant{Key: key}
		c.tenants.used[key] = tenant
	}
	c.recordCancellation(route)
	tenant.applyRoute(route)
	c.updateLoginCheck(tenant, route)
	return tenant
}
