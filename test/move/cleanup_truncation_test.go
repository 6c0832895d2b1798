package move_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestNeighbourTruncationDoesNotRestartACleanup(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, growingTableSQL+"; CREATE TABLE staging (id int PRIMARY KEY, org int NOT NULL)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event VALUES (1, 1)")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--cutover", "manual")
	cluster.WaitForPhase(tenant, cellshiftv1.Phase_PHASE_READY)
	cluster.ArmFailpoint("mover-1", "cleanup/before-delete", "block")
	abort := cluster.NewCommand(t.Context(), "move", "abort", tenant)
	require.NoError(t, abort.Start())
	cluster.WaitForFailpoint("cleanup/before-delete")

	pgtest.Exec(t, cluster.GetAppDSN(2), "TRUNCATE staging")
	checkCount := countHits(cluster, "cleanup/after-catalog-check")
	// The first check can have begun before the commit, and the second can have reused its result.
	cluster.WaitUntil(func(context.Context) error {
		if countHits(cluster, "cleanup/after-catalog-check") < checkCount+3 {
			return errors.New("the cleanup has not passed three checks of the catalog")
		}
		return nil
	})
	cluster.DisarmFailpoint("mover-1", "cleanup/before-delete")
	require.NoError(t, abort.Wait())
	require.Zero(t, countEvents(t, cluster, 2))
}
