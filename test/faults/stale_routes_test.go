//go:build linux

package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/localcluster"
	"github.com/cellshift/cellshift/internal/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

// Each router is one application server's route cache. A third of them never hear of a cutover.
func TestStaleRoutesNeitherWriteToTheFencedCellNorReadOldData(t *testing.T) {
	t.Parallel()
	routerCount := selectSize(3, 200)
	e := newEnvironment(t, environmentOptions{hasProxies: true, cluster: []testcluster.Option{
		testcluster.WithSetting("max_connections", selectSize("400", "2000")),
		func(options *localcluster.Options) { options.Routers = routerCount },
	}})
	staleCount := routerCount / 3
	startRouterClients := func(first, last int) *workload.Group {
		count := last - first
		return e.startGroup(workload.Clients{
			Tenants: e.dataset.MovingTenants, DSNs: e.ListRouterDSNs()[first:last], WriterCount: count, ReaderCount: count,
			WritesPerSecond: float64(count) * selectSize(30.0, 10.0), ReadsPerSecond: float64(count) * selectSize(60.0, 20.0),
		})
	}
	stale, current := startRouterClients(0, staleCount), startRouterClients(staleCount, routerCount)
	direct := e.startClients(e.dataset.MovingTenants, workload.AccessDirect, selectSize(30.0, 200.0))
	e.waitForService(stale)
	e.network.Partition(e.listNames(localcluster.RoleRouter)[:staleCount], e.listNames(localcluster.RoleController))

	cutovers := selectSize(3, 21)
	for range cutovers {
		e.completeMove()
		e.waitForService(current)
		e.waitForService(direct)
		e.requireWritesRefused(getOtherCell(e.getOwner()))
	}
	e.network.Heal()
	e.waitForService(stale)
	report := e.checkModel()
	require.Positive(t, direct.GetSummary().RefusedCount, "no direct client met the fence")
	t.Logf("%d routers, %d cut off, %d cutovers, %d operations\ncut off: %+v\ncurrent: %+v\ndirect: %+v",
		routerCount, staleCount, cutovers, report.OperationCount, stale.GetSummary(), current.GetSummary(), direct.GetSummary())
}
