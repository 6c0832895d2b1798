package move_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// requireUpdatesInPlace waits until the cell has updated minRowCount rows of event, and requires that it has deleted at most a tenth as many.
func requireUpdatesInPlace(t *testing.T, cluster *testcluster.Cluster, cellNumber, minRowCount int) {
	t.Helper()
	var updatedCount, deletedCount int
	conn := pgtest.Connect(t, cluster.GetAdminDSN(cellNumber))
	cluster.WaitUntil(func(ctx context.Context) error {
		err := conn.QueryRow(ctx, "SELECT sum(n_tup_upd)::int, sum(n_tup_del)::int FROM pg_stat_user_tables WHERE relname IN ('event', 'event_rows')").Scan(&updatedCount, &deletedCount)
		if err == nil && updatedCount+deletedCount < minRowCount {
			err = fmt.Errorf("cell %d has updated %d rows and deleted %d", cellNumber, updatedCount, deletedCount)
		}
		return err
	})
	require.LessOrEqual(t, deletedCount, updatedCount/10)
}

// Each statement is cheap on the source, since its updates are HOT. Replacing its rows would take the target longer than the writer's period.
func TestTenantWhoseRowsAreExpensiveToReplaceCutsOver(t *testing.T) {
	t.Parallel()
	const columnsSQL = "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, hit_count int DEFAULT 0, a text, b text, c text)"
	const tableSQL = columnsSQL + " WITH (fillfactor = 45); CREATE INDEX ON event (org);"
	for name, example := range map[string]struct {
		schemaSQL, rowsSQL string
		// Each statement updates batchSize of rowCount rows.
		rowCount, batchSize int
	}{
		// https://github.com/datazip-inc/olake/issues/1175
		"counter on large documents in a partition": {
			columnsSQL + " PARTITION BY RANGE (id); CREATE TABLE event_rows PARTITION OF event DEFAULT",
			"content FROM generate_series(0, 39) id, (SELECT string_agg(md5(part::text), '') FROM generate_series(1, 16000) part) parts(content)", 40, 2,
		},
		// https://github.com/pgvector/pgvector/issues/810: an insertion into an HNSW index takes milliseconds.
		"expensive index": {
			tableSQL + `CREATE FUNCTION public.get_embedding(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
				AS 'BEGIN PERFORM pg_catalog.pg_sleep(0.002); RETURN $1; END'; CREATE INDEX ON event (public.get_embedding(a))`,
			"md5(id::text) FROM generate_series(0, 99) id", 100, 20,
		},
		// https://github.com/dimitri/pgcopydb/issues/414
		"bulk job": {
			tableSQL + "CREATE INDEX ON event (a); CREATE INDEX ON event (b); CREATE INDEX ON event (c)",
			"md5(id::text) FROM generate_series(0, 19999) id", 20000, 1000,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startEventCluster(t, example.schemaSQL)
			pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event (id, org, a) SELECT id, 1, "+example.rowsSQL)
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual", "--unthrottled")
			cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
			startWriter(t, cluster, fmt.Sprintf("UPDATE event SET hit_count = hit_count + 1 WHERE id = ANY (ARRAY(SELECT generate_series(batch * %[2]d, batch * %[2]d + %[2]d - 1) FROM (SELECT floor(random() * %[1]d)::int) drawn(batch)))",
				example.rowCount/example.batchSize, example.batchSize))
			requireUpdatesInPlace(t, cluster, 2, example.rowCount)
			cluster.MustRun("move", "cutover", tenant)
			require.NotContains(t, cluster.ReadLog("mover-1"), "update in place failed")
		})
	}
}
