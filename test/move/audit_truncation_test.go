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
)

func TestNeighbourTruncationDoesNotRestartAnAudit(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, growingTableSQL+"; CREATE TABLE staging (id int PRIMARY KEY, org int NOT NULL)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO event VALUES (1, 1), (2, 1)")
	cluster.ArmFailpoint("mover-1", "audit/hold", "enable")
	cluster.MustRun("move", "start", tenant, "--to", "cell-2", "--wait")
	waitForFurtherHits := func(point failpoint.Name, count int) {
		expectedCount := countHits(cluster, point) + count
		cluster.WaitUntil(func(context.Context) error {
			if hitCount := countHits(cluster, point); hitCount < expectedCount {
				return fmt.Errorf("failpoint %s has %d hits, expected %d", point, hitCount, expectedCount)
			}
			return nil
		})
	}
	countRestarts := func() int { return strings.Count(cluster.ReadLog("mover-1"), "truncated or rewritten") }

	// The search for the tenant's rows has a timeout, after which the job restarts. So one TRUNCATE of several must pass.
	const maxTruncationCount = 15
	for truncationCount, restartCount := 0, -1; restartCount != countRestarts(); truncationCount++ {
		require.Less(t, truncationCount, maxTruncationCount, "each TRUNCATE has restarted the job")
		waitForFurtherHits("audit/hold", 1)
		restartCount = countRestarts()
		pgtest.Exec(t, cluster.GetAppDSN(2), "TRUNCATE staging")
		// The first check can have begun before the commit, and the second can have reused its result.
		waitForFurtherHits("catalog/after-periodic-check-cell-2", 3)
	}

	// The TRUNCATE explains no difference in another table.
	pgtest.Exec(t, cluster.GetAdminDSN(2), "SET session_replication_role = replica; SET cellshift.mover = on; DELETE FROM public.event WHERE id = 2")
	cluster.DisarmFailpoint("mover-1", "audit/hold")
	move := cluster.WaitForMove(tenant, func(move *cellshiftv1.Move) bool {
		return move.GetCopyAudits()[0].GetState() != cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_RUNNING
	})
	require.Equal(t, cellshiftv1.CopyAuditState_COPY_AUDIT_STATE_FAILED, move.GetCopyAudits()[0].GetState())
}
