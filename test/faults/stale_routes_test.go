//go:build linux

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

// Each router is one application server's route cache. Half of them never hear of a cutover.
func TestStaleRoutesNeitherWriteToTheFencedCellNorReadOldData(t *testing.T) {
	t.Parallel()
	routerCount := selectSize(4, 200)
	e := newEnvironment(t, environmentOptions{hasProxies: true, cluster: []testcluster.Option{
		testcluster.WithSetting("max_connections", selectSize("400", "2000")),
		func(options *local.Options) { options.Routers = routerCount },
	}})
	writesPerRouter, readsPerRouter := selectSize(30.0, 10.0), selectSize(60.0, 20.0)
	startRouterClients := func(first, last int, writeRate float64) *workload.Group {
		count := last - first
		return e.startGroup(workload.Clients{
			Tenants: e.dataset.MovingTenants, DSNs: e.ListRouterDSNs()[first:last], WriterCount: count, ReaderCount: count,
			WritesPerSecond: float64(count) * writeRate, ReadsPerSecond: float64(count) * readsPerRouter,
		})
	}
	staleCount := routerCount / 2
	// A refused write corrects a router's route at once. Without writes, only the read guard does.
	staleReaders := startRouterClients(0, staleCount/2, 0)
	staleWriters := startRouterClients(staleCount/2, staleCount, writesPerRouter)
	current := startRouterClients(staleCount, routerCount, writesPerRouter)
	direct := e.startClients(e.dataset.MovingTenants, workload.AccessDirect, selectSize(30.0, 200.0))
	e.waitForService(staleWriters)
	e.network.Partition(e.listNames(local.RoleRouter)[:staleCount], e.listNames(local.RoleController))

	cutovers := selectSize(3, 21)
	for index := range cutovers {
		// Reverse replication keeps the old copy nearly current, which would hide most stale reads.
		e.waitForCutover(e.startMove(&cellshiftv1.MoveOptions{NoReverse: index%3 != 2}))
		e.waitForService(current)
		e.waitForService(direct)
		e.requireWritesRefused(getOtherCell(e.getOwner()))
	}
	e.network.Heal()
	e.waitForService(staleWriters)
	report := e.checkModel()
	require.Positive(t, direct.GetSummary().RefusedCount, "no direct client met the fence")
	require.Positive(t, staleReaders.GetSummary().Reads.Count)
	t.Logf("%d routers, %d cut off, %d cutovers, %d operations\ncut-off readers: %+v\ncut-off writers: %+v\ncurrent: %+v\ndirect: %+v",
		routerCount, staleCount, cutovers, report.OperationCount,
		staleReaders.GetSummary(), staleWriters.GetSummary(), current.GetSummary(), direct.GetSummary())
}
