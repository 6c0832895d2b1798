package move_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// Without statistics of the parent, the comparison of each of the child's chunks reads all of them.
func TestSmallParentOfADividedTableIsAnalyzedOnTheTarget(t *testing.T) {
	t.Parallel()
	for name, killsMover := range map[string]bool{"in one run": false, "after a restart before its analysis": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.WithSingleNodes(), withSmallChunks, testcluster.WithSetting("autovacuum", "off"))
			cluster.ExecOnCells(`CREATE TABLE orgs (id int PRIMARY KEY); CREATE TABLE project (id int PRIMARY KEY, org int NOT NULL);
				CREATE TABLE note (id int PRIMARY KEY, project int NOT NULL REFERENCES project)`)
			pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO orgs VALUES (1); INSERT INTO project SELECT generate_series(0, 9), 1; INSERT INTO note SELECT i, i % 10 FROM generate_series(1, 8000) i")
			cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]\ntables:\n  note: {parent: {column: project, table: project}}")
			listAnalyzedTables := func() string {
				return pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), "SELECT coalesce(string_agg(DISTINCT tablename, ' '), '') FROM pg_stats WHERE schemaname = 'public'")
			}
			if killsMover {
				cluster.ArmFailpoint("mover-1", "copy/before-analysis", "kill")
			}
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
			if killsMover {
				cluster.WaitForExit("mover-1")
				require.Empty(t, listAnalyzedTables())
				cluster.Restart("mover-1")
			}
			cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
			require.Equal(t, "note project", listAnalyzedTables())
		})
	}
}
