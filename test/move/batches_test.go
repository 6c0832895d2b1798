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

func TestBatchOfSmallTablesDoesNotDeadlockWithAMigration(t *testing.T) {
	t.Parallel()
	for lockedCell := 1; lockedCell <= 2; lockedCell++ {
		t.Run(fmt.Sprintf("cell-%d", lockedCell), func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.WithSingleNodes())
			for cellNumber := 1; cellNumber <= 2; cellNumber++ {
				pgtest.Exec(t, cluster.GetAppDSN(cellNumber), `CREATE TABLE orgs (id int PRIMARY KEY);
					CREATE TABLE a (id int PRIMARY KEY, org int NOT NULL); CREATE TABLE z (LIKE a INCLUDING ALL)`)
			}
			pgtest.Exec(t, cluster.GetAppDSN(1), `INSERT INTO orgs VALUES (1); INSERT INTO a VALUES (1, 1); INSERT INTO z VALUES (1, 1)`)
			cluster.RegisterCells("root: {table: orgs, key: id}\ndefault_columns: [org]")
			migration := pgtest.Connect(t, cluster.GetAppDSN(lockedCell))
			cluster.ArmFailpoint("mover-1", "copy/before-chunk", "block")
			cluster.MustRun("move", "start", tenant, "--to", "cell-2")
			cluster.WaitForFailpoint("copy/before-chunk")
			_, err := migration.Exec(t.Context(), `BEGIN; LOCK z`)
			require.NoError(t, err)
			cluster.DisarmFailpoint("mover-1", "copy/before-chunk")
			cluster.WaitUntil(func(context.Context) error {
				if rowCount := pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), `SELECT count(*) FROM a`); rowCount != 1 {
					return fmt.Errorf("table a has %d rows on the target, expected 1", rowCount)
				}
				return nil
			})
			_, err = migration.Exec(t.Context(), `LOCK a; COMMIT`)
			require.NoError(t, err)

			progress := cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_MOVED).GetProgress()
			require.EqualValues(t, 3, progress.GetRowsCopied())
			require.Empty(t, progress.GetVerification().GetMismatches())
		})
	}
}
