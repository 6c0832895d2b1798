package move_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
)

func TestPurgeOfInterleavedRowsVacuumsAndCompressesItsPageImages(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text) WITH (autovacuum_enabled = off)")
	source := cluster.GetAdminDSN(1)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event SELECT i, least(2, 1 + i % 4), repeat('x', 1000) FROM generate_series(1, 28000) i")
	pgtest.Exec(t, source, "VACUUM ANALYZE public.event")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2")
	requireEqualEvents(t, cluster)

	pgtest.Exec(t, source, "CHECKPOINT")
	const positionSQL = "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8"
	start := pgtest.QueryValue[int64](t, source, positionSQL)
	cluster.MustRun("move", "purge", tenant)
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_DONE)
	// Every page has a row of the tenant, so the uncompressed images alone would have the table's size.
	require.Less(t, 2*(pgtest.QueryValue[int64](t, source, positionSQL)-start), pgtest.QueryValue[int64](t, source, "SELECT pg_relation_size('public.event')"))
	require.Equal(t, "21000 0 2", pgtest.QueryValue[string](t, source,
		"SELECT concat_ws(' ', count(*), count(*) FILTER (WHERE org = 1), pg_stat_get_vacuum_count('public.event'::regclass)) FROM public.event"))
}

// Checkpoints separate the deletion and the two heap passes of the vacuum, as time does in a large table.
func TestPurgeOfAQuarterOfATableLogsTwoImagesOfEachPage(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id uuid PRIMARY KEY, org int NOT NULL, body text) WITH (autovacuum_enabled = off); CREATE INDEX ON event (org)")
	source := cluster.GetAdminDSN(1)
	// The WAL of the catalogs' vacuum would count too.
	pgtest.Exec(t, source, "ALTER SYSTEM SET autovacuum = off")
	pgtest.Exec(t, source, "SELECT pg_reload_conf()")
	// Each body has 60 words of a skewed vocabulary.
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO event SELECT md5(i::text)::uuid, CASE WHEN hashint4(i) & 1023 < 236 THEN 1 ELSE 2 END,
		(SELECT string_agg(left(md5(floor(power(2000, (hashint4(64 * i + k) & 65535) / 65536.0::float8))::text), 6), ' ') FROM generate_series(1, 60) k) FROM generate_series(1, 80000) i`)
	pgtest.Exec(t, source, "VACUUM (FREEZE, ANALYZE) public.event")
	tenantBytes := pgtest.QueryValue[float64](t, source, "SELECT pg_total_relation_size('public.event')::float8 * count(*) FILTER (WHERE org = 1) / count(*) FROM public.event")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2")
	requireEqualEvents(t, cluster)

	const positionSQL, beforeVacuum = "SELECT (pg_current_wal_insert_lsn() - '0/0')::float8", failpoint.Name("cleanup/before-vacuum")
	cluster.ArmFailpoint("mover-1", beforeVacuum, "stop")
	pgtest.Exec(t, source, "CHECKPOINT")
	start := pgtest.QueryValue[float64](t, source, positionSQL)
	requestWithoutWaiting(t, cluster, "purge")
	cluster.WaitForFailpoint(beforeVacuum)
	cluster.WaitForSuspension("mover-1")
	conn := pgtest.Connect(t, source)
	for _, sql := range []string{"CHECKPOINT", "SET wal_compression = zstd", "VACUUM (INDEX_CLEANUP off) public.event", "CHECKPOINT", "VACUUM (INDEX_CLEANUP on) public.event"} {
		_, err := conn.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	cluster.Resume("mover-1")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_DONE)
	ratio := (pgtest.QueryValue[float64](t, source, positionSQL) - start) / tenantBytes
	t.Logf("the purge's WAL is %.2f times the tenant's size", ratio)
	require.LessOrEqual(t, ratio, 3.5)
	require.Zero(t, pgtest.QueryValue[int64](t, source, "SELECT count(*) FROM public.event WHERE org = 1"))
}

func TestPurgeDeletesARowThatHasMovedToAPassedPage(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text)")
	source := cluster.GetAdminDSN(1)
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event SELECT -i, 1 + i % 2, repeat('x', 1000) FROM generate_series(1, 20000) i; ANALYZE event")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-streams", "1")
	requireEqualEvents(t, cluster)

	const afterDelete = failpoint.Name("cleanup/after-delete")
	cluster.ArmFailpoint("mover-1", afterDelete, "stop")
	requestWithoutWaiting(t, cluster, "purge")
	cluster.WaitForFailpoint(afterDelete)
	cluster.WaitForSuspension("mover-1")
	require.Positive(t, pgtest.QueryValue[int64](t, source, "SELECT count(*) FROM public.event WHERE org = 1"))
	pgtest.Exec(t, source, "CLUSTER public.event USING event_pkey") // This reverses the order of the rows.
	cluster.Resume("mover-1")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_DONE)
	require.Equal(t, "10000 0", pgtest.QueryValue[string](t, source, "SELECT concat_ws(' ', count(*), count(*) FILTER (WHERE org = 1)) FROM public.event"))
}

func TestCopyFreezesALargeTableBeforeItEnds(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text) WITH (autovacuum_enabled = off)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event SELECT i, 1, repeat('x', 1900) FROM generate_series(1, 96000) i; ANALYZE event")
	cluster.ArmFailpoint("mover-1", "copy/before-chunk", "sleep=1h")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--unthrottled")
	cluster.WaitUntil(func(context.Context) error {
		if pgtest.QueryValue[int64](t, cluster.GetAdminDSN(2), "SELECT pg_stat_get_vacuum_count('public.event'::regclass)") == 0 {
			return errors.New("the target's table has not been vacuumed")
		}
		return nil
	})
	cluster.Kill("mover-1")
}
