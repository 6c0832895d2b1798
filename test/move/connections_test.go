package move_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestManyMovesLeaveConnectionsForOtherClients(t *testing.T) {
	t.Parallel()
	const tenantCount, clientCount = 20, 40
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithSetting("max_connections", "100"))
	cluster.ExecOnCells(`CREATE TABLE organizations (id int PRIMARY KEY); CREATE TABLE pages (id int PRIMARY KEY, org int NOT NULL)`)
	pgtest.Exec(t, cluster.GetAppDSN(1), fmt.Sprintf(`INSERT INTO organizations SELECT generate_series(1, %d);
		INSERT INTO pages SELECT n, 1 + n %% %[1]d FROM generate_series(1, 20000) n`, tenantCount))
	cluster.RegisterCells("root: {table: organizations, key: id}\ndefault_columns: [org]\n")
	for range clientCount {
		pgtest.Connect(t, cluster.GetAppDSN(1))
	}

	batch := "tenant,to\n"
	for key := 1; key <= tenantCount; key++ {
		batch += fmt.Sprintf("%d,cell-2\n", key)
	}
	cluster.MustRun("move", "submit", cluster.WriteFile("moves.csv", batch))
	for key := 1; key <= tenantCount; key++ {
		cluster.WaitForPhase(domain.TenantKey(fmt.Sprint(key)), cellshiftv1.Phase_PHASE_MOVED)
	}
	// Most reverse jobs are waiting for capacity, and a revert must not.
	cluster.MustRun("move", "revert", fmt.Sprint(tenantCount))

	for _, cellName := range []string{"cell-1", "cell-2"} {
		require.NotRegexp(t, "too many clients|remaining connection slots", cluster.ReadLog(cellName))
	}
}
