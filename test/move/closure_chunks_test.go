package move_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

const (
	beforeCheck   = failpoint.Name("closure/before-scan")
	areAllChecked = `SELECT bool_and(checked_signature <> '') FROM cellshift.chunk`
)

// startChunkedCluster gives tenant 1 too many chunks to be checked again before a cutover, and more rows than preflight samples.
func startChunkedCluster(t *testing.T, sourceSQL, targetSQL string) *testcluster.Cluster {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithArguments(local.RoleMover, "--chunk-size", "64kB"))
	cluster.ExecOnCells(`CREATE TABLE firms (id int PRIMARY KEY); CREATE TABLE trays (id int PRIMARY KEY, firm_id int);
		CREATE TABLE letters (id int PRIMARY KEY, tray_id int REFERENCES trays);
		CREATE TABLE lines (id int PRIMARY KEY, firm_id int, letter_id int REFERENCES letters, body text); CREATE TABLE pins (firm_id int, line_id int);
		CREATE TABLE jobs (letter_id int REFERENCES letters); CREATE TABLE tags (id int PRIMARY KEY, firm_id int, slug text UNIQUE);
		ALTER TABLE lines ADD slug text REFERENCES tags (slug) DEFERRABLE INITIALLY DEFERRED`)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO firms VALUES (1), (2); INSERT INTO trays VALUES (1, 1), (2, 2), (3, 1); INSERT INTO letters VALUES (1, 1), (2, 2), (3, 3);
		INSERT INTO lines SELECT n, 1, CASE n WHEN 1 THEN 3 ELSE 1 END, repeat('x', 1000) FROM generate_series(1, 4000) n; ANALYZE;`+sourceSQL)
	pgtest.Exec(t, cluster.GetAppDSN(2), targetSQL)
	cluster.RegisterCells(`{root: {table: firms, key: id}, default_columns: [firm_id], tables: {jobs: local, letters: {parent: {column: tray_id, table: trays}}},
		references: [{from: pins, column: line_id, to: lines}]}`)
	return cluster
}

// waitForCheckRecords waits until query, which selects from the chunks' records on a cell, yields true.
func waitForCheckRecords(t *testing.T, cluster *testcluster.Cluster, cellNumber int, query string) {
	t.Helper()
	cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool {
		return pgtest.QueryValue[bool](t, cluster.GetAdminDSN(cellNumber), "SELECT coalesce(("+query+"), false)")
	})
}

func waitForLog(t *testing.T, cluster *testcluster.Cluster, expected string) {
	t.Helper()
	cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool { return strings.Contains(cluster.ReadLog("mover-1"), expected) })
}

func TestWaitingMoveFindsANeighboursNewReference(t *testing.T) {
	t.Parallel()
	cluster := startReferenceCluster(t)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	waitForCheckRecords(t, cluster, 2, areAllChecked)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO lines VALUES (3, 2, 1)`)
	waitForLog(t, cluster, "(id, letter_id)=(3, 1) of tenant 2")
}

func TestChecksOfChunksLetNoReferenceThrough(t *testing.T) {
	t.Parallel()
	cluster := startChunkedCluster(t, `UPDATE lines SET letter_id = 2 WHERE id = 2000; INSERT INTO lines VALUES (5000, 2, 1)`, `INSERT INTO pins VALUES (9, 4000)`)
	source := cluster.GetAppDSN(1)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--unthrottled")
	for _, expected := range []string{"(id)=(2) of tenant 2", "(id, letter_id)=(5000, 1) of tenant 2", "named by 1 row that cell cell-2 already had"} {
		waitForRefusal(t, cluster, expected)
	}
	pgtest.Exec(t, source, `UPDATE lines SET letter_id = 1 WHERE id = 2000; DELETE FROM lines WHERE id = 5000`)
	pgtest.Exec(t, cluster.GetAppDSN(2), `DELETE FROM pins`)
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
}

// Each of these changes follows the checks of all chunks, and changes no row that has the reference.
func TestCutoverOfALargeTenantWaitsForReferencesThatNoLoggedRowHas(t *testing.T) {
	t.Parallel()
	cluster := startChunkedCluster(t, `INSERT INTO tags VALUES (1, 1, 'a'); UPDATE lines SET slug = 'a' WHERE id = 2000; INSERT INTO lines VALUES (5000, 2, 2);
		INSERT INTO jobs SELECT NULL FROM generate_series(1, 120000); ANALYZE jobs`, "SELECT")
	source := cluster.GetAppDSN(1)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--unthrottled", "--cutover", "manual")
	waitForCheckRecords(t, cluster, 2, areAllChecked)
	pgtest.Exec(t, source, `INSERT INTO jobs VALUES (1); INSERT INTO lines VALUES (6000, NULL, 1)`)
	requestWithoutWaiting(t, cluster, "cutover")
	waitForRefusal(t, cluster, "(id, letter_id)=(6000, 1)")
	waitForRefusal(t, cluster, "from public.jobs")

	pgtest.Exec(t, source, `DELETE FROM lines WHERE id = 6000; UPDATE trays SET firm_id = 1 WHERE id = 2`)
	waitForRefusal(t, cluster, "(id, letter_id)=(5000, 2) of tenant 2")
	pgtest.Exec(t, source, `DELETE FROM lines WHERE id = 5000; DELETE FROM tags; INSERT INTO tags VALUES (2, 2, 'a')`)
	waitForRefusal(t, cluster, "(slug)=(a) of tenant 2")
	pgtest.Exec(t, source, `UPDATE lines SET slug = NULL WHERE id = 2000; DELETE FROM jobs`)
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
}

func TestRecordedChecksSpareTheCutoverAndTheRevertAScan(t *testing.T) {
	t.Parallel()
	cluster := startChunkedCluster(t, "", "SELECT")
	source, target := cluster.GetAppDSN(1), cluster.GetAppDSN(2)
	countChecks := func() int64 {
		for _, status := range cluster.ListFailpoints("mover-1") {
			if status.Name == beforeCheck {
				return status.Hits
			}
		}
		return 0
	}
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--unthrottled", "--cutover", "manual")
	waitForCheckRecords(t, cluster, 2, areAllChecked)

	// A letter leaves with its tray. The round that finds the reference to it is settled, so only the missing records can tell the next mover.
	pgtest.Exec(t, source, `UPDATE trays SET firm_id = 2 WHERE id = 3`)
	waitForCheckRecords(t, cluster, 2, `SELECT bool_and(checked_signature = '') FROM cellshift.chunk WHERE relation = 'public.lines'`)
	cluster.Restart("mover-1")
	waitForLog(t, cluster, "(id)=(3) of tenant 2")
	pgtest.Exec(t, source, `UPDATE lines SET letter_id = 1 WHERE id = 1`)
	cluster.Restart("mover-1")
	waitForCheckRecords(t, cluster, 2, areAllChecked)

	cluster.Restart("mover-1")
	cluster.MustRun("move", "cutover", tenant)
	pgtest.Exec(t, target, `INSERT INTO lines VALUES (6000, 1, 1)`)
	cluster.MustRun("move", "revert", tenant)
	require.Zero(t, countChecks())

	// The purge keeps the rows of a reference that has passed the fence.
	pgtest.Exec(t, cluster.GetAdminDSN(2), bypassFenceSQL+`INSERT INTO lines VALUES (7000, 9, 1)`)
	require.Contains(t, cluster.Run("move", "purge", tenant).Stderr, "(id, letter_id)=(7000, 1) of tenant 9")
	require.Equal(t, 1, pgtest.QueryValue[int](t, target, `SELECT count(*) FROM letters WHERE id = 1`))
}

func TestReverseRoundsCheckReferencesForTheRevert(t *testing.T) {
	t.Parallel()
	cluster := startChunkedCluster(t, "", `INSERT INTO firms VALUES (9); INSERT INTO trays VALUES (9, 9); INSERT INTO letters VALUES (9, 9), (10, 9)`)
	target := cluster.GetAppDSN(2)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--unthrottled", "--wait")
	pgtest.Exec(t, target, `UPDATE lines SET letter_id = 9 WHERE id = 3000`)
	cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool {
		return pgtest.QueryValue[bool](t, cluster.GetAppDSN(1), `SELECT EXISTS (SELECT FROM lines WHERE letter_id = 9)`)
	})
	requestWithoutWaiting(t, cluster, "revert")
	waitForRefusal(t, cluster, "(id)=(9) of tenant 9")
	// The rounds do not retain this many keys, so the chunks are checked again.
	pgtest.Exec(t, target, `UPDATE lines SET letter_id = 1 WHERE id = 3000; INSERT INTO lines SELECT n, 1, 10 FROM generate_series(10000, 21000) n`)
	waitForRefusal(t, cluster, "(id)=(10) of tenant 9")
	waitForLog(t, cluster, "the cutover will wait for references")
	pgtest.Exec(t, target, `DELETE FROM lines WHERE letter_id = 10`)
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	require.Equal(t, "cell-1", cluster.GetRoute(tenant).GetCell())
}
