package pool

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/router/auth"
	"github.com/cellshift/cellshift/internal/router/routes"
)

const (
	monitorInterval = 200 * time.Millisecond
	// primaryTimelineSQL is the primary's timeline, in hexadecimal.
	primaryTimelineSQL = "pg_catalog.left(pg_catalog.pg_walfile_name(pg_catalog.pg_current_wal_lsn()), 8)"
	// roleSQL reports a standby's timeline late, never early: the control file follows replay.
	roleSQL = `SELECT pg_catalog.pg_is_in_recovery(), CASE WHEN pg_catalog.pg_is_in_recovery()
		THEN pg_catalog.to_hex(GREATEST((pg_catalog.pg_control_checkpoint()).timeline_id, (pg_catalog.pg_control_recovery()).min_recovery_end_timeline))
		ELSE ` + primaryTimelineSQL + ` END`
)

// Group holds one role's connections to the servers of one cell, and follows a promotion.
type Group struct {
	Address *routes.Cell
	Types   TypeCatalog
	Catalog StateCatalog

	cancel      context.CancelFunc
	routes      *routes.Cache
	servers     []*Server
	primary     atomic.Pointer[Server]
	nextStandby atomic.Uint64

	mutex           sync.Mutex
	primaryTimeline uint64
	loginParameters map[string]Parameters

	probeMutex  sync.Mutex
	probe       probe
	probeUsedAt time.Time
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
	// isProbed is true once the first query of the role has ended.
	isProbed atomic.Bool
}

func newGroup(ctx context.Context, cache *routes.Cache, address *routes.Cell, user *auth.User, limits Limits, tls TLSOptions, names *SettingNames) *Group {
	ctx, cancel := context.WithCancel(ctx)
	group := &Group{Address: address, cancel: cancel, routes: cache, loginParameters: map[string]Parameters{}}
	group.Types.group, group.Catalog.group, group.Catalog.learned = group, group, names
	group.Catalog.code.Store(unknownCode)
	for _, host := range address.Hosts {
		target := endpoint{host: host, database: address.Database, user: user, tls: tls}
		group.servers = append(group.servers, &Server{Pool: newPool(ctx, target, limits, &group.Catalog), group: group})
	}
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

// GetPrimary returns the server that was last seen as the primary with the highest timeline.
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

func (s *Server) monitorRole() {
	var connection probe
	defer connection.closeConnection()
	for {
		row, err := connection.queryRow(s, roleSQL)
		switch {
		case err != nil:
			s.standbyTimeline.Store(0)
			s.monitorError.Store(&err)
		case row[0] == "t":
			s.monitorError.Store(nil)
			s.standbyTimeline.Store(parseTimeline(row[1]))
		default:
			s.monitorError.Store(nil)
			s.standbyTimeline.Store(0)
			s.group.recordPrimary(s, parseTimeline(row[1]))
		}
		s.isProbed.Store(true)
		if pg.Sleep(s.ctx, monitorInterval) != nil {
			return
		}
	}
}

func parseTimeline(hexadecimal string) uint64 {
	timeline, _ := strconv.ParseUint(hexadecimal, 16, 32) // Zero, the result of a failure, is below every timeline.
	return timeline
}

// recordPrimary ignores a deposed primary that is still running.
func (g *Group) recordPrimary(server *Server, timeline uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if timeline <= g.primaryTimeline {
		return
	}
	g.primaryTimeline = timeline
	if previous := g.primary.Swap(server); previous != nil && previous != server {
		slog.Info("following promotion", "cell", g.Address.Name, "primary", server.target.host, "timeline", timeline)
		previous.closeBackends()
	}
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
	parameters.Values = maps.Clone(parameters.Values)
	g.loginParameters[settings.key.Value()] = parameters
}

// QueryPrimary runs the router's own SQL on a connection that no client uses.
func (g *Group) QueryPrimary(sql string) ([][]string, error) {
	primary, err := g.GetPrimary()
	if err != nil {
		return nil, err
	}
	g.probeMutex.Lock()
	defer g.probeMutex.Unlock()
	if g.probe.backend != nil && !g.probe.backend.IsSilent() {
		g.probe.closeConnection()
	}
	g.probeUsedAt = time.Now()
	return g.probe.queryRows(primary, sql)
}

func (g *Group) closeIdleProbe(timeout time.Duration) {
	if !g.probeMutex.TryLock() {
		return
	}
	defer g.probeMutex.Unlock()
	if time.Since(g.probeUsedAt) >= timeout {
		g.probe.closeConnection()
	}
}

// replaceBackends gives later requests and logins the current defaults of ALTER ROLE and ALTER DATABASE.
func (g *Group) replaceBackends() {
	for _, server := range g.servers {
		server.replaceBackends()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	clear(g.loginParameters)
}

func (g *Group) closeIdle(timeout time.Duration) (openCount int) {
	g.closeIdleProbe(min(timeout, probeIdleTimeout))
	for _, server := range g.servers {
		openCount += server.closeIdle(timeout)
	}
	return openCount
}

func (g *Group) closeServers() {
	g.cancel()
	for _, server := range g.servers {
		server.closeBackends()
	}
	go func() {
		g.probeMutex.Lock()
		defer g.probeMutex.Unlock()
		g.probe.closeConnection()
	}()
}

// probe is a connection outside the pools, so that it never waits for clients.
type probe struct {
	backend *Backend
	server  *Server
}

func (p *probe) queryRows(server *Server, sql string) (rows [][]string, err error) {
	if p.server != server {
		p.closeConnection()
		p.backend, err = openBackend(server.ctx, server.target)
		if err != nil {
			return nil, err
		}
		p.server = server
	}
	rows, err = p.backend.Query(sql)
	if err != nil {
		p.closeConnection()
	}
	return rows, err
}

// queryRow runs sql, which must return exactly one row.
func (p *probe) queryRow(server *Server, sql string) ([]string, error) {
	rows, err := p.queryRows(server, sql)
	if err != nil {
		return nil, err
	}
	return rows[0], nil
}

func (p *probe) closeConnection() {
	if p.backend != nil {
		_ = p.backend.Close()
	}
	*p = probe{}
}
