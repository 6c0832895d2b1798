// Package checker_test shows on a real cluster that the history checker accepts a
// correct move and rejects broken ones.
package checker_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const tenant history.TenantID = 1

type fixture struct {
	*testcluster.Cluster
	t       *testing.T
	dataset *workload.Dataset
	traffic *workload.Traffic
	cells   []domain.DSN
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cells := []domain.DSN{cluster.GetAppDSN(1), cluster.GetAppDSN(2)}
	dataset := workload.NewDataset(workload.Options{
		TableCount: 10, MovingRowCount: 2000,
		Neighbours: []workload.Neighbours{{TenantCount: 10, RowCount: 2000}, {TenantCount: 5, RowCount: 1000}},
	})
	require.NoError(t, dataset.Seed(t.Context(), cells))
	cluster.RegisterCells(string(dataset.GetTenancyFile()))
	traffic, err := workload.NewTraffic(dataset, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, traffic.Stop()) })
	return &fixture{Cluster: cluster, t: t, dataset: dataset, traffic: traffic, cells: cells}
}

func (f *fixture) startClients(access workload.Access, tenants ...history.TenantID) *workload.Group {
	f.t.Helper()
	clients := workload.Clients{Tenants: tenants, Access: access, DSNs: f.cells, WritesPerSecond: 150, ReadsPerSecond: 150}
	if access == workload.AccessRouter {
		clients.DSNs = f.ListRouterDSNs()
	}
	group, err := f.traffic.Start(f.t.Context(), clients)
	require.NoError(f.t, err)
	return group
}

// waitForWrites returns when each group has had 150 more writes acknowledged.
func (f *fixture) waitForWrites(groups ...*workload.Group) {
	f.t.Helper()
	for _, group := range groups {
		expected := group.GetSummary().Writes.Count + 150
		f.WaitUntil(func(context.Context) error {
			if summary := group.GetSummary(); summary.Writes.Count < expected {
				return fmt.Errorf("expected %d writes, got %+v", expected, summary)
			}
			return nil
		})
	}
}

func (f *fixture) moveTenant() {
	f.t.Helper()
	f.MustRun("move", "start", tenant.String(), "--to", "cell-2", "--wait")
	f.traffic.Log.RecordMove(tenant, 1)
}

func (f *fixture) checkHistory() *history.Report {
	f.t.Helper()
	report, err := f.traffic.Check(f.t.Context(), f.cells)
	require.NoError(f.t, err)
	return report
}

func TestCheckerAcceptsMoveAndRevert(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	groups := []*workload.Group{f.startClients(workload.AccessRouter, tenant), f.startClients(workload.AccessDirect, tenant)}
	f.startClients(workload.AccessRouter, f.dataset.Neighbours[0][0], f.dataset.Neighbours[1][0])
	f.moveTenant()
	f.waitForWrites(groups...)
	f.MustRun("move", "revert", tenant.String())
	f.traffic.Log.RecordMove(tenant, 0)
	f.waitForWrites(groups...)

	report := f.checkHistory()
	require.NoError(t, report.GetError())
	require.Positive(t, report.ForeignRowCount, "cell-2 retains its copy")
	require.Positive(t, groups[1].GetSummary().ErrorCounts["40001"], "the direct clients had stale routes")
}

func TestCheckerRejectsDisabledFence(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	current := f.startClients(workload.AccessRouter, tenant)
	f.moveTenant()
	f.waitForWrites(current)
	// The controller would install the fence again, and the mover would overwrite the old copy.
	f.Kill("controller-1")
	f.Kill("mover-1")
	pgtest.Exec(t, f.GetAdminDSN(1), "DROP SCHEMA cellshift CASCADE")
	f.waitForWrites(current, f.startClients(workload.AccessUnguarded, tenant))

	violationCounts := f.checkHistory().ViolationCounts
	for _, kind := range []history.ViolationKind{history.TwoOwners, history.LostWrite, history.StaleRead} {
		require.Positive(t, violationCounts[kind], kind)
	}
}

func TestCheckerRejectsDroppedChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	clients := f.startClients(workload.AccessRouter, tenant)
	f.waitForWrites(clients)
	clients.Stop()
	f.MustRun("move", "start", tenant.String(), "--to", "cell-2", "--cutover", "manual")
	f.WaitForPhase(workload.GetTenantKey(tenant), cellshiftv1.Phase_PHASE_READY)

	// With the mover's privileges, undo one row's updates in the verified copy.
	target := pgtest.Connect(t, f.GetAdminDSN(2))
	require.NoError(t, fence.EnableMoverSession(t.Context(), target))
	tag, err := target.Exec(t.Context(), `UPDATE notes SET version = 0, checksum = 0, title = md5('0')
		WHERE id = (SELECT id FROM notes WHERE organization_id = $1 ORDER BY version DESC LIMIT 1)`, int64(tenant))
	require.NoError(t, err)
	require.EqualValues(t, 1, tag.RowsAffected())
	f.MustRun("move", "cutover", tenant.String())
	f.traffic.Log.RecordMove(tenant, 1)

	require.Equal(t, map[history.ViolationKind]int64{history.LostWrite: 1}, f.checkHistory().ViolationCounts)
}
