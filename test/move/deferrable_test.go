package move_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestUncommittedDuplicateOnDeferrableConstraintFailsTheMove(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(`CREATE TABLE organizations (id int PRIMARY KEY);
		CREATE TABLE pages (id int PRIMARY KEY, org int NOT NULL, path text CONSTRAINT unique_path UNIQUE DEFERRABLE)`)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO organizations VALUES (1)`)
	pgtest.Exec(t, cluster.GetAppDSN(2), `INSERT INTO organizations VALUES (2)`)
	cluster.RegisterCells("root: {table: organizations, key: id}\ndefault_columns: [org]\n")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)

	neighbour := pgtest.Connect(t, cluster.GetAppDSN(2))
	_, err := neighbour.Exec(t.Context(), `BEGIN; INSERT INTO pages VALUES (2, 2, 'home')`)
	require.NoError(t, err)
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO pages VALUES (1, 1, 'home')`)
	cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool { return strings.Contains(move.GetWaitingFor(), "unique_path") })
	_, err = neighbour.Exec(t.Context(), `COMMIT`)
	require.NoError(t, err)

	require.Contains(t, cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_FAILED).GetError(), "collision on constraint unique_path")
	require.Equal(t, []int32{2}, pgtest.QueryValue[[]int32](t, cluster.GetAdminDSN(2), `SELECT array_agg(id) FROM pages`))
}
