// Package local runs a whole deployment on loopback, one process per node:
// controllers, movers, routers and PostgreSQL cells. It serves `cellshift local`,
// the demo, the tests and the benchmarks.
package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/postgres"
)

const (
	nodeShutdownTimeout = 5 * time.Second
	cleanupTimeout      = time.Minute
)

// Cluster is a created cluster. Its processes may or may not be running.
type Cluster struct {
	Version   int    `json:"version"`
	Directory string `json:"-"`
	// Executable is the cellshift binary that nodes start from, or "" for the running program.
	Executable      string            `json:"-"`
	Detached        bool              `json:"detached"`
	Token           string            `json:"token"`
	AppPassword     string            `json:"app_password"`
	ProxyPortOffset int               `json:"proxy_port_offset,omitempty"`
	Nodes           []*Node           `json:"nodes"`
	Cells           []*postgres.Group `json:"cells"`

	ports *freeport.Range
}

// Create starts a new cluster and returns when every process is ready. Each cell has
// an empty Database and is not registered. After a failure only the logs remain.
func Create(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	ports := &freeport.Range{}
	if options.BasePort == 0 {
		var err error
		ports, err = freeport.Reserve(options.GetPortCount())
		if err != nil {
			return nil, err
		}
		options.BasePort = ports.First
	}
	cluster, err := prepareCluster(options)
	if err != nil {
		ports.Release()
		return nil, err
	}
	cluster.ports = ports
	err = cluster.startProcesses(ctx, func(group *postgres.Group, ctx context.Context) error {
		if err := group.Initialize(ctx); err != nil {
			return err
		}
		return group.CreateDatabase(ctx, Database)
	})
	if err != nil {
		return nil, errors.Join(err, cluster.deleteData(ctx))
	}
	return cluster, nil
}

func prepareCluster(options Options) (*Cluster, error) {
	cluster, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.checkDirectoryUnused(); err != nil {
		return nil, err
	}
	lastPort := options.BasePort + options.GetPortCount() - 1
	for port := options.BasePort; port <= lastPort; port++ {
		if err := freeport.CheckAvailable(port); err != nil {
			return nil, fmt.Errorf("the cluster needs ports %d to %d; choose another base port: %w", options.BasePort, lastPort, err)
		}
	}
	return cluster, cluster.writeFiles()
}

// Start starts every process that is not running, and returns when all are ready.
// A deposed primary returns as a standby.
func (c *Cluster) Start(ctx context.Context) error {
	return c.startProcesses(ctx, (*postgres.Group).Start)
}

func (c *Cluster) startProcesses(ctx context.Context, startGroup func(*postgres.Group, context.Context) error) error {
	tasks, ctx := errgroup.WithContext(ctx)
	for _, group := range c.Cells {
		tasks.Go(func() error { return startGroup(group, ctx) })
	}
	for _, node := range c.Nodes {
		tasks.Go(func() error { return c.StartNode(ctx, node) })
	}
	return tasks.Wait()
}

// Stop shuts every process down cleanly. The data stays.
func (c *Cluster) Stop(ctx context.Context) error {
	// Movers and routers go first, so that they can reach the controllers while they stop.
	var err error
	for _, nodes := range [][]*Node{slices.Concat(c.ListNodes(RoleMover), c.ListNodes(RoleRouter)), c.ListNodes(RoleController)} {
		err = errors.Join(err, runConcurrently(nodes, func(node *Node) error {
			// After SIGTERM, a router would wait for its clients.
			return c.GetProcess(node.Name).Stop(ctx, syscall.SIGINT, nodeShutdownTimeout)
		}))
	}
	return errors.Join(err, runConcurrently(c.Cells, func(group *postgres.Group) error { return group.Stop(ctx) }))
}

// Crash ends every process at once. The data stays.
func (c *Cluster) Crash(ctx context.Context) error {
	return errors.Join(
		runConcurrently(c.Nodes, func(node *Node) error { return c.GetProcess(node.Name).Kill(ctx) }),
		runConcurrently(c.Cells, func(group *postgres.Group) error { return group.Crash(ctx) }))
}

// Delete ends every process, also if ctx is cancelled, and removes the cluster's files.
// It removes the directory if that is then empty.
func (c *Cluster) Delete(ctx context.Context) error {
	if err := c.deleteData(ctx); err != nil {
		return err
	}
	for _, status := range c.ListProcesses() {
		if err := removePaths(status.LogFile); err != nil {
			return err
		}
	}
	_ = os.Remove(c.Directory) // It can hold the user's files.
	return nil
}

func (c *Cluster) deleteData(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if err := c.Crash(ctx); err != nil {
		return err
	}
	if c.ports != nil {
		c.ports.Release()
	}
	paths := c.listDataPaths()
	for _, status := range c.ListProcesses() {
		paths = append(paths, c.GetProcess(status.Name).PIDFile)
	}
	return removePaths(paths...)
}

// FindCell returns the servers of the cell with name.
func (c *Cluster) FindCell(name domain.CellName) (*postgres.Group, error) {
	for index, group := range c.Cells {
		if c.GetCellName(index+1) == name {
			return group, nil
		}
	}
	return nil, fmt.Errorf("the cluster has no cell %q, expected cell-1 to cell-%d", name, len(c.Cells))
}

func runConcurrently[Item any](items []Item, run func(Item) error) error {
	var tasks errgroup.Group
	for _, item := range items {
		tasks.Go(func() error { return run(item) })
	}
	return tasks.Wait()
}
