package collisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// A label whose project is missing belongs to the tenant in its column. Such a note belongs to no tenant.
const (
	danglingDDL = `CREATE TABLE proj (id int PRIMARY KEY, org int NOT NULL);
		CREATE TABLE label (id int PRIMARY KEY, proj int, org int); CREATE TABLE note (id int PRIMARY KEY, proj int)`
	danglingTenancy = orgTenancy + `tables:
  label: {any_of: [{parent: {column: proj, table: proj}}, {column: org}]}
  note: {parent: {column: proj, table: proj}}
`
	neighbourRowsSQL = `SELECT id FROM label WHERE id >= 900 UNION ALL SELECT id FROM note WHERE id >= 900`
)

// runWithDanglingRows runs test for each table, with a statement by which tenant 9 names the missing project 5.
func runWithDanglingRows(t *testing.T, sourceSQL string, test func(t *testing.T, c *testcluster.Cluster, insertSQL string)) {
	for table, values := range map[string]string{"label": "(900, 5, 9)", "note": "(900, 5)"} {
		t.Run(table, func(t *testing.T) {
			t.Parallel()
			test(t, startCluster(t, danglingDDL, sourceSQL, "", danglingTenancy), "INSERT INTO "+table+" VALUES "+values)
		})
	}
}

func requireDanglingRowFailsTheMove(t *testing.T, c *testcluster.Cluster) {
	move := c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool {
		return move.GetPhase() == cellshiftv1.Phase_PHASE_FAILED || move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED
	})
	require.Len(t, readRows(t, c.GetAdminDSN(2), neighbourRowsSQL), 1)
	require.Contains(t, move.GetError(), "dangling reference")
	require.Equal(t, "cell-1", c.GetRoute(movingTenant).GetCell())
}

func TestDanglingRowFromAfterPreflightFailsTheMove(t *testing.T) {
	t.Parallel()
	runWithDanglingRows(t, `INSERT INTO proj VALUES (5, 1); INSERT INTO label VALUES (1, 5, 1); INSERT INTO note VALUES (1, 5)`,
		func(t *testing.T, c *testcluster.Cluster, insertSQL string) {
			c.ArmFailpoint("mover-1", "start/after-export", "stop")
			c.MustRun("move", "start", "1", "--to", "cell-2")
			c.WaitForSuspension(c.WaitForFailpoint("start/after-export"))
			pgtest.Exec(t, c.GetTenantDSN(1, "9"), insertSQL)
			c.Resume("mover-1")
			requireDanglingRowFailsTheMove(t, c)
		})
}

func TestNewParentOfADanglingRowFailsTheMove(t *testing.T) {
	t.Parallel()
	runWithDanglingRows(t, "", func(t *testing.T, c *testcluster.Cluster, insertSQL string) {
		pgtest.Exec(t, c.GetTenantDSN(1, "9"), insertSQL)
		c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
		c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
		pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), `INSERT INTO proj VALUES (5, 1)`)
		c.Run("move", "cutover", "1")
		requireDanglingRowFailsTheMove(t, c)
	})
}

func TestDanglingRowOfADeletedParentIsRefusedDuringTheMove(t *testing.T) {
	t.Parallel()
	runWithDanglingRows(t, `INSERT INTO proj VALUES (5, 1)`, func(t *testing.T, c *testcluster.Cluster, insertSQL string) {
		c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
		c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
		pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), `DELETE FROM proj`)
		waitForValue(t, c, c.GetAdminDSN(2), `SELECT NOT EXISTS (SELECT FROM proj)`)
		_, err := pgtest.Connect(t, c.GetTenantDSN(1, "9")).Exec(t.Context(), insertSQL)
		require.ErrorContains(t, err, "SQLSTATE 40001")
		c.MustRun("move", "abort", "1")
		c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_ABORTED)
		pgtest.Exec(t, c.GetTenantDSN(1, "9"), insertSQL)
		require.Len(t, readRows(t, c.GetAdminDSN(2), neighbourRowsSQL), 1)
	})
}
