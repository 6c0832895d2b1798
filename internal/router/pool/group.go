package pool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/routes"
	"github.com/cellshift/cellshift/internal/schema/cellcode"
)

// Group holds one role's connections to the servers of one cell, and follows a promotion.
type Group struct {
	Address *routes.Cell
	Types   TypeCatalog
	Catalog StateCatalog

	cancel      context.CancelFunc
	routes      *routes.Cache
	quotas      *quotaClient
	codeVersion *atomic.Pointer[codeVersion]
	servers     []*Server
	primary     atomic.Pointer[Server]
	nextStandby atomic.Uint64

	mutex           sync.Mutex
	primaryTimeline uint64
	loginParameters map[string]Parameters

	// queryMutex limits QueryPrimary to one connection.
	queryMutex sync.Mutex

	globalTablesWait globalTablesWait
	loginTriggers    loginTriggers
}

// Server is one host of a cell.
type Server struct {
	*Pool
	group *Group
	// standbyTimeline is zero unless the server was last seen in recovery.
	standbyTimeline atomic.Uint64
	// laggingUntil is when reads may try the standby again after a failed barrier.
	laggingUntil      atomic.Pointer[time.Time]
	replayBarrier     barrier
	visibilityBarrier barrier
	monitorError      atomic.Pointer[error]
	// primaryStartTime identifies the server's last run as a primary, and deposedStartTime the last one beside a primary
	// of a later timeline, to which the group never returns. The group's mutex guards both.
	primaryStartTime, deposedStartTime string
	// isProbed is true once the first query of the role has ended.
	isProbed atomic.Bool
}

func (m *Manager) newGroup(address *routes.Cell, user *auth.User) *Group {
	ctx, cancel := context.WithCancel(m.ctx)
	group := &Group{Address: address, cancel: cancel, routes: m.routes, quotas: m.quotas, loginParameters: map[string]Parameters{}}
	group.Types.group, group.Catalog.group, group.Catalog.learned = group, group, &m.SettingNames
	group.loginTriggers.readSlots = make(chan struct{}, maxLoginReadCount)
	group.Catalog.code.Store(cellcode.Unknown)
	for _, host := range address.Hosts {
		target := endpoint{host: host, cell: address, user: user, tls: m.tls}
		group.servers = append(group.servers, &Server{Pool: newPool(ctx, target, m.limits, &group.Catalog, m.quotas.getHost(hostKey{address.Name, host})), group: group})
	}
	group.codeVersion = m.quotas.getCodeVersion(address.Name)
	group.Catalog.initialVersion = group.codeVersion.Load()
	if len(group.servers) == 1 {
		group.primary.Store(group.servers[0])
		return group
	}
	for _, server := range group.servers {
		go server.monitorRole()
	}
	return group
}

// GetGroup returns the group that the server belongs to.
func (s *Server) GetGroup() *Group { return s.group }

// GetPrimary returns the server that was last seen as the primary with the highest timeline, or that has replaced it.
func (g *Group) GetPrimary() (*Server, error) {
	// A probe records the primary before it ends, so the primary is loaded last.
	isProbing := slices.ContainsFunc(g.servers, func(server *Server) bool { return !server.isProbed.Load() })
	if primary := g.primary.Load(); primary != nil {
		return primary, nil
	}
	// A lagging standby can refuse a login that the primary is about to accept.
	if isProbing {
		return nil, fmt.Errorf("no primary is known: %w", ErrUnavailable)
	}
	for _, server := range g.servers {
		if err := server.monitorError.Load(); err != nil {
			return nil, fmt.Errorf("no primary is known: %w", *err)
		}
	}
	return nil, fmt.Errorf("no primary is known: %w", ErrUnavailable)
}

// FindLoginParameters returns what a backend reported under the settings, if StoreLoginParameters saw them.
func (g *Group) FindLoginParameters(settings *Settings) (Parameters, bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	parameters, ok := g.loginParameters[settings.key.Value()]
	return parameters, ok
}

// StoreLoginParameters lets later clients with the same settings log in without a backend.
func (g *Group) StoreLoginParameters(settings *Settings, parameters Parameters) {
	const maxEntryCount = 256
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.loginParameters) == maxEntryCount {
		clear(g.loginParameters)
	}
	g.loginParameters[settings.key.Value()] = parameters.Clone()
}

// QueryPrimary runs the router's own SQL on the primary.
func (g *Group) QueryPrimary(sql string) ([][]string, error) {
	primary, err := g.GetPrimary()
	if err != nil {
		return nil, err
	}
	g.queryMutex.Lock()
	defer g.queryMutex.Unlock()
	return primary.runQuery(sql)
}

// replaceBackends gives later requests and logins the current defaults of ALTER ROLE and ALTER DATABASE, and the current login triggers.
func (g *Group) replaceBackends() {
	for _, server := range g.servers {
		server.replaceBackends()
	}
	g.loginTriggers.version.Add(1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	clear(g.loginParameters)
}

func (g *Group) closeIdle(timeout time.Duration) (openCount int) {
	for _, server := range g.servers {
		openCount += server.closeIdle(timeout)
	}
	return openCount
}

func (g *Group) closeServers() {
	g.cancel()
	for _, server := range g.servers {
		server.closeBackends()
		server.host.removePool(server.Pool)
	}
}
