package pool

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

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

// TLSOptions configure connections to cells, with libpq's meanings.
type TLSOptions struct {
	Mode                string
	RootCertificateFile string
}

type groupKey struct {
	address *routes.Cell
	user    string
}

// Manager creates groups on demand, and closes those of cells whose address is obsolete.
type Manager struct {
	SettingNames SettingNames

	ctx    context.Context
	routes *routes.Cache
	limits Limits
	tls    TLSOptions

	mutex  sync.RWMutex
	groups map[groupKey]*Group
}

// NewManager returns a manager whose connections end with ctx. The caller must call Run.
func NewManager(ctx context.Context, cache *routes.Cache, limits Limits, tls TLSOptions) *Manager {
	return &Manager{ctx: ctx, routes: cache, limits: limits, tls: tls, groups: map[groupKey]*Group{}}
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
		m.groups[key] = newGroup(m.ctx, m.routes, address, user, m.limits, m.tls, &m.SettingNames)
	}
	return m.groups[key]
}

// Run closes unused connections until the manager's context ends, and then all of them.
func (m *Manager) Run() {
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
	m.mutex.RLock()
	for key, group := range m.groups {
		if m.routes.GetCell(key.address.Name) == key.address {
			group.closeIdle(idleTimeout)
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
}
