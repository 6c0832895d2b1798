package move_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/util/failpoint"
	"github.com/cellshift/cellshift/test/testcluster"
)

// repeatForTables runs sql for each of the tables t1 to t30, whose name replaces %1$s.
func repeatForTables(sql string) string {
	return "DO $$ BEGIN FOR i IN 1 .. 30 LOOP EXECUTE format('" + sql + "', 't' || i); END LOOP; END $$"
}

func TestKillInsideABatchResumes(t *testing.T) {
	t.Parallel()
	for _, point := range []failpoint.Name{"copy/after-chunk", "verify/before-chunk", "verify/after-chunk"} {
		t.Run(string(point), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.WithSingleNodes())
			cluster.ExecOnCells("CREATE TABLE orgs (id int PRIMARY KEY);" + repeatForTables("CREATE TABLE %1$s (id int PRIMARY KEY, org int NOT NULL, n int UNIQUE)"))
			pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO orgs VALUES (1);"+repeatForTables("INSERT INTO %1$s SELECT g, 1, g FROM generate_series(1, 9) g"))
			cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]")
			cluster.ArmFailpoint("mover-1", point, "kill")
			cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--max-streams", "1")
			cluster.WaitForExit("mover-1")
			t.Log(pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), `SELECT format('%s copied, %s verified', count(*), count(nullif(verified_signature, ''))) FROM cellshift.chunk WHERE copied`))
			pgtest.Exec(t, cluster.GetAppDSN(1), repeatForTables("DELETE FROM %1$s WHERE id = 1; UPDATE %1$s SET n = 1 WHERE id = 2; INSERT INTO %1$s VALUES (10, 1, 2)"))
			cluster.Restart("mover-1")

			require.Empty(t, cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED).GetProgress().GetVerification().GetMismatches())
			for index := range 30 {
				query := fmt.Sprintf("SELECT array_agg(t ORDER BY id)::text FROM t%d t", index+1)
				require.Equal(t, pgtest.QueryValue[string](t, cluster.GetAdminDSN(1), query), pgtest.QueryValue[string](t, cluster.GetAdminDSN(2), query))
			}
		})
	}
}
