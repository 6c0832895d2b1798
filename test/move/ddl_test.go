package move_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

const stagingSchemaSQL = "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text); CREATE TABLE staging (id int PRIMARY KEY, org int NOT NULL)"

// repeatOnCell runs script, which must succeed, twice a second until the result is called.
func repeatOnCell(t *testing.T, cluster *testcluster.Cluster, cellNumber int, script string) (stop func()) {
	conn, stopped := pgtest.Connect(t, cluster.GetAdminDSN(cellNumber)), make(chan struct{})
	var repeater sync.WaitGroup
	repeater.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(500 * time.Millisecond):
				_, err := conn.Exec(t.Context(), script)
				assert.NoError(t, err)
			}
		}
	})
	stop = sync.OnceFunc(func() {
		close(stopped)
		repeater.Wait()
	})
	t.Cleanup(stop)
	return stop
}

func countFailpointHits(cluster *testcluster.Cluster, point failpoint.Name) int {
	for _, status := range cluster.ListFailpoints("mover-1") {
		if status.Name == point {
			return int(status.Hits)
		}
	}
	return 0
}

func TestTruncationsOfNeighboursAndUnusedSchemasRestartNothing(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, stagingSchemaSQL)
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO event SELECT i, 1, repeat('x', 1000) FROM generate_series(1, 3000) i")
	const script = "TRUNCATE public.staging; CREATE SCHEMA unused; DROP SCHEMA unused"
	stopSource, stopTarget := repeatOnCell(t, cluster, 1, script), repeatOnCell(t, cluster, 2, script)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "500kB", "--no-reverse")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	stopSource()
	stopTarget()
	requireEqualEvents(t, cluster)
	require.Equal(t, 3, countFailpointHits(cluster, "copy/before-chunk"), "each table is copied once")
}

// The truncation comes after the last periodic check of the catalog, so only the pause can find it.
func TestTruncationOfTheTenantsRowsIsCaughtInThePause(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, stagingSchemaSQL)
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO staging VALUES (1, 1)")
	cluster.ArmFailpoint("mover-1", "cutover/before-prepare", "stop")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--no-reverse")
	cluster.WaitForSuspension("mover-1")
	pgtest.Exec(t, cluster.GetAdminDSN(1), "TRUNCATE public.staging")
	cluster.Resume("mover-1")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM public.staging"))
}

// The chunk takes several times the interval of the DDL.
func TestMigrationsThatEndEveryRunDiscardNoChunk(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, stagingSchemaSQL)
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO event SELECT i, 1, repeat('x', 1000) FROM generate_series(1, 3000) i")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "100kB", "--cutover", "manual")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetProgress().GetBytesCopied() > 100_000 })
	stop := repeatOnCell(t, cluster, 1, "ALTER TABLE public.staging ALTER org SET STATISTICS 50")
	cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool {
		return pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM public.event") == 3000
	})
	stop()
	cluster.MustRun("move", "limits", tenant, "--max-rate", "1GB")
	cluster.MustRun("move", "cutover", tenant)
	requireEqualEvents(t, cluster)
	require.Contains(t, cluster.ReadLog("mover-1"), "the schema changed")
}

func TestNewPartitionsKeepTheVerification(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL) PARTITION BY RANGE (id); CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (100)")
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO event VALUES (1, 1)")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual", "--no-reverse")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	comparisonCount := countFailpointHits(cluster, "verify/before-chunk")
	cluster.ExecOnCells("CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (100) TO (200)")
	cluster.MustRun("move", "cutover", tenant)
	requireEqualEvents(t, cluster)
	require.Equal(t, comparisonCount, countFailpointHits(cluster, "verify/before-chunk"))
}

func countRestarts(cluster *testcluster.Cluster) int {
	return strings.Count(cluster.ReadLog("mover-1"), "the schema changed")
}

// repeatMigration runs getScript's results on both cells until the tenant has moved. The interval grows, so that a loaded machine also gets a cutover.
func repeatMigration(cluster *testcluster.Cluster, getScript func(index int) string) (migrationCount int) {
	for interval := 500 * time.Millisecond; cluster.GetMove(tenant).GetPhase() < cellshiftv1.Phase_PHASE_MOVED; interval += interval / 5 {
		migrationCount++
		cluster.ExecOnCells(getScript(migrationCount))
		time.Sleep(interval)
	}
	return migrationCount
}

func TestPartitionsGrantsAndUnrelatedTablesRestartNothing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(`CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text) PARTITION BY RANGE (id);
		CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (10000); CREATE TABLE remark (id int PRIMARY KEY, event int REFERENCES event, org int NOT NULL)`)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO orgs VALUES (1), (2); INSERT INTO event SELECT i, 1, repeat('x', 1000) FROM generate_series(1, 2000) i")
	cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]\ntables: {cache: local}")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "500kB", "--no-reverse")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return move.GetPhase() >= cellshiftv1.Phase_PHASE_COPYING })
	repeatMigration(cluster, func(index int) string {
		if index > 1 {
			pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), fmt.Sprintf("INSERT INTO event VALUES (%d, 1)", 10000*(index-1)))
		}
		return fmt.Sprintf(`CREATE TABLE event_%d PARTITION OF event FOR VALUES FROM (%[1]d0000) TO (%d0000); GRANT SELECT (body) ON event TO PUBLIC;
			DROP TABLE IF EXISTS cache; CREATE TABLE cache (org int); CREATE TEMPORARY TABLE scratch (org int)`, index, index+1)
	})
	require.Empty(t, cluster.GetMove(tenant).GetProgress().GetVerification().GetMismatches())
	require.Zero(t, countRestarts(cluster))
	require.Equal(t, 3, countFailpointHits(cluster, "copy/before-chunk"), "each table is copied once")
	require.Equal(t, 3, countFailpointHits(cluster, "verify/before-chunk"), "each table is verified once")
}

const parentSchemaSQL = `CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text);
	CREATE TABLE batch (id int PRIMARY KEY, org int NOT NULL); CREATE TABLE line (id int PRIMARY KEY, batch int NOT NULL REFERENCES batch)`

func startReadyParentMove(t *testing.T, rowsSQL string) *testcluster.Cluster {
	t.Helper()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(parentSchemaSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO orgs VALUES (1), (2); INSERT INTO event VALUES (1, 1);"+rowsSQL)
	cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]\ntables: {line: {parent: {column: batch, table: batch}}}")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual", "--no-reverse")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	return cluster
}

func TestTruncationsOfANeighboursParentTableDoNotPreventTheCutover(t *testing.T) {
	t.Parallel()
	cluster := startReadyParentMove(t, "")
	const script = "TRUNCATE public.batch, public.line; INSERT INTO public.batch VALUES (1, 2); INSERT INTO public.line VALUES (1, 1)"
	pgtest.Exec(t, cluster.GetAdminDSN(1), script)
	defer repeatOnCell(t, cluster, 1, script)()
	comparisonCount := countFailpointHits(cluster, "verify/before-chunk")
	cluster.MustRun("move", "cutover", tenant)
	requireEqualEvents(t, cluster)
	// A search that exceeds its timeout on a loaded machine restarts the job.
	if !strings.Contains(cluster.ReadLog("cell-1")+cluster.ReadLog("cell-2"), "statement timeout") {
		require.Zero(t, countRestarts(cluster))
		require.Equal(t, comparisonCount, countFailpointHits(cluster, "verify/before-chunk"))
	}
}

func TestNewColumnsOfAParentRepeatOnlyItsVerification(t *testing.T) {
	t.Parallel()
	cluster := startReadyParentMove(t, "INSERT INTO batch VALUES (1, 1); INSERT INTO line VALUES (1, 1)")
	const recordsSQL = "SELECT string_agg(concat_ws(' ', relation, verified_signature), ',' ORDER BY relation) FROM cellshift.chunk WHERE relation <> 'public.batch'"
	records, copyCount := pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), recordsSQL), countFailpointHits(cluster, "copy/before-chunk")
	comparisonCount := countFailpointHits(cluster, "verify/before-chunk")
	cluster.ExecOnCells("ALTER TABLE batch ADD title text DEFAULT 'none'")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return countFailpointHits(cluster, "verify/before-chunk") > comparisonCount && move.GetPhase() == cellshiftv1.Phase_PHASE_READY
	})
	require.Equal(t, records, pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), recordsSQL))

	cluster.MustRun("move", "cutover", tenant, "--no-wait")
	migrationCount := repeatMigration(cluster, func(index int) string { return fmt.Sprintf("ALTER TABLE batch ADD column_%d int", index) })
	requireEqualEvents(t, cluster)
	require.Equal(t, copyCount, countFailpointHits(cluster, "copy/before-chunk"))
	require.LessOrEqual(t, countFailpointHits(cluster, "verify/before-chunk"), comparisonCount+1+migrationCount)
}

func TestPlainPartitionsOfBothCellsDoNotRepeatTheGates(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, `ALTER DEFAULT PRIVILEGES GRANT REFERENCES ON TABLES TO PUBLIC;
		CREATE TABLE event (id serial PRIMARY KEY, org int NOT NULL CHECK (org > 0)) PARTITION BY RANGE (id); CREATE INDEX ON event (org);
		CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (100); CREATE TABLE remark (id int PRIMARY KEY, event int REFERENCES event, org int NOT NULL)`)
	cluster.ArmFailpoint("mover-1", "cutover/before-prepare", "stop")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--no-reverse")
	cluster.WaitForSuspension("mover-1")
	cluster.ExecOnCells(`CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (100) TO (200);
		CREATE TABLE event_2 (LIKE event INCLUDING ALL); ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES FROM (200) TO (300)`)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event VALUES (100, 1), (200, 1)")
	cluster.Resume("mover-1")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	require.Equal(t, 2, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM public.event"))
	// A slow machine can abort an attempt for another cause.
	require.NotRegexp(t, "since the cells were compared|the schema changed", cluster.ReadLog("mover-1"))
}

// Each change comes after the gates, so only the pause can find it.
func TestPartitionsThatChangeAfterTheGatesAreCaughtInThePause(t *testing.T) {
	t.Parallel()
	const attachSQL = "ALTER TABLE event ATTACH PARTITION event_1 FOR VALUES FROM (100) TO (200)"
	for name, test := range map[string]struct{ script, expectedWait string }{
		"rows of the tenant":      {script: "CREATE TABLE event_1 (id int NOT NULL, tenant int NOT NULL); INSERT INTO event_1 VALUES (100, 1); ALTER TABLE event_1 RENAME tenant TO org;" + attachSQL},
		"a range that is missing": {script: "CREATE TABLE event_2 PARTITION OF event FOR VALUES FROM (200) TO (300)", expectedWait: "has no partition on cell cell-2"},
		"a table of the tenant":   {script: "CREATE TABLE report AS SELECT 1 AS org", expectedWait: "missing on the target"},
		"a table without a rule":  {script: "CREATE TABLE scratch (id int)", expectedWait: "needs a rule"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL) PARTITION BY RANGE (id); CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (100)")
			pgtest.Exec(t, cluster.GetAppDSN(2), "CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (100) TO (200)")
			cluster.ArmFailpoint("mover-1", "catalog/skip-periodic-check", "enable")
			cluster.ArmFailpoint("mover-1", "cutover/before-prepare", "stop")
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--no-reverse")
			cluster.WaitForSuspension("mover-1")
			pgtest.Exec(t, cluster.GetAppDSN(1), test.script)
			cluster.Resume("mover-1")
			if test.expectedWait != "" {
				cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return strings.Contains(move.GetWaitingFor(), test.expectedWait) })
				require.Equal(t, "cell-1", cluster.GetRoute(tenant).GetCell())
				return
			}
			cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
			require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM public.event"))
		})
	}
}

func TestMoveIsNotReadyBeforeItHasNoticedEarlierDDL(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, stagingSchemaSQL)
	cluster.ArmFailpoint("mover-1", "catalog/skip-periodic-check", "enable")
	cluster.ArmFailpoint("mover-1", "phase/after-copying", "block") // A suspended mover can lose its lease, and then reads the catalog anew.
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForFailpoint("phase/after-copying")
	cluster.ExecOnCells("ALTER TABLE staging ADD title text")
	cluster.DisarmFailpoint("mover-1", "phase/after-copying")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	require.Positive(t, countRestarts(cluster))
}

func TestTableOfOneCellRestartsNothingUntilBothHaveIt(t *testing.T) {
	t.Parallel()
	cluster := startReadyParentMove(t, "")
	const createSQL = "CREATE TABLE report (id int PRIMARY KEY, org int NOT NULL)"
	pgtest.Exec(t, cluster.GetAppDSN(1), createSQL)
	cluster.MustRun("move", "cutover", tenant, "--no-wait")
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetWaitingFor(), "missing on the target")
	})
	pgtest.Exec(t, cluster.GetTenantDSN(1, tenant), "INSERT INTO report VALUES (1, 1); INSERT INTO event VALUES (2, 1)")
	cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool {
		return pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM public.event") == 2
	})
	require.Zero(t, countRestarts(cluster))

	pgtest.Exec(t, cluster.GetAppDSN(2), createSQL)
	requireEqualEvents(t, cluster)
	require.Equal(t, 1, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM public.report"))
}
