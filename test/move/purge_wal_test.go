package move_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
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
