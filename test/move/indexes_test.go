package move_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

// indexSchemaSQL has deferredIndexCount indexes whose names start with "deferred".
const (
	deferredIndexCount = 5
	indexSchemaSQL     = `
		CREATE TABLE organizations (id bigint PRIMARY KEY);
		CREATE TABLE notes (id bigint PRIMARY KEY, organization_id bigint NOT NULL REFERENCES organizations, slug text UNIQUE, score int, tags int[], body text);
		CREATE INDEX retained_owner ON notes (organization_id);
		CREATE INDEX retained_clustered ON notes (body); ALTER TABLE notes CLUSTER ON retained_clustered;
		CREATE INDEX deferred_owner_score ON notes (organization_id, score DESC) INCLUDE (slug) WITH (fillfactor = 70);
		CREATE INDEX "deferred ""Partial"" ON" ON notes (score) WHERE score > 5 AND body <> ' WHERE ''\';
		CREATE INDEX deferred_expression ON notes (lower(slug), (1 / (score + 1))); ALTER INDEX deferred_expression ALTER 1 SET STATISTICS 500;
		CREATE INDEX deferred_tags ON notes USING gin (tags); COMMENT ON INDEX deferred_tags IS 'it''s a comment';
		CREATE INDEX deferred_hash ON notes USING hash (slug) WHERE score = 1 OR score = 2`
	describeIndexesSQL = `SELECT string_agg(concat_ws(' ', pg_get_indexdef(indexrelid), indisvalid, indisclustered, obj_description(indexrelid),
			(SELECT array_agg(attstattarget ORDER BY attnum) FROM pg_attribute WHERE attrelid = indexrelid)), E'\n' ORDER BY indexrelid::regclass::text)
		FROM pg_index WHERE indrelid = 'notes'::regclass`
)

// indexCluster has the tenant on cell 1 and no tenant on cell 2.
type indexCluster struct {
	*testcluster.Cluster
	t *testing.T
}

func startIndexCluster(t *testing.T) indexCluster {
	t.Helper()
	cluster := indexCluster{testcluster.Start(t, testcluster.WithSingleNodes(), withSmallChunks), t}
	cluster.ExecOnCells(indexSchemaSQL)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO organizations VALUES (1), (2);
		INSERT INTO notes SELECT id, 1, 'slug-' || id, id % 10, ARRAY[id % 7], md5(id::text) FROM generate_series(1, 10000) id; ANALYZE`)
	cluster.RegisterCells("root: {table: public.organizations, key: id}\ndefault_columns: [organization_id]\n")
	return cluster
}

// killMoverAt starts the move, and returns when the mover has died with every deferrable index deferred.
func (cluster indexCluster) killMoverAt(point failpoint.Name, arguments ...string) {
	cluster.t.Helper()
	cluster.ArmFailpoint("mover-1", point, "kill")
	cluster.MustRun(append([]string{"move", "start", tenant, "--to", "cell-2", "--no-reverse"}, arguments...)...)
	cluster.WaitForExit("mover-1")
	require.Equal(cluster.t, deferredIndexCount, cluster.countPlaceholders("deferred%"))
	require.Zero(cluster.t, cluster.countPlaceholders("retained%"))
}

// countPlaceholders searches the stored predicates, which list a constant's bytes in decimal.
// Unlike pg_get_indexdef, that cannot fail while the mover drops an index.
func (cluster indexCluster) countPlaceholders(pattern string) int {
	markerBytes := strings.Trim(fmt.Sprintf("%d", []byte("cellshift deferred")), "[]")
	return pgtest.QueryValue[int](cluster.t, cluster.GetAdminDSN(2),
		`SELECT count(*) FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid WHERE strpos(indpred::text, $1) > 0 AND relname LIKE $2`, markerBytes, pattern)
}

func (cluster indexCluster) requireEqualIndexes() {
	cluster.t.Helper()
	require.Equal(cluster.t, pgtest.QueryValue[string](cluster.t, cluster.GetAdminDSN(1), describeIndexesSQL),
		pgtest.QueryValue[string](cluster.t, cluster.GetAdminDSN(2), describeIndexesSQL))
}

func TestDeferredIndexesSurviveCrashesAndMigrations(t *testing.T) {
	t.Parallel()
	cluster := startIndexCluster(t)
	cluster.killMoverAt("indexes/after-build", "--cutover", "manual")
	require.NotContains(t, cluster.ReadLog("mover-1"), "the schema changed")
	cluster.Kill("cell-2")
	cluster.startCell(2)
	pgtest.Exec(t, cluster.GetAppDSN(1), `UPDATE notes SET score = 77 WHERE id <= 100`)
	cluster.ExecOnCells(`ALTER TABLE notes RENAME score TO points; DROP INDEX deferred_owner_score; ALTER INDEX deferred_tags RENAME TO renamed_tags`)

	cluster.Restart("mover-1")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	cluster.requireEqualIndexes()
	cluster.MustRun("move", "cutover", tenant)
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED)
	pgtest.Exec(t, cluster.GetAdminDSN(2), `CREATE EXTENSION amcheck; SELECT bt_index_check('deferred_expression', true), bt_index_check('"deferred ""Partial"" ON"', true)`)
	require.Equal(t, 100, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), `SELECT count(*) FROM notes WHERE points = 77`))
}

func (cluster indexCluster) startCell(cellNumber int) {
	cluster.t.Helper()
	require.NoError(cluster.t, cluster.Cells[cellNumber-1].Start(cluster.t.Context()))
}

func TestDeferredIndexesAreBuiltWithoutCutover(t *testing.T) {
	t.Parallel()
	cluster := startIndexCluster(t)

	// An abort.
	cluster.killMoverAt("copy/before-chunk")
	cluster.MustRun("move", "pause", tenant)
	cluster.Restart("mover-1")
	cluster.MustRun("move", "abort", tenant)
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_ABORTED)
	cluster.requireEqualIndexes()

	// A failure: only the target has an index that rejects the rows.
	pgtest.Exec(t, cluster.GetAppDSN(2), `CREATE INDEX division ON notes ((1 / score))`)
	cluster.MustRun("move", "start", tenant, "--to", "cell-2")
	require.Contains(t, cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_FAILED).GetError(), "build index division")
	require.Zero(t, cluster.countPlaceholders("%"))
	pgtest.Exec(t, cluster.GetAppDSN(2), `DROP INDEX division`)
	cluster.requireEqualIndexes()

	// The removal of the cell.
	cluster.killMoverAt("verify/before-chunk")
	cluster.MustRun("cell", "remove", "cell-2", "--force")
	cluster.requireEqualIndexes()
}

func TestDeferredIndexesAreBuiltForNewTenant(t *testing.T) {
	t.Parallel()
	cluster := startIndexCluster(t)
	cluster.killMoverAt("indexes/after-defer", "--max-rate", "16KB")
	cluster.Restart("mover-1")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_COPYING)
	cluster.MustRun("tenant", "create", "3", "--cell", "cell-2")
	cluster.WaitUntil(func(context.Context) error {
		if count := cluster.countPlaceholders("%"); count > 0 {
			return fmt.Errorf("cell 2 has %d placeholders", count)
		}
		return nil
	})
	require.Equal(t, cellshiftv1.Phase_PHASE_COPYING, cluster.GetMove(tenant).GetPhase())
	cluster.requireEqualIndexes()
}
