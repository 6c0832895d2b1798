package move_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// startEventCluster registers two cells that have the table event of script, which tenants 1 and 2 of the source use.
func startEventCluster(t *testing.T, script string, options ...testcluster.Option) *testcluster.Cluster {
	t.Helper()
	cluster := testcluster.Start(t, append(options, testcluster.WithSingleNodes())...)
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		pgtest.Exec(t, cluster.GetAppDSN(cellNumber), "CREATE TABLE orgs (id int PRIMARY KEY);"+script)
	}
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO orgs VALUES (1), (2)")
	cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]\nallowed_sequence_jumps: [public.event_id_seq]")
	return cluster
}

// requireEqualEvents waits for the flip, and requires that the copy needed no repair.
func requireEqualEvents(t *testing.T, cluster *testcluster.Cluster) *cellshiftv1.Progress {
	t.Helper()
	progress := cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED).GetProgress()
	require.Empty(t, progress.GetVerification().GetMismatches())
	const query = "SELECT concat(count(*), '/', sum(hashtext(e::text))) FROM public.event e WHERE org = 1"
	require.Equal(t, pgtest.QueryValue[string](t, cluster.GetAdminDSN(1), query), pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), query))
	return progress
}

func TestChunkThatHasOutgrownItsPlanIsSplitAndResumed(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int, org int NOT NULL, body text); CREATE INDEX ON event (org, id)", withSmallChunks)
	source := cluster.GetAppDSN(1)
	pgtest.Exec(t, source, "INSERT INTO event SELECT nullif(i % 1000, 0), 1, repeat('x', 100) FROM generate_series(1, 2000) i")
	// The plan weighs a random sample of pages. With these rows, every likely sample yields more than three chunks.
	pgtest.Exec(t, source, "INSERT INTO event SELECT i, 1, repeat('x', 100) FROM generate_series(1000, 2999) i")
	cluster.ArmFailpoint("mover-1", "phase/after-copying", "kill")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForExit("mover-1")
	countChunks := func() int {
		return pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT count(*) FROM cellshift.chunk")
	}
	plannedCount := countChunks()
	require.Greater(t, plannedCount, 3)

	// The rows of the second chunk grow to 20 times the chunk size.
	pgtest.Exec(t, source, "UPDATE event SET body = repeat('y', 6000) WHERE id BETWEEN 300 AND 410")
	cluster.MustRun("move", "limits", tenant, "--max-rate", "500kB")
	cluster.Restart("mover-1")
	cluster.WaitUntil(func(context.Context) error {
		if chunkCount := countChunks(); chunkCount < plannedCount+10 {
			return fmt.Errorf("the target records %d chunks, expected at least %d", chunkCount, plannedCount+10)
		}
		return nil
	})
	cluster.Kill("mover-1")
	splitCount := countChunks()
	pgtest.Exec(t, source, "UPDATE event SET body = 'z' WHERE id % 7 = 0 OR id IS NULL")
	cluster.MustRun("move", "limits", tenant, "--max-rate", "0")
	cluster.Restart("mover-1")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	// One round replaces these keys in several parts.
	pgtest.Exec(t, source, "INSERT INTO event SELECT i / 2, 1 FROM generate_series(1, 9000) i; UPDATE event SET body = 'w' WHERE id % 3 = 0")
	cluster.MustRun("move", "cutover", tenant)
	require.GreaterOrEqual(t, requireEqualEvents(t, cluster).GetChunksTotal(), int64(splitCount))
}

func TestMoveOfManyPartitionsStaysWithinTheLockTable(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int, day int, org int NOT NULL, kind int, PRIMARY KEY (id, day)) PARTITION BY RANGE (day); CREATE INDEX ON event (org); CREATE INDEX ON event (kind)",
		testcluster.WithSetting("max_locks_per_transaction", "10"), testcluster.WithSetting("max_connections", "150"))
	// The target's partitions have twice the range of the source's.
	createPartitions := func(cellNumber, firstDay, lastDay int) {
		for day := firstDay; day <= lastDay; day += 50 {
			pgtest.Exec(t, cluster.GetAppDSN(cellNumber), fmt.Sprintf(`DO $$ DECLARE width int := %d; BEGIN FOR day IN %d..%d BY width LOOP
				EXECUTE format('CREATE TABLE event_%%s PARTITION OF event FOR VALUES FROM (%%s) TO (%%s)', day, day, day + width); END LOOP; END $$`, cellNumber, day, day+49))
		}
	}
	createPartitions(1, 0, 299)
	createPartitions(2, 0, 299)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event SELECT i, i % 300, 1 + (i % 7 = 0)::int, 0 FROM generate_series(1, 3000) i")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual", "--no-reverse")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	pgtest.Exec(t, cluster.GetAppDSN(1), "UPDATE event SET kind = 1, day = (day + 150) % 300 WHERE org = 1")
	cluster.MustRun("move", "cutover", tenant)
	require.Greater(t, requireEqualEvents(t, cluster).GetChunksTotal(), int64(300*4/64))
	cluster.MustRun("move", "purge", tenant)
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_DONE)
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAdminDSN(1), "SELECT count(*) FROM public.event WHERE org = 1"))
	require.NotContains(t, cluster.ReadLog("cell-1")+cluster.ReadLog("cell-2"), "out of shared memory")

	createPartitions(1, 300, 499)
	require.Contains(t, cluster.Run("move", "plan", "2", "--to", "cell-2").Stdout, "the lock table of cell cell-1 holds 1820")
}

func TestMoveStaysWithinTheTargetsCapacity(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text) WITH (autovacuum_enabled = off)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event SELECT i, 1, repeat('x', 1000) FROM generate_series(1, 40000) i; ANALYZE event")
	setCapacity := func(capacity string) {
		cluster.MustRun("cell", "add", "cell-2", "--dsn", string(cluster.GetAdminDSN(2)), "--capacity", capacity)
	}
	getTargetBytes := func() int {
		return pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), "SELECT pg_relation_size('public.event')")
	}
	setCapacity("50MB")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2")
	require.Contains(t, cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_FAILED).GetError(), "of its capacity of 48 MiB")
	require.Zero(t, countHits(cluster, "copy/before-chunk"))

	setCapacity("1GB")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-rate", "4MB", "--max-streams", "1")
	cluster.WaitForMove(tenant, func(*cellshiftv1.Move) bool { return getTargetBytes() > 6<<20 })
	cluster.MustRun("move", "limits", tenant, "--max-rate", "2MB")
	setCapacity("20MB")
	require.Contains(t, cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_FAILED).GetError(), "cell cell-2 is about to be full")
	require.Zero(t, getTargetBytes())
}

func TestUnusualSettingsAndLargeValuesMove(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, `CREATE FUNCTION is_positive(id int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN id > 0; END';
		CREATE TABLE event (id int PRIMARY KEY CHECK (is_positive(id)), org int NOT NULL, path text, content bytea); CREATE INDEX ON event (path)`,
		testcluster.WithSetting("temp_file_limit", "64kB"), testcluster.WithSetting("maintenance_work_mem", "1MB"), testcluster.WithArguments(local.RoleMover, "--chunk-size", "1MiB"))
	// Only a superuser may set these, and a session knows them once it has loaded their module.
	for cellNumber := 1; cellNumber <= 2; cellNumber++ {
		pgtest.Exec(t, cluster.GetAdminDSN(cellNumber), "ALTER DATABASE app SET plpgsql.variable_conflict = use_column; ALTER ROLE app SET plpgsql.variable_conflict = use_variable")
	}
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO event SELECT i, 1, repeat(md5(i::text), 6) FROM generate_series(1, 20000) i;
		UPDATE event SET content = convert_to(repeat(path, 10000), 'UTF8') WHERE id = 7; ANALYZE event`)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	pgtest.Exec(t, cluster.GetAppDSN(1), "UPDATE event SET content = convert_to(repeat(path, 3000 * id), 'UTF8') WHERE id <= 3")
	cluster.MustRun("move", "cutover", tenant)
	requireEqualEvents(t, cluster)
	require.NotContains(t, cluster.ReadLog("mover-1"), "SQLSTATE")
}
