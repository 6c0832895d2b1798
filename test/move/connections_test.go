package move_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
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

// fillConnections opens connections until the server refuses one.
func fillConnections(t *testing.T, dsn domain.DSN) (conns []*pgx.Conn) {
	for {
		conn, err := pgx.Connect(t.Context(), string(dsn))
		if err != nil {
			require.True(t, pg.HasCode(err, pgerrcode.TooManyConnections), err)
			return conns
		}
		t.Cleanup(func() { pg.Close(conn) })
		conns = append(conns, conn)
	}
}

func TestCellWithoutFreeConnections(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithSetting("max_connections", "50"))
	cluster.ExecOnCells(`CREATE TABLE organizations (id int PRIMARY KEY, name text)`)
	writer := pgtest.Connect(t, cluster.GetAppDSN(1))
	pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO organizations VALUES (1)`)
	cluster.RegisterCells("root: {table: organizations, key: id}\n")
	waitForPlan := func(isExpected func(testcluster.Result) bool) {
		cluster.WaitUntil(func(context.Context) error {
			if result := cluster.Run("move", "plan", "1", "--to", "cell-2"); !isExpected(result) {
				return fmt.Errorf("unexpected result of the plan: %+v", result)
			}
			return nil
		})
	}
	waitForPlan(func(result testcluster.Result) bool { return result.ExitCode == 0 })

	conns := fillConnections(t, cluster.GetAppDSN(2))
	waitForPlan(func(result testcluster.Result) bool {
		return strings.Contains(result.Stderr, "connections of cell cell-2, and a move needs 18 free ones")
	})
	cluster.MustRun("move", "start", "1", "--to", "cell-2")
	require.Contains(t, cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_FAILED).GetError(), "raise max_connections")
	for _, conn := range conns {
		pg.Close(conn)
	}
	waitForPlan(func(result testcluster.Result) bool { return result.ExitCode == 0 })

	// The mover dies after the seal, and clients take every free connection before the recovery starts.
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	cluster.ArmFailpoint("controller-1", "controller/before-recovery-decide", "stop")
	cluster.ArmFailpoint("mover-1", "cutover/after-seal", "kill")
	cutover := cluster.NewCommand(t.Context(), "move", "cutover", "1")
	require.NoError(t, cutover.Start())
	t.Cleanup(func() { _ = cutover.Wait() }) // The end of the test's context kills it.
	cluster.WaitForExit("mover-1")
	cluster.WaitForSuspension("controller-1")
	fillConnections(t, cluster.GetAppDSN(1))
	fillConnections(t, cluster.GetAppDSN(2))
	cluster.Resume("controller-1")
	cluster.WaitUntil(func(ctx context.Context) error {
		_, err := writer.Exec(ctx, "UPDATE organizations SET name = 'recovered'")
		return err
	})
}
