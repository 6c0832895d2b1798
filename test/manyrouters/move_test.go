package manyrouters

import (
	"context"
	"fmt"
	"regexp"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

const routerCount, writesPerSecond = 200, 100

var refusalPattern = regexp.MustCompile(`.*FATAL: +(sorry, too many clients|remaining connection slots).*`)

func TestMain(m *testing.M) { testcluster.Main(m) }

// Every router has clients on both cells, and a local cell's max_connections is 400. Routers that each opened
// one connection for their clients and one for the catalog would leave none for the mover.
func TestMoveBehind200RoutersRefusesNoClient(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), func(options *local.Options) { options.Routers = routerCount })
	neighbours := workload.Neighbours{TenantCount: 5, RowCount: 2000}
	dataset := workload.NewDataset(workload.Options{
		TableCount: 20, MovingRowCount: 10_000, ForeignKeys: true, UUIDKeys: true, Neighbours: []workload.Neighbours{neighbours, neighbours},
	})
	require.NoError(t, dataset.Seed(t.Context(), []domain.DSN{cluster.GetAppDSN(1), cluster.GetAppDSN(2)}))
	cluster.RegisterCells(string(dataset.GetTenancyFile()))

	traffic, err := workload.NewTraffic(dataset, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, traffic.Stop()) })
	var groups []*workload.Group
	for _, clients := range []workload.Clients{
		{Tenants: dataset.MovingTenants, WritesPerSecond: writesPerSecond, ReadsPerSecond: 100},
		{Tenants: dataset.Neighbours[0], WritesPerSecond: 50},
		{Tenants: dataset.Neighbours[1], WritesPerSecond: 50},
	} {
		clients.DSNs, clients.WriterCount, clients.ReaderCount = cluster.ListRouterDSNs(), routerCount, routerCount
		group, err := traffic.Start(t.Context(), clients)
		require.NoError(t, err)
		groups = append(groups, group)
	}
	waitForWritesOnEveryRouter(cluster, groups)
	requireNoRefusedLogin(t, cluster)

	tenant := workload.GetTenantKey(dataset.MovingTenants[0])
	cluster.MustRun("move", "start", string(tenant), "--to", "cell-2")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	traffic.Log.RecordMove(dataset.MovingTenants[0], history.CellIndex(1))
	waitForWritesOnEveryRouter(cluster, groups)

	// The check also fails on any error of a neighbour.
	report, err := traffic.Check(t.Context(), []domain.DSN{cluster.GetAdminDSN(1), cluster.GetAdminDSN(2)})
	require.NoError(t, err)
	require.NoError(t, report.GetError())
	errorCounts := groups[0].GetSummary().ErrorCounts
	// A transaction that spans the flip cannot always be replayed, and a writer has at most one.
	maxRefusalCount := routerCount
	if *testcluster.ChecksTimeLimits {
		maxRefusalCount = writesPerSecond / 4
	}
	t.Logf("errors of the moving tenant: %v", errorCounts)
	require.LessOrEqual(t, errorCounts[pgerrcode.SerializationFailure], int64(maxRefusalCount), "errors with SQLSTATE 40001")
	delete(errorCounts, pgerrcode.SerializationFailure)
	require.Empty(t, errorCounts)
	requireNoRefusedLogin(t, cluster)
}

// waitForWritesOnEveryRouter relies on the schedule, which gives a group's clients their requests in rotation.
func waitForWritesOnEveryRouter(cluster *testcluster.Cluster, groups []*workload.Group) {
	var expectedCounts []int64
	for _, group := range groups {
		expectedCounts = append(expectedCounts, group.GetSummary().Writes.Count+routerCount*5/4) // Some requests write several rows.
	}
	for index, group := range groups {
		cluster.WaitUntil(func(context.Context) error {
			if summary := group.GetSummary(); summary.Writes.Count < expectedCounts[index] {
				return fmt.Errorf("group %d has %d acknowledged writes, expected %d; errors: %v", index, summary.Writes.Count, expectedCounts[index], summary.ErrorCounts)
			}
			return nil
		})
	}
}

// requireNoRefusedLogin also detects the refusals that a router or the mover hid by a retry.
func requireNoRefusedLogin(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for _, cell := range cluster.Cells {
		refusals := refusalPattern.FindAllString(cluster.ReadLog(cell.GetPrimary().Name), 3)
		require.Empty(t, refusals, "%s ran out of connections", cell.GetPrimary().Name)
	}
}
