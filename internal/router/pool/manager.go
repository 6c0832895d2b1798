package pool

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cellshift/cellshift/api/cellshift/v1/cellshiftv1connect"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/routes"
)

const maintenanceInterval = time.Second

var (
	backendCount = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "cellshift_router_backend_connections", Help: "Open pooled connections to cells.",
	})
	handOverCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_router_hand_overs_total", Help: "Resets of a pooled connection for another client.",
	})
	recallCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_router_recalls_total", Help: "Pooled connections returned to their previous client, to record its session state.",
	})
	dialFailureCount = promauto.NewCounter(prometheus.CounterOpts{
		Name: "cellshift_router_backend_dial_failures_total", Help: "Failed attempts to open a pooled connection.",
	})
)

// TLSOptions configure connections to cells. An empty field takes the cell's value.
type TLSOptions = routes.TLSOptions

type groupKey struct {
	address *routes.Cell
	user    string
}

// Manager creates groups on demand, and closes those of cells whose address is obsolete.
type Manager struct {
	SettingNames SettingNames
	// NullableSettingNames are the names of sqlscan.FindNullableSettings for the clients' statements.
	NullableSettingNames SettingNames

	ctx    context.Context
	routes *routes.Cache
	limits Limits
	tls    TLSOptions
	quotas *quotaClient
	// tieBreaks has the tieBreakKey of each running query of BreakTie.
	tieBreaks sync.Map

	mutex  sync.RWMutex
	groups map[groupKey]*Group
}

// NewManager returns a manager whose connections end with ctx. The caller must call Run.
func NewManager(ctx context.Context, cache *routes.Cache, limits Limits, tls TLSOptions) *Manager {
	return &Manager{ctx: ctx, routes: cache, limits: limits, tls: tls, quotas: newQuotaClient(), groups: map[groupKey]*Group{}}
}

// GetGroup returns the connections of user to the cell at address.
func (m *Manager) GetGroup(address *routes.Cell, user *auth.User) *Group {
	key := groupKey{address, user.Name}
	m.mutex.RLock()
	group := m.groups[key]
	m.mutex.RUnlock()
	if group != nil {
		return group
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.groups[key] == nil {
		m.groups[key] = m.newGroup(address, user)
	}
	return m.groups[key]
}

// Run renews the shares of the router with that name, and closes unused connections. When the manager's context ends, it closes all.
func (m *Manager) Run(coordinator cellshiftv1connect.RouteServiceClient, name string) {
	var maintenance sync.WaitGroup
	maintenance.Go(m.runMaintenance)
	maintenance.Go(m.restoreGuards)
	returnQuotas := m.quotas.renewQuotas(m.ctx, coordinator, name, m.routes.IsCurrent)
	maintenance.Wait()
	returnQuotas()
}

func (m *Manager) runMaintenance() {
	for pg.Sleep(m.ctx, maintenanceInterval) == nil {
		m.closeUnused()
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, group := range m.groups {
		group.closeServers()
	}
}

func (m *Manager) closeUnused() {
	var obsolete []groupKey
	timeout := idleTimeout
	if !m.quotas.isConnected() {
		// The backends show the coordinator that the router is alive, and still has its shares.
		timeout = noIdleTimeout
	}
	m.mutex.RLock()
	for key, group := range m.groups {
		if m.routes.GetCell(key.address.Name) == key.address {
			group.Catalog.followCoordinator(group.closeIdle(timeout) > 0)
		} else if group.closeIdle(0) == 0 {
			group.closeServers()
			obsolete = append(obsolete, key)
		}
	}
	m.mutex.RUnlock()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, key := range obsolete {
		delete(m.groups, key)
	}
	usedCells := map[domain.CellName]bool{}
	for key := range m.groups {
		usedCells[key.address.Name] = true
	}
	m.quotas.removeCells(func(cell domain.CellName) bool { return !usedCells[cell] && m.routes.GetCell(cell) == nil })
}
