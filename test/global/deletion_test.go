package global_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const tenantRowsSQL = `SELECT string_agg(concat_ws(' ', user_id, tasks.id, reviewer_id), ', ' ORDER BY tasks.id) FROM members JOIN tasks ON member_id = members.id WHERE org = 1`

func countComparedChunks(c *testcluster.Cluster) (chunkCount int64) {
	for _, status := range c.ListFailpoints("mover-1") {
		if status.Name == "verify/before-chunk" {
			chunkCount = status.Hits
		}
	}
	return chunkCount
}

func waitForTenantRows(c *testcluster.Cluster, conn *pgx.Conn, expected string) {
	c.WaitUntil(func(ctx context.Context) error {
		var actual string
		if err := conn.QueryRow(ctx, tenantRowsSQL).Scan(&actual); err != nil || actual == expected {
			return err
		}
		return fmt.Errorf("the copy has the rows %q, expected %q", actual, expected)
	})
}

func TestDeletionsKeepTheVerificationOfACopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithArguments(local.RoleController, "--cutover-timeout", "10s"))
	c.ExecOnCells("ALTER TABLE tasks ADD reviewer_id int REFERENCES users ON DELETE SET NULL")
	home := c.GetAppDSN(1)
	pgtest.Exec(t, home, "INSERT INTO users VALUES (4), (5), (6); UPDATE tasks SET reviewer_id = 3 + id WHERE id <= 3")
	c.RegisterCells(globalFile)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	comparedCount := countComparedChunks(c)
	require.Positive(t, comparedCount)

	t.Log("an outdated copy still gives user 2 a member whose task survives")
	c.MustRun("move", "pause", "1")
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool { return move.GetProgress().GetIsPaused() })
	pgtest.Exec(t, home, "UPDATE members SET user_id = 1 WHERE user_id = 2; DELETE FROM users WHERE id IN (2, 4)")
	waitForGlobalTables(c, 2)
	c.MustRun("move", "resume", "1")
	waitForTenantRows(c, pgtest.Connect(t, c.GetAppDSN(2)), "1 1, 1 3 6, 3 4")

	t.Log("a deletion waits for an attempt that a long writer fails")
	c.ArmFailpoint("mover-1", "cutover/before-freeze", "stop")
	cutover := c.NewCommand(t.Context(), "move", "cutover", "1")
	require.NoError(t, cutover.Start())
	c.WaitForFailpoint("cutover/before-freeze")
	c.WaitForSuspension("mover-1")
	writer := pgtest.Connect(t, home)
	_, err := writer.Exec(t.Context(), "BEGIN; INSERT INTO members (org, user_id) VALUES (1, 1)")
	require.NoError(t, err)
	c.Resume("mover-1")
	pgtest.Exec(t, home, "DELETE FROM users WHERE id = 3")
	waitForGlobalTables(c, 2)
	_, err = writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	require.NoError(t, cutover.Wait())
	require.Equal(t, "1 1, 1 3 6", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), tenantRowsSQL))
	requireValidForeignKeys(t, c.GetAppDSN(2))

	t.Log("the old copy is on the home")
	c.MustRun("move", "audit", "1")
	pgtest.Exec(t, home, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM users WHERE id = 6; COMMIT")
	waitForTenantRows(c, writer, "1 1, 1 3")
	c.MustRun("move", "revert", "1")
	requireValidForeignKeys(t, home)
	require.Equal(t, comparedCount, countComparedChunks(c))
}
