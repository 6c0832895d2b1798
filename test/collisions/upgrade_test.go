package collisions

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
	"github.com/cellshift/cellshift/test/testcluster"
)

// withOneController gives the smallest cluster in which a mover can be drained.
func withOneController(options *local.Options) { options.Controllers, options.Routers = 1, 1 }

func startFormat2Release(t *testing.T, sourceSQL string, isSuperuser bool) *testcluster.Cluster {
	return startRelease(t, testcluster.Format2Release, sourceSQL, isSuperuser)
}

func startRelease(t *testing.T, release testcluster.Release, sourceSQL string, isSuperuser bool, options ...testcluster.Option) *testcluster.Cluster {
	c := testcluster.Start(t, append(options, testcluster.WithArguments(local.RoleMover, "--chunk-size", "64kB"), testcluster.WithRelease(t, release))...)
	c.ExecOnCells(`CREATE TABLE org (id int PRIMARY KEY);` + danglingDDL)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO org VALUES (1), (2);`+sourceSQL)
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO org VALUES (9)`)
	if isSuperuser {
		c.RegisterCells(danglingTenancy)
		return c
	}
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", danglingTenancy))
	for index, name := range []string{"cell-1", "cell-2"} {
		pgtest.Exec(t, c.GetAdminDSN(index+1), `CREATE ROLE cellshift LOGIN REPLICATION BYPASSRLS PASSWORD 'unprivileged';
			GRANT app, pg_read_all_stats TO cellshift; GRANT CREATE ON DATABASE app TO cellshift;
			GRANT SET ON PARAMETER session_replication_role, deadlock_timeout TO cellshift;
			GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid, pg_replication_origin_session_setup TO cellshift`)
		address, err := url.Parse(string(c.GetAdminDSN(index + 1)))
		require.NoError(t, err)
		address.User = url.UserPassword("cellshift", "unprivileged")
		c.MustRun("cell", "add", name, "--dsn", address.String())
	}
	return c
}

func upgradeCluster(t *testing.T, c *testcluster.Cluster, afterStep func()) {
	c.MustRun("backup", c.Directory+"/backup")
	canPause := c.GetMove(movingTenant).GetPhase() < cellshiftv1.Phase_PHASE_MOVED
	if canPause {
		c.MustRun("move", "pause", "1")
	}
	c.Executable = testcluster.GetBinary(t)
	leader := c.GetLeader()
	for _, node := range c.ListNodes(local.RoleController) {
		if node.Name != leader {
			c.Restart(node.Name)
			afterStep()
		}
	}
	c.Restart(leader)
	for _, node := range c.ListNodes(local.RoleMover) {
		afterStep()
		c.MustRun("movers", "drain", node.Name)
		c.Restart(node.Name)
		c.MustRun("movers", "drain", node.Name, "--cancel")
	}
	// A rolling upgrade replaces the routers only after the cells' schemas.
	waitForFormatVersion(c, 1)
	waitForFormatVersion(c, 2)
	for _, node := range c.ListNodes(local.RoleRouter) {
		c.Restart(node.Name)
		afterStep()
	}
	if canPause {
		c.MustRun("move", "resume", "1")
	}
	waitForCurrentFence(t, c, 2)
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		// The controllers replace the event triggers only with a superuser's DSN.
		if !pgtest.QueryValue[bool](t, c.GetAdminDSN(cellNumber), "SELECT EXISTS (SELECT FROM pg_event_trigger)") {
			waitForCurrentFence(t, c, cellNumber)
			pgtest.Exec(t, c.GetAdminDSN(cellNumber), "SELECT cellshift.create_event_triggers()")
			waitForCurrentFence(t, c, cellNumber) // The fence's definition depends on the event triggers.
		}
		c.WaitUntil(func(context.Context) error {
			if !pgtest.QueryValue[bool](t, c.GetAdminDSN(cellNumber), "SELECT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cellshift_ddl_command_end' AND evttags IS NULL)") {
				return fmt.Errorf("cell %d lacks this release's event triggers", cellNumber)
			}
			return nil
		})
	}
}

// waitForCurrentFence waits until every table of a cell has this release's definition and triggers.
func waitForCurrentFence(t *testing.T, c *testcluster.Cluster, cellNumber int) {
	file, err := os.ReadFile(filepath.Join(c.Directory, "tenancy.yaml"))
	require.NoError(t, err)
	config, err := tenancy.Parse(file)
	require.NoError(t, err)
	c.WaitUntil(func(ctx context.Context) error {
		// The change to the cell's role ends the superuser's sessions.
		conn, err := pg.Connect(ctx, c.GetAdminDSN(cellNumber))
		if err != nil {
			return err
		}
		defer pg.Close(conn)
		schema, err := tenancy.LoadSchema(ctx, conn, config)
		if err != nil {
			return err
		}
		return fence.CheckInstalled(ctx, conn, schema)
	})
}

// waitForLastUpgradeDDL returns when both cells have the current fence, and the objects of package idrange, which the controllers replace separately.
// After READY, that DDL would restart the job, whose start waits for open writers.
func waitForLastUpgradeDDL(t *testing.T, c *testcluster.Cluster) {
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		waitForCurrentFence(t, c, cellNumber)
		waitForValue(t, c, c.GetAppDSN(cellNumber), `SELECT to_regclass('cellshift.purged_position') IS NOT NULL`)
	}
}

func TestUpgradeInMidCopy(t *testing.T) {
	t.Parallel()
	for name, isSuperuser := range map[string]bool{"superuser": true, "unprivileged": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startFormat2Release(t, `INSERT INTO proj SELECT g, 1 FROM generate_series(10, 20000) g; INSERT INTO note SELECT id, id FROM proj; ANALYZE proj, note`, isSuperuser)
			c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual", "--max-rate", "50kB")
			waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
			upgradeCluster(t, c, func() {
				pgtest.Exec(t, c.GetTenantDSN(1, "1"), `INSERT INTO label SELECT count(*), 10, 1 FROM label; DELETE FROM note WHERE id = (SELECT min(id) FROM note)`)
				pgtest.Exec(t, c.GetTenantDSN(1, "9"), `INSERT INTO proj VALUES (-1, 9); DELETE FROM proj WHERE id = -1`)
			})
			waitForLastUpgradeDDL(t, c)
			c.MustRun("move", "limits", "1", "--max-rate", "0")
			c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
			writer := connectNeighbour(t, c, `BEGIN; INSERT INTO label VALUES (900, 5, 9)`)
			pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (5, 1)`)
			waitForValue(t, c, c.GetAdminDSN(2), `SELECT EXISTS (SELECT FROM proj WHERE id = 5)`)
			require.ErrorContains(t, executeScript(t, writer, "COMMIT"), "40001")
			queries := []string{"TABLE proj", "TABLE label", "TABLE note"}
			expected := readRows(t, c.GetAdminDSN(1), queries...)
			c.MustRun("move", "cutover", "1")
			require.Equal(t, expected, readRows(t, c.GetAdminDSN(2), queries...))
			c.MustRun("move", "revert", "1")
			c.MustRun("move", "purge", "1")
			require.Equal(t, expected, readRows(t, c.GetAdminDSN(1), queries...))
			require.Empty(t, readRows(t, c.GetAdminDSN(2), queries...))
		})
	}
}

func TestUpgradeClaimsRecordedKeys(t *testing.T) {
	t.Parallel()
	c := startFormat2Release(t, `INSERT INTO proj VALUES (5, 1)`, true)
	startManualMove(c)
	pgtest.Exec(t, c.GetAppDSN(1), `DELETE FROM proj`)
	waitForValue(t, c, c.GetAdminDSN(2), `SELECT NOT EXISTS (SELECT FROM proj)`)
	upgradeCluster(t, c, func() {})
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (6, 1)`)
	waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
	requireRefusalOrSurvival(t, c, executeScript(t, connectNeighbour(t, c, ""), `INSERT INTO proj VALUES (5, 9); INSERT INTO label VALUES (900, 5, 9); DELETE FROM proj WHERE id = 5`))
}

func waitForFormatVersion(c *testcluster.Cluster, cellNumber int) {
	const expectedVersion = 6
	c.WaitUntil(func(ctx context.Context) error {
		// The change to the cell's role ends the superuser's sessions.
		conn, err := pg.Connect(ctx, c.GetAdminDSN(cellNumber))
		if err != nil {
			return err
		}
		defer pg.Close(conn)
		var version int
		if err := conn.QueryRow(ctx, "SELECT format_version FROM cellshift.installation").Scan(&version); err != nil || version >= expectedVersion {
			return err
		}
		return fmt.Errorf("cell %d has format version %d, expected %d", cellNumber, version, expectedVersion)
	})
}
