package collisions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// Without a reverse job, a revert starts with the preflight checks.
func TestPreflightOfRevertComparesTheOriginalIDs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, remapDDL, getSeedSQL(1, 2, "a")+getSeedSQL(2, 1, "b"), getSeedSQL(9, 3, "z"), remapTenancy)
	const idQuery = "SELECT id FROM proj WHERE name = 'a1'"
	originalID := pgtest.QueryValue[int64](t, c.GetAdminDSN(1), idQuery)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--on-collision", "remap", "--no-reverse", "--wait")
	c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool { return !move.GetReverse().GetRunning() })
	shiftedID := pgtest.QueryValue[int64](t, c.GetAdminDSN(2), idQuery)
	pgtest.Exec(t, c.GetAppDSN(1), fmt.Sprintf("INSERT INTO proj VALUES (%d, 2, 'resident')", shiftedID))

	c.MustRun("move", "revert", "1")
	c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_MOVED)
	require.Equal(t, originalID, pgtest.QueryValue[int64](t, c.GetAdminDSN(1), idQuery))
	require.Equal(t, readRows(t, c.GetAdminDSN(2), listGraphQueries(1)...), readRows(t, c.GetAdminDSN(1), listGraphQueries(1)...))
}
