package collisions

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// requireRefusalOrSurvival aborts the move, and requires the neighbour's row to exist unless writeError refused it.
func requireRefusalOrSurvival(t *testing.T, c *testcluster.Cluster, writeError error) {
	endMove(c)
	if writeError != nil {
		require.ErrorContains(t, writeError, "SQLSTATE 40001")
		return
	}
	require.Len(t, readRows(t, c.GetAdminDSN(2), neighbourRowsSQL), 1)
}

func TestSecondImportNamesARecordedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, `INSERT INTO proj VALUES (5, 1)`, "", danglingTenancy)
	startManualMove(c)
	c.MustRun("move", "start", "2", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("2", cellshiftv1.Phase_PHASE_READY)
	pgtest.Exec(t, c.GetAppDSN(1), `DELETE FROM proj`)
	waitForValue(t, c, c.GetAdminDSN(2), `SELECT NOT EXISTS (SELECT FROM proj)`)
	pgtest.Exec(t, c.GetTenantDSN(1, "2"), `INSERT INTO label VALUES (900, 5, 2)`)
	t.Log(c.Run("move", "cutover", "2"))
	require.Len(t, readRows(t, c.GetTenantDSN(1, "2"), neighbourRowsSQL), 1, "before the abort")
	abortMove(c)
	require.Len(t, readRows(t, c.GetTenantDSN(1, "2"), neighbourRowsSQL), 1, "after the abort")
}

func TestSnapshotBetweenImportAndOlderDelete(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", `INSERT INTO proj VALUES (5, 9)`, danglingTenancy)
	deleter := connectNeighbour(t, c, `BEGIN; DELETE FROM proj`)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetProgress().GetWaitingFor(), "a transaction on cell-2")
	})
	writer := connectNeighbour(t, c, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	require.NoError(t, executeScript(t, deleter, "COMMIT"))
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (5, 1)`)
	waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
	requireRefusalOrSurvival(t, c, executeScript(t, writer, `INSERT INTO label VALUES (900, 5, 9); COMMIT`))
}

func TestDuplicateParentKey(t *testing.T) {
	t.Parallel()
	for name, ddl := range map[string]string{
		"partitioned": `DROP TABLE proj; CREATE TABLE proj (id int, org int, PRIMARY KEY (id, org)) PARTITION BY RANGE (org);
			CREATE TABLE proj_1 PARTITION OF proj FOR VALUES FROM (0) TO (5); CREATE TABLE proj_2 PARTITION OF proj FOR VALUES FROM (5) TO (10)`,
		"deferrable": `DROP TABLE proj; CREATE TABLE proj (id int PRIMARY KEY DEFERRABLE, org int NOT NULL)`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, danglingDDL+";"+ddl, "", `INSERT INTO proj VALUES (5, 9); INSERT INTO note VALUES (900, 5)`,
				strings.ReplaceAll(danglingTenancy, "table: proj", "table: proj, key: id"))
			startManualMove(c)
			pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (5, 1)`)
			t.Log(c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool {
				return move.GetError() != "" || pgtest.QueryValue[bool](t, c.GetAdminDSN(2), hasImportedProjectSQL)
			}).GetError())
			requireRefusalOrSurvival(t, c, nil)
		})
	}
}

func TestImportedParentWithoutItsAncestor(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleMover, "--chunk-size", "64kB"))
	c.ExecOnCells(`CREATE TABLE org (id int PRIMARY KEY);` + danglingDDL + `; ALTER TABLE proj ALTER org DROP NOT NULL, ADD parent int; CREATE INDEX ON proj (parent)`)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO org VALUES (1); INSERT INTO proj SELECT g, NULL, 20000 FROM generate_series(1, 19999) g; INSERT INTO proj VALUES (20000, 1); ANALYZE proj`)
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO org VALUES (9)`)
	c.RegisterCells(danglingTenancy + "  proj: {any_of: [{parent: {column: parent, table: proj}}, {column: org}]}\n")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual", "--max-streams", "1", "--max-rate", "50kB")
	waitForValue(t, c, c.GetAdminDSN(2), `SELECT EXISTS (SELECT FROM proj WHERE id = 5)`)
	require.False(t, pgtest.QueryValue[bool](t, c.GetAdminDSN(2), hasImportedProjectSQL))
	requireRefusalOrSurvival(t, c, executeScript(t, connectNeighbour(t, c, ""), `INSERT INTO label VALUES (900, 5, 9)`))
}

func TestForeignKeyDroppedDuringImport(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL+`; ALTER TABLE note ADD FOREIGN KEY (proj) REFERENCES proj`, `INSERT INTO proj VALUES (5, 1)`, "", danglingTenancy)
	startManualMove(c)
	pgtest.Exec(t, c.GetAppDSN(1), `DELETE FROM proj`)
	waitForValue(t, c, c.GetAdminDSN(2), `SELECT NOT EXISTS (SELECT FROM proj)`)
	c.ExecOnCells(`ALTER TABLE note DROP CONSTRAINT note_proj_fkey`)
	requireRefusalOrSurvival(t, c, executeScript(t, connectNeighbour(t, c, ""), `INSERT INTO note VALUES (900, 5)`))
}

func TestTableRewriteAfterADanglingRow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", `INSERT INTO label VALUES (800, NULL, 9); DELETE FROM label`, danglingTenancy)
	startManualMove(c)
	writer := connectNeighbour(t, c, `BEGIN; INSERT INTO label VALUES (900, 5, 9)`)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO proj VALUES (5, 1)`)
	waitForValue(t, c, c.GetAdminDSN(2), hasImportedProjectSQL)
	requireRefusalOrSurvival(t, c, executeScript(t, writer, `ALTER TABLE label ALTER id TYPE bigint; COMMIT`))
}

func TestSecondAlternativeNamesAReturningTenant(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL+`; ALTER TABLE label ADD other int`, `INSERT INTO proj VALUES (5, 1), (6, 2)`, "",
		strings.Replace(danglingTenancy, "{column: org}", "{parent: {column: other, table: proj}}, {column: org}", 1))
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	c.MustRun("move", "purge", "1")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_DONE)
	c.MustRun("move", "start", "1", "--to", "cell-1", "--cutover", "manual")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
	err := executeScript(t, pgtest.Connect(t, c.GetAppDSN(1)), `INSERT INTO label VALUES (900, 6, 2, 5); DELETE FROM proj WHERE id = 6`)
	abortMove(c)
	if err == nil {
		require.Len(t, readRows(t, c.GetAdminDSN(1), neighbourRowsSQL), 1)
	}
}

// endMove aborts the move unless it has failed.
func endMove(c *testcluster.Cluster) *cellshiftv1.Move {
	c.Run("move", "abort", "1")
	return c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool {
		return move.GetPhase() == cellshiftv1.Phase_PHASE_FAILED || move.GetPhase() == cellshiftv1.Phase_PHASE_ABORTED
	})
}

func TestImportedDanglingRowIsNotAdopted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, `INSERT INTO label VALUES (1, 5, 1)`, "", danglingTenancy)
	startManualMove(c)
	t.Log(executeScript(t, connectNeighbour(t, c, ""), `INSERT INTO proj VALUES (5, 9)`))
	abortMove(c)
	require.Empty(t, readRows(t, c.GetAdminDSN(2), "TABLE label"))
}

func TestImportedDanglingRowKeepsItsTenant(t *testing.T) {
	t.Parallel()
	for name, targetSQL := range map[string][2]string{"parent first": {`INSERT INTO proj VALUES (5, 9)`, ""}, "child first": {"", `INSERT INTO proj VALUES (5, 9)`}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, danglingDDL, "", targetSQL[0], danglingTenancy)
			startManualMove(c)
			pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO label VALUES (1, 5, 1)`)
			c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool {
				return move.GetError() != "" || len(readRows(t, c.GetAdminDSN(2), "TABLE label")) > 0
			})
			t.Log(executeScript(t, connectNeighbour(t, c, ""), targetSQL[1]), c.Run("move", "cutover", "1"))
			require.Equal(t, []string{"0 (1)"}, readRows(t, c.GetTenantDSN(1, movingTenant), `SELECT coalesce(p.org, l.org) FROM label l LEFT JOIN proj p ON p.id = l.proj`))
		})
	}
}

func TestImportAddsNoSerializationFailures(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", `INSERT INTO proj VALUES (50, 9)`, danglingTenancy)
	countFailures := func() (failureCounts []int) {
		pgtest.Exec(t, c.GetAdminDSN(2), `VACUUM ANALYZE`)
		for _, statement := range []string{`INSERT INTO proj VALUES (ID, 9)`, `INSERT INTO label VALUES (ID, 50, 9)`, `INSERT INTO label VALUES (ID, ID, 9)`, `INSERT INTO note VALUES (ID, ID)`} {
			first := connectNeighbour(t, c, "BEGIN ISOLATION LEVEL SERIALIZABLE;"+strings.ReplaceAll(statement, "ID", "900"))
			second := connectNeighbour(t, c, "BEGIN ISOLATION LEVEL SERIALIZABLE;"+strings.ReplaceAll(statement, "ID", "901"))
			failureCount := 0
			for _, err := range []error{executeScript(t, first, "COMMIT"), executeScript(t, second, "COMMIT")} {
				if err != nil {
					t.Log(err)
					failureCount++
				}
			}
			failureCounts = append(failureCounts, failureCount)
			pgtest.Exec(t, c.GetAppDSN(2), `DELETE FROM note; DELETE FROM label; DELETE FROM proj WHERE id >= 900`)
		}
		return failureCounts
	}
	expected := countFailures()
	startManualMove(c)
	require.Equal(t, expected, countFailures())
}

func TestOldSnapshotSeesTwoVersionsOfAParent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, "", `INSERT INTO proj VALUES (5, 9)`, danglingTenancy)
	writer := connectNeighbour(t, c, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1`)
	pgtest.Exec(t, c.GetAppDSN(2), `DELETE FROM proj`)
	const insertSQL = `INSERT INTO proj VALUES (5, 9); INSERT INTO note VALUES (900, 5)`
	require.ErrorContains(t, executeScript(t, writer, insertSQL), "SQLSTATE 40001")
	require.NoError(t, executeScript(t, writer, "ROLLBACK AND CHAIN;"+insertSQL+"; COMMIT"))
}

func TestRowThatASourceNeighbourAdoptsIsNotMoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, danglingDDL, `INSERT INTO label VALUES (1, 5, 1), (2, 6, 1)`, "", danglingTenancy)
	startManualMove(c)
	pgtest.Exec(t, c.GetTenantDSN(1, "2"), `INSERT INTO proj VALUES (5, 2)`)
	c.MustRun("move", "cutover", "1")
	c.MustRun("move", "purge", "1")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_DONE)
	require.Equal(t, []string{"0 (1,5,1)"}, readRows(t, c.GetAdminDSN(1), "TABLE label"))
	require.Equal(t, []string{"0 (2,6,1)"}, readRows(t, c.GetAdminDSN(2), "TABLE label"))
}
