// Package move_test moves tenants on real clusters, through the CLI.
package move_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

// The tenant that moves, in every test.
const (
	tenant   = "1"
	tenantID = history.TenantID(1)

	movingRowCount = 20_000
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// withSmallChunks gives small tables many chunks.
var withSmallChunks = testcluster.WithArguments(local.RoleMover, "--chunk-size", "64KiB")

// loadedCluster is a cluster on which the tenant and both cells' neighbours read and write.
type loadedCluster struct {
	*testcluster.Cluster
	t       *testing.T
	dataset *workload.Dataset
	traffic *workload.Traffic
	// tenantClients are the moving tenant's clients.
	tenantClients *workload.Group
}

func startLoadedCluster(t *testing.T, options ...testcluster.Option) *loadedCluster {
	t.Helper()
	cluster := &loadedCluster{t: t, Cluster: testcluster.Start(t, append(options, withSmallChunks)...)}
	neighbours := workload.Neighbours{TenantCount: 5, RowCount: 5000}
	cluster.dataset = workload.NewDataset(workload.Options{TableCount: 12, MovingRowCount: movingRowCount, ParentChurn: true, Neighbours: []workload.Neighbours{neighbours, neighbours}})
	require.NoError(t, cluster.dataset.Seed(t.Context(), []domain.DSN{cluster.GetAppDSN(1), cluster.GetAppDSN(2)}))
	cluster.RegisterCells(string(cluster.dataset.GetTenancyFile()))

	var err error
	cluster.traffic, err = workload.NewTraffic(cluster.dataset, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.traffic.Stop()) })
	for _, tenants := range append(cluster.dataset.Neighbours, cluster.dataset.MovingTenants) {
		cluster.tenantClients, err = cluster.traffic.Start(t.Context(), workload.Clients{Tenants: tenants, DSNs: cluster.ListRouterDSNs(), WritesPerSecond: 100, ReadsPerSecond: 100})
		require.NoError(t, err)
	}
	return cluster
}

// waitForWrites returns when the tenant's clients have had more writes acknowledged.
func (cluster *loadedCluster) waitForWrites() {
	cluster.t.Helper()
	expected := cluster.tenantClients.GetSummary().Writes.Count + 30
	cluster.WaitUntil(func(context.Context) error {
		if count := cluster.tenantClients.GetSummary().Writes.Count; count < expected {
			return fmt.Errorf("%d writes are acknowledged, expected %d", count, expected)
		}
		return nil
	})
}

// checkHistory stops the clients, and requires that the tenant was writable and all guarantees held.
func (cluster *loadedCluster) checkHistory() *history.Report {
	cluster.t.Helper()
	cluster.waitForWrites()
	report, err := cluster.traffic.Check(cluster.t.Context(), []domain.DSN{cluster.GetAdminDSN(1), cluster.GetAdminDSN(2)})
	require.NoError(cluster.t, err)
	require.NoError(cluster.t, report.GetError())
	return report
}

// requireNoLeftovers requires that neither cell has a slot or any record of a move.
func requireNoLeftovers(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		cluster.WaitUntil(func(context.Context) error {
			if count := pgtest.QueryValue[int](t, cluster.GetAdminDSN(cellNumber), `SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical'`); count > 0 {
				return fmt.Errorf("cell %d has %d slots", cellNumber, count)
			}
			return nil
		})
		for _, table := range []string{"chunk", "spooled_change", "detached_parent", "removed_edge", "imported_shared_row", "assignment_request"} {
			require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAdminDSN(cellNumber), "SELECT count(*) FROM cellshift."+table), "rows in %s of cell %d", table, cellNumber)
		}
	}
}
