package collisions

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const hasImportedProjectSQL = `SELECT EXISTS (SELECT FROM proj WHERE org = 1)`

func startManualMove(c *testcluster.Cluster) {
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
}

func abortMove(c *testcluster.Cluster) {
	c.MustRun("move", "abort", "1")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_ABORTED)
}

// connectNeighbour opens a session on the target and runs sql in it.
func connectNeighbour(t *testing.T, c *testcluster.Cluster, sql string) *pgx.Conn {
	conn := pgtest.Connect(t, c.GetAppDSN(2))
	require.NoError(t, executeScript(t, conn, sql))
	return conn
}

func executeScript(t *testing.T, conn *pgx.Conn, sql string) error {
	return conn.PgConn().Exec(t.Context(), sql).Close()
}

func TestUncommittedDanglingRowIsRefusedOnceItsParentIsImported(t *testing.T) {
	t.Parallel()
	runWithDanglingRows(t, "", func(t *testing.T, c *testcluster.Cluster, insertSQL string) {
		startManualMove(c)
		writer := connectNeighbour(t, c, "BEGIN;"+insertSQL)
		reader := connectNeighbour(t, c, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
		unrelated := connectNeighbour(t, c, "BEGIN; INSERT INTO note VALUES (901, 6)")
		pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), `INSERT INTO proj VALUES (5, 1)`)
		waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)

		require.ErrorContains(t, executeScript(t, writer, "COMMIT"), "SQLSTATE 40001")
		require.ErrorContains(t, executeScript(t, reader, insertSQL+"; COMMIT"), "SQLSTATE 40001")
		require.NoError(t, executeScript(t, unrelated, "COMMIT"))
		abortMove(c)
		require.Equal(t, []string{"0 (901)"}, readRows(t, c.GetAdminDSN(2), neighbourRowsSQL))
	})
}

func TestMoveWaitsForADanglingRowFromBeforeItsStart(t *testing.T) {
	t.Parallel()
	runWithDanglingRows(t, `INSERT INTO proj VALUES (5, 1)`, func(t *testing.T, c *testcluster.Cluster, insertSQL string) {
		writer := connectNeighbour(t, c, "BEGIN;"+insertSQL)
		c.MustRun("move", "start", "1", "--to", "cell-2")
		c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool {
			return strings.Contains(move.GetProgress().GetWaitingFor(), "a transaction on cell-2")
		})
		require.NoError(t, executeScript(t, writer, "COMMIT"))
		requireDanglingRowFailsTheMove(t, c)
	})
}

func TestKeyOfADeletedParentIsReservedDuringTheMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, `INSERT INTO proj VALUES (5, 1)`, "", danglingTenancy)
	startManualMove(c)
	reader := connectNeighbour(t, c, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
	pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), `DELETE FROM proj`)
	waitForValue(t, c, c.GetAdminDSN(2), `SELECT NOT EXISTS (SELECT FROM proj)`)

	const reuseSQL = `INSERT INTO proj VALUES (5, 9); INSERT INTO note VALUES (900, 5); DELETE FROM proj WHERE id = 5`
	writer := connectNeighbour(t, c, `INSERT INTO proj VALUES (6, 9)`)
	require.ErrorContains(t, executeScript(t, writer, reuseSQL), "reserved for tenant 1")
	require.ErrorContains(t, executeScript(t, writer, `UPDATE proj SET id = 5`), "reserved for tenant 1")
	require.ErrorContains(t, executeScript(t, reader, `INSERT INTO proj VALUES (5, 9)`), "SQLSTATE 40001")
	abortMove(c)
	require.NoError(t, executeScript(t, writer, reuseSQL))
}

// A neighbour's child is uncommitted while its parent is deleted and the tenant takes the key.
func TestImportWaitsForTheChildrenOfADeletedNeighbour(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", `INSERT INTO proj VALUES (5, 9)`, danglingTenancy)
	startManualMove(c)
	writer := connectNeighbour(t, c, `BEGIN; INSERT INTO note VALUES (900, 5)`)
	pgtest.Exec(t, c.GetAppDSN(2), `DELETE FROM proj`)
	pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), `INSERT INTO proj VALUES (5, 1)`)
	waitForValue(t, c, c.GetAdminDSN(2), `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'SELECT identifier%open_transaction WHERE identifier = ANY%')`)
	require.False(t, pgtest.QueryValue[bool](t, c.GetAdminDSN(2), hasImportedProjectSQL))
	require.NoError(t, executeScript(t, writer, "COMMIT"))
	requireDanglingRowFailsTheMove(t, c)
}

func TestTenantCanTakeTheKeyOfADeletedNeighbour(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", `INSERT INTO proj VALUES (5, 9)`, danglingTenancy)
	startManualMove(c)
	reader := connectNeighbour(t, c, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM proj")
	pgtest.Exec(t, c.GetAppDSN(2), `DELETE FROM proj`)
	pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), `INSERT INTO proj VALUES (5, 1); INSERT INTO note VALUES (1, 5)`)
	waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
	require.ErrorContains(t, executeScript(t, reader, `INSERT INTO note VALUES (900, 5); COMMIT`), "SQLSTATE 40001")
	c.MustRun("move", "cutover", "1")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_MOVED)
	require.Equal(t, []string{"0 (5,1)", "1 (1,5)"}, readRows(t, c.GetAdminDSN(2), "TABLE proj", "TABLE note"))
}
