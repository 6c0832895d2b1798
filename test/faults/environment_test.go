//go:build linux

package faults

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/freeport"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/faultproxy"
	"github.com/cellshift/cellshift/test/testcluster"
)

// environment is a seeded cluster of two cells, with one tenant that moves between them.
type environment struct {
	*testcluster.Cluster
	t *testing.T
	// network is nil unless environmentOptions.hasProxies is set.
	network *faultproxy.Network
	dataset *workload.Dataset
	traffic *workload.Traffic
	tenant  domain.TenantKey
	// neighbourClients has one group for each cell, after startTraffic.
	neighbourClients []*workload.Group
	directClients    *workload.Group

	routeMutex sync.Mutex
	// epoch is that of the last cutover that the history has recorded.
	epoch int64
}

type environmentOptions struct {
	hasProxies bool
	cluster    []testcluster.Option
}

// newEmptyEnvironment has no tables, registered cells or traffic.
func newEmptyEnvironment(t *testing.T, options environmentOptions) *environment {
	e := &environment{t: t, epoch: 1}
	var started atomic.Pointer[testcluster.Cluster]
	if options.hasProxies {
		e.network = faultproxy.NewNetwork(func() map[string]int { return listNodePIDs(started.Load()) })
		t.Cleanup(e.network.Close)
		options.cluster = append(options.cluster, e.addProxies)
	}
	e.Cluster = testcluster.Start(t, append(options.cluster, testcluster.WithArguments(local.RoleMover, "--chunk-size", "512KiB"))...)
	started.Store(e.Cluster)
	return e
}

func newEnvironment(t *testing.T, options environmentOptions) *environment {
	e := newEmptyEnvironment(t, options)
	neighbours := workload.Neighbours{TenantCount: 10, RowCount: 5_000}
	e.dataset = workload.NewDataset(workload.Options{
		TableCount: 12, ParentChurn: true, SharedRows: true,
		MovingRowCount: selectSize[int64](10_000, 30_000), Neighbours: []workload.Neighbours{neighbours, neighbours},
	})
	e.tenant = workload.GetTenantKey(e.dataset.MovingTenants[0])
	require.NoError(t, e.dataset.Seed(t.Context(), e.listAppDSNs()))
	e.RegisterGuardedCells(string(e.dataset.GetTenancyFile()))

	var err error
	e.traffic, err = workload.NewTraffic(e.dataset, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.traffic.Stop()) })
	e.followRoute()
	return e
}

// addProxies puts a proxy in front of every port of the cluster that options describes.
func (e *environment) addProxies(options *local.Options) {
	portCount := options.GetPortCount()
	ports, err := freeport.Reserve(2 * portCount)
	require.NoError(e.t, err)
	e.t.Cleanup(ports.Release)
	options.BasePort, options.ProxyPortOffset = ports.First, portCount
	names, err := options.GetNamesByPort()
	require.NoError(e.t, err)
	for port, name := range names {
		require.NoError(e.t, e.network.AddProxy(freeport.FormatAddress(port+portCount), name, freeport.FormatAddress(port)))
	}
}

func listNodePIDs(cluster *testcluster.Cluster) map[string]int {
	pids := map[string]int{}
	for _, node := range cluster.Nodes {
		if pid := cluster.GetProcess(node.Name).GetPID(); pid != 0 {
			pids[node.Name] = pid
		}
	}
	return pids
}

func (e *environment) listAppDSNs() []domain.DSN { return []domain.DSN{e.GetAppDSN(1), e.GetAppDSN(2)} }

func (e *environment) listNames(role local.Role) []string {
	var names []string
	for _, status := range e.ListProcesses() {
		if status.Role == role {
			names = append(names, status.Name)
		}
	}
	return names
}

func (e *environment) listServerNames(cellNumber int) []string {
	var names []string
	for _, server := range e.Cells[cellNumber-1].Servers {
		names = append(names, server.Name)
	}
	return names
}

// startClients runs clients that read twice as often as they write. Through the routers, the moving tenant
// also has overlapping long writers, and its neighbours have one.
func (e *environment) startClients(tenants []history.TenantID, access workload.Access, writesPerSecond float64) *workload.Group {
	clients := workload.Clients{
		Tenants: tenants, Access: access, DSNs: e.ListRouterDSNs(), WritesPerSecond: writesPerSecond, ReadsPerSecond: 2 * writesPerSecond,
	}
	switch {
	case access != workload.AccessRouter:
		clients.DSNs = e.listAppDSNs()
	case e.dataset.IsMovingTenant(tenants[0]):
		clients.LongWriterCount = 4
	default:
		clients.LongWriterCount = 1
	}
	return e.startGroup(clients)
}

func (e *environment) startGroup(clients workload.Clients) *workload.Group {
	group, err := e.traffic.Start(e.t.Context(), clients)
	require.NoError(e.t, err)
	return group
}

// startTraffic runs the tenant's clients, through the routers and directly, and the neighbours'.
// It returns the tenant's router clients, which write at writesPerSecond.
func (e *environment) startTraffic(writesPerSecond float64) *workload.Group {
	for _, neighbours := range e.dataset.Neighbours {
		e.neighbourClients = append(e.neighbourClients, e.startClients(neighbours, workload.AccessRouter, writesPerSecond/4))
	}
	e.directClients = e.startClients(e.dataset.MovingTenants, workload.AccessDirect, writesPerSecond/8)
	return e.startClients(e.dataset.MovingTenants, workload.AccessRouter, writesPerSecond)
}
