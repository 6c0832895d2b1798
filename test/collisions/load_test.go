package collisions

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/test/testcluster"
)

// loadedCluster runs the code-hosting workload for the moving tenant and for neighbours on every cell.
type loadedCluster struct {
	*testcluster.Cluster
	t       *testing.T
	dataset *workload.Dataset
	traffic *workload.Traffic
	tenant  *workload.Group
	cells   []domain.DSN
}

func startLoadedCluster(t *testing.T, cellCount int, options workload.Options) *loadedCluster {
	c := &loadedCluster{Cluster: testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithCells(cellCount),
		testcluster.WithArguments(local.RoleMover, "--chunk-size", "512KiB")), t: t}
	options.TableCount, options.MovingRowCount = 12, 60_000
	for number := 1; number <= cellCount; number++ {
		c.cells = append(c.cells, c.GetAppDSN(number))
		options.Neighbours = append(options.Neighbours, workload.Neighbours{TenantCount: 10, RowCount: 20_000})
	}
	c.dataset = workload.NewDataset(options)
	require.NoError(t, c.dataset.Seed(t.Context(), c.cells))
	c.RegisterCells(string(c.dataset.GetTenancyFile()))

	var err error
	c.traffic, err = workload.NewTraffic(c.dataset, t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.traffic.Stop()) })
	for _, neighbours := range c.dataset.Neighbours {
		// The largest neighbour stays idle, so that its rows can be compared byte for byte.
		c.startClients(neighbours[1:], 50)
	}
	c.tenant = c.startClients(c.dataset.MovingTenants, 300)
	c.waitForWrites()
	return c
}

func (c *loadedCluster) startClients(tenants []history.TenantID, rate float64) *workload.Group {
	group, err := c.traffic.Start(c.t.Context(), workload.Clients{Tenants: tenants, DSNs: c.ListRouterDSNs(), WritesPerSecond: rate, ReadsPerSecond: rate})
	require.NoError(c.t, err)
	return group
}

func (c *loadedCluster) waitForWrites() {
	expectedCount := c.tenant.GetSummary().Writes.Count + 150
	c.WaitUntil(func(context.Context) error {
		if c.tenant.GetSummary().Writes.Count < expectedCount {
			return errors.New("the tenant's clients make no progress")
		}
		return nil
	})
}

func (c *loadedCluster) moveTenant(cellNumber int, policy string) {
	c.MustRun("move", "start", string(movingTenant), "--to", fmt.Sprintf("cell-%d", cellNumber), "--on-collision", policy, "--wait")
	c.traffic.Log.RecordMove(c.dataset.MovingTenants[0], history.CellIndex(cellNumber-1))
	c.waitForWrites()
}

// readIdleNeighbour returns a digest of every column, IDs included, of the idle neighbour on cell 2.
func (c *loadedCluster) readIdleNeighbour() []string {
	var queries []string
	for _, table := range []string{"projects", "notes", "events"} {
		queries = append(queries, fmt.Sprintf(`SELECT count(*), md5(string_agg(t::text, '' ORDER BY id)) FROM %s t WHERE organization_id = %d`, table, c.dataset.Neighbours[1][0]))
	}
	return readRows(c.t, c.cells[1], queries...)
}

func (c *loadedCluster) checkHistory(extraDatabases ...domain.DSN) {
	report, err := c.traffic.Check(c.t.Context(), append(c.cells, extraDatabases...))
	require.NoError(c.t, err)
	require.NoError(c.t, report.GetError())
}

func TestRefuseThenIsolateUnderLoad(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 2, workload.Options{CollidingIDs: true})
	neighbourRows := c.readIdleNeighbour()
	const idsSQL = `SELECT id FROM projects WHERE organization_id = 1`
	ids := readRows(t, c.cells[0], idsSQL)

	requireFailure(t, c.Run("move", "start", "1", "--to", "cell-2", "--wait"),
		"constraint notes_pkey of table public.notes", "keys of tenant 1 already in use on cell cell-2, such as (id) = (",
		"cellshift move start 1 --to cell-2 --on-collision isolate")
	require.Empty(t, readRows(t, c.cells[1], idsSQL))
	c.waitForWrites()

	c.moveTenant(2, "isolate")
	require.Equal(t, "cell-2-tenant-1", c.GetRoute(movingTenant).GetCell())
	require.Equal(t, 1, strings.Count(c.MustRun("cell", "list", "--json"), `"isolated": true`))
	require.Equal(t, ids, readRows(t, c.GetTenantDSN(1, movingTenant), idsSQL))
	require.Equal(t, neighbourRows, c.readIdleNeighbour())
	name := pgtest.QueryValue[string](t, c.GetTenantDSN(1, movingTenant), `SELECT current_database()`)
	c.checkHistory(domain.DSN(strings.Replace(string(c.cells[1]), "/app?", "/"+name+"?", 1)))
}

func TestRemapAndRevertUnderLoad(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 2, workload.Options{CollidingIDs: true, Remap: true})
	neighbourRows := c.readIdleNeighbour()
	const idsSQL = `SELECT id, number FROM projects WHERE organization_id = 1`
	ids := readRows(t, c.cells[0], idsSQL)

	c.moveTenant(2, "remap")
	require.Zero(t, c.GetMove(movingTenant).GetProgress().GetVerification().GetMismatchCount())
	require.NotEqual(t, ids, readRows(t, c.cells[1], idsSQL))
	require.Equal(t, ids, readRows(t, c.GetAdminDSN(2), `
		SELECT p.id - m.id_offset, number FROM projects p JOIN cellshift.key_mapping m
		  ON m.tenant = '1' AND m.table_name = 'projects' AND p.id - m.id_offset BETWEEN m.first_id AND m.last_id WHERE organization_id = 1`))

	c.MustRun("move", "revert", "1")
	c.traffic.Log.RecordMove(c.dataset.MovingTenants[0], 0)
	c.waitForWrites()
	require.Equal(t, ids, readRows(t, c.cells[0], idsSQL))
	require.Equal(t, neighbourRows, c.readIdleNeighbour())
	c.checkHistory()
}

func TestNewIDsNeverCollideAcrossThreeCells(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, 3, workload.Options{CollidingIDs: true, Remap: true})
	tables := c.dataset.GetTableNames()[1:]
	var lastID int64
	for _, cellNumber := range []int{2, 3, 1} {
		c.moveTenant(cellNumber, "remap")
		id := pgtest.QueryValue[int64](t, c.GetTenantDSN(1, movingTenant), `SELECT nextval('notes_id_seq')`)
		require.Greater(t, id, lastID)
		require.Less(t, id, int64(1)<<53)
		lastID = id
	}
	c.checkHistory()

	// Copies of one row, on several cells, have the same number and body. New IDs are above 1e9.
	for _, table := range tables {
		rowsByID := map[string]string{}
		for _, dsn := range c.cells {
			for _, row := range readRows(t, dsn, fmt.Sprintf(`SELECT id, number, left(body, 32) FROM %s WHERE id > 1e9`, table)) {
				id, identity, _ := strings.Cut(row, ",")
				if known, exists := rowsByID[id]; exists {
					require.Equal(t, known, identity, "two rows of %s have ID %s", table, id)
				}
				rowsByID[id] = identity
			}
		}
		if table == "notes" {
			require.NotEmpty(t, rowsByID)
		}
	}
}
