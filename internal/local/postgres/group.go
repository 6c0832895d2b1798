// Package postgres runs private PostgreSQL servers on loopback: a primary and its
// standbys, with crash, restart and promotion. Under root the servers run as an
// unprivileged user.
package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
)

// GroupOptions describes a primary and its standbys.
type GroupOptions struct {
	// Name is the first server's name. The others are Name-standby-1, Name-standby-2, ...
	Name string
	// Directory gets a subdirectory, a log and a pid file for each server.
	Directory string
	// BinDirectory is passed to pginstall.FindInstallation.
	BinDirectory string
	// FirstPort is the first of Standbys+1 consecutive ports.
	FirstPort int
	Standbys  int
	// Synchronous makes a commit wait for any one standby.
	Synchronous bool
	Settings    Settings
	// AppPassword is the password of AppRole. The default is random.
	AppPassword string
	Detached    bool
}

// Group is a primary with its physical standbys. Like a Server, it can be stored as JSON.
type Group struct {
	// Servers keep their names and indexes across promotions; the first starts as the primary.
	Servers      []*Server `json:"servers"`
	AppPassword  string    `json:"app_password"`
	MajorVersion int       `json:"major_version"`
}

// NewGroup describes a group. Initialize creates it.
func NewGroup(options GroupOptions) (*Group, error) {
	installation, err := pginstall.FindInstallation(options.BinDirectory)
	if err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	group := &Group{AppPassword: options.AppPassword, MajorVersion: installation.MajorVersion}
	if group.AppPassword == "" {
		group.AppPassword = rand.Text()
	}
	adminPassword := rand.Text()
	for index := range options.Standbys + 1 {
		name := options.getServerName(index)
		settings := getReplicationSettings(options, index, adminPassword)
		if installation.MajorVersion >= 18 {
			// Before version 18, max_replication_slots is also the limit of origins.
			settings["max_active_replication_origins"] = defaultSettings["max_replication_slots"]
		}
		maps.Copy(settings, options.Settings)
		group.Servers = append(group.Servers, &Server{
			Name: name, Directory: filepath.Join(directory, name), BinDirectory: installation.BinDirectory,
			Port: options.FirstPort + index, AdminPassword: adminPassword, Settings: settings, Detached: options.Detached,
		})
	}
	return group, nil
}

func (o GroupOptions) getServerName(serverIndex int) string {
	if serverIndex == 0 {
		return o.Name
	}
	return o.Name + "-standby-" + strconv.Itoa(serverIndex)
}

// getReplicationSettings makes the server with serverIndex, whenever it is a standby,
// follow whichever other server is the primary.
func getReplicationSettings(options GroupOptions, serverIndex int, adminPassword string) Settings {
	if options.Standbys == 0 {
		return Settings{}
	}
	var hosts, ports, names []string
	for index := range options.Standbys + 1 {
		if index != serverIndex {
			hosts, ports = append(hosts, freeport.Host), append(ports, strconv.Itoa(options.FirstPort+index))
			names = append(names, pg.QuoteIdentifier(options.getServerName(index)))
		}
	}
	settings := Settings{
		"primary_conninfo": fmt.Sprintf("host=%s port=%s user=%s password=%s target_session_attrs=primary connect_timeout=2",
			strings.Join(hosts, ","), strings.Join(ports, ","), AdminRole, adminPassword),
		"wal_keep_size":               "1GB",
		"wal_retrieve_retry_interval": "200ms",
		"hot_standby_feedback":        "on",
	}
	if options.Synchronous {
		// A wildcard would also match logical replication clients and pg_basebackup.
		settings["synchronous_standby_names"] = "ANY 1 (" + strings.Join(names, ", ") + ")"
	}
	return settings
}

// Initialize creates and starts the servers, with the ordinary role AppRole.
func (g *Group) Initialize(ctx context.Context) error {
	primary := g.Servers[0]
	if err := primary.initializePrimary(ctx); err != nil {
		return err
	}
	if err := g.Start(ctx); err != nil {
		return err
	}
	return primary.executeSQL(ctx, "CREATE ROLE "+AppRole+" LOGIN PASSWORD "+pg.QuoteLiteral(g.AppPassword))
}

// CreateDatabase creates an empty database that AppRole owns.
func (g *Group) CreateDatabase(ctx context.Context, name string) error {
	return g.GetPrimary().executeSQL(ctx, "CREATE DATABASE "+pg.QuoteIdentifier(name)+" OWNER "+AppRole)
}

// DropDatabase ends the sessions of a database and drops it, with its inactive replication slots.
func (g *Group) DropDatabase(ctx context.Context, name string) error {
	return g.GetPrimary().executeSQL(ctx, "DROP DATABASE IF EXISTS "+pg.QuoteIdentifier(name)+" WITH (FORCE)")
}

// GetAdminDSN returns the superuser's URL for database on whichever server is the primary.
func (g *Group) GetAdminDSN(database string) domain.DSN {
	return FormatDSN(AdminRole, g.Servers[0].AdminPassword, database, g.listAddresses()...)
}

// GetAppDSN is like GetAdminDSN for AppRole.
func (g *Group) GetAppDSN(database string) domain.DSN {
	return FormatDSN(AppRole, g.AppPassword, database, g.listAddresses()...)
}

func (g *Group) listAddresses() []string {
	var addresses []string
	for _, server := range g.Servers {
		addresses = append(addresses, server.GetAddress())
	}
	return addresses
}

// GetPrimary returns the server, running or not, that was promoted last.
func (g *Group) GetPrimary() *Server {
	primary := g.Servers[0]
	for _, server := range g.Servers[1:] {
		if server.isPrimary() && (!primary.isPrimary() || server.getTimelineFileName() > primary.getTimelineFileName()) {
			primary = server
		}
	}
	return primary
}

func (s *Server) isPrimary() bool { return s.hasData() && !s.IsStandby() }

// ListStandbys returns every server other than GetPrimary.
func (g *Group) ListStandbys() []*Server {
	primary := g.GetPrimary()
	return slices.DeleteFunc(slices.Clone(g.Servers), func(server *Server) bool { return server == primary })
}

// Start starts every server that is not running, and waits until the standbys stream.
// A deposed primary, or a server without data, is first replaced by a base backup.
func (g *Group) Start(ctx context.Context) error {
	if err := g.GetPrimary().Start(ctx); err != nil {
		return err
	}
	return g.startStandbys(ctx, func(server *Server) bool { return !server.IsStandby() })
}

func (g *Group) startStandbys(ctx context.Context, needsClone func(*Server) bool) error {
	primary := g.GetPrimary()
	tasks, ctx := errgroup.WithContext(ctx)
	for _, standby := range g.ListStandbys() {
		tasks.Go(func() error {
			if needsClone(standby) {
				if err := standby.clonePrimary(ctx, primary); err != nil {
					return err
				}
			}
			if err := standby.Start(ctx); err != nil {
				return err
			}
			return process.WaitUntil(ctx, func() error { return checkStreaming(ctx, primary, standby) })
		})
	}
	return tasks.Wait()
}

func checkStreaming(ctx context.Context, primary, standby *Server) error {
	var isStreaming bool
	err := primary.executeSQL(ctx, `SELECT EXISTS (SELECT FROM pg_stat_replication
		WHERE state = 'streaming' AND application_name = `+pg.QuoteLiteral(standby.Name)+")", &isStreaming)
	if err == nil && !isStreaming {
		return fmt.Errorf("%s is not streaming from %s; see %s", standby.Name, primary.Name, standby.GetProcess().LogFile)
	}
	return err
}

// Promote crashes the primary, then promotes and returns the running standby that has
// received the most WAL. In a synchronous group with one standby, commits wait until
// Reattach or Start has run.
func (g *Group) Promote(ctx context.Context) (*Server, error) {
	candidates := slices.DeleteFunc(g.ListStandbys(), func(server *Server) bool {
		return !server.IsStandby() || !server.GetProcess().IsRunning()
	})
	if len(candidates) == 0 {
		return nil, fmt.Errorf("%s has no running standby to promote", g.Servers[0].Name)
	}
	if err := g.GetPrimary().Crash(ctx); err != nil {
		return nil, err
	}
	var successor *Server
	maxPosition := int64(-1)
	for _, candidate := range candidates {
		var position int64
		err := candidate.executeSQL(ctx, "SELECT (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint", &position)
		if err != nil {
			return nil, fmt.Errorf("read the WAL position of %s: %w", candidate.Name, err)
		}
		if position > maxPosition {
			successor, maxPosition = candidate, position
		}
	}
	var isPromoted bool
	if err := successor.executeSQL(ctx, "SELECT pg_promote(true, 600)", &isPromoted); err != nil {
		return nil, fmt.Errorf("promote %s: %w", successor.Name, err)
	}
	if !isPromoted {
		return nil, fmt.Errorf("promotion of %s timed out", successor.Name)
	}
	return successor, nil
}

// Reattach replaces every server other than the primary by a base backup of it, and starts them.
func (g *Group) Reattach(ctx context.Context) error {
	return g.startStandbys(ctx, func(*Server) bool { return true })
}

// Stop shuts all servers down cleanly.
func (g *Group) Stop(ctx context.Context) error { return g.stopServers(ctx, (*Server).Stop) }

// Crash stops all servers without a checkpoint.
func (g *Group) Crash(ctx context.Context) error { return g.stopServers(ctx, (*Server).Crash) }

func (g *Group) stopServers(ctx context.Context, stop func(*Server, context.Context) error) error {
	// A primary's shutdown waits until its connected standbys have all WAL.
	err := stop(g.GetPrimary(), ctx)
	for _, standby := range g.ListStandbys() {
		err = errors.Join(err, stop(standby, ctx))
	}
	return err
}
