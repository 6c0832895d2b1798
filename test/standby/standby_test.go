// Package standby_test checks the promises while clients read from lagging standbys and their tenant moves.
package standby_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

var standbyCountPattern = regexp.MustCompile(`(?m)^cellshift_router_standby_requests_total (\S+)`)

func countStandbyRequests(t *testing.T, router *local.Node) float64 {
	response, err := http.Get(router.GetTelemetryURL() + "/metrics")
	require.NoError(t, err)
	defer func() { require.NoError(t, response.Body.Close()) }()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	count, err := strconv.ParseFloat(string(standbyCountPattern.FindSubmatch(metrics)[1]), 64)
	require.NoError(t, err)
	return count
}

func waitForStandbyReads(t *testing.T, cluster *testcluster.Cluster) {
	for _, router := range cluster.ListNodes(local.RoleRouter) {
		expected := countStandbyRequests(t, router) + 100
		cluster.WaitUntil(func(context.Context) error {
			if count := countStandbyRequests(t, router); count < expected {
				return fmt.Errorf("standbys have served %v requests of %s, expected %v", count, router.Name, expected)
			}
			return nil
		})
	}
}

func TestPromisesHoldWithReadsFromLaggingStandbys(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.WithStandby(false), testcluster.WithSetting("recovery_min_apply_delay", "20ms"))
	dataset := workload.NewDataset(workload.Options{TableCount: 8, MovingRowCount: 2000, Neighbours: []workload.Neighbours{{TenantCount: 1, RowCount: 100}, {TenantCount: 1, RowCount: 100}}})
	cells := []domain.DSN{cluster.GetAppDSN(1), cluster.GetAppDSN(2)}
	require.NoError(t, dataset.Seed(t.Context(), cells))
	cluster.RegisterCells(string(dataset.GetTenancyFile()))

	traffic, err := workload.NewTraffic(dataset, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, traffic.Stop()) })
	// Some clients read from the primary, so that the history orders the two kinds of reads.
	var standbyDSNs []domain.DSN
	for _, dsn := range cluster.ListRouterDSNs() {
		standbyDSNs = append(standbyDSNs, dsn+"&cellshift.standby_reads=on")
	}
	for _, dsns := range [][]domain.DSN{standbyDSNs, cluster.ListRouterDSNs()} {
		_, err = traffic.Start(t.Context(), workload.Clients{Tenants: dataset.MovingTenants, DSNs: dsns, WritesPerSecond: 200, ReadsPerSecond: 300, ReaderCount: 12})
		require.NoError(t, err)
	}

	tenant := dataset.MovingTenants[0]
	waitForStandbyReads(t, cluster)
	cluster.MustRun("move", "start", tenant.String(), "--to", "cell-2", "--wait")
	traffic.Log.RecordMove(tenant, 1)
	waitForStandbyReads(t, cluster)
	cluster.MustRun("move", "revert", tenant.String())
	traffic.Log.RecordMove(tenant, 0)
	waitForStandbyReads(t, cluster)

	report, err := traffic.Check(t.Context(), cells)
	require.NoError(t, err)
	require.NoError(t, report.GetError())
}
