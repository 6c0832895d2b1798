package collisions

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// startPreviousReleaseWithUsers gives the tenant users 1 and 2, and user 3 as the manager of user 2.
func startPreviousReleaseWithUsers(t *testing.T) *testcluster.Cluster {
	if os.Getenv("CELLSHIFT_PREVIOUS_BINARY") == "" {
		t.Skip("CELLSHIFT_PREVIOUS_BINARY is not set")
	}
	c := testcluster.Start(t, func(options *local.Options) { options.Executable = os.Getenv("CELLSHIFT_PREVIOUS_BINARY") })
	c.ExecOnCells(`CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE users (id int PRIMARY KEY, password text, manager int REFERENCES users);
		CREATE TABLE seat (org int, user_id int REFERENCES users, PRIMARY KEY (org, user_id))`)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO org VALUES (1), (2); INSERT INTO users VALUES (1, 'a', NULL), (2, 'b', 3), (3, 'c', NULL), (4, 'd', NULL);
		INSERT INTO seat VALUES (1, 1), (1, 2), (2, 4)`)
	c.RegisterCells("root: {table: org, key: id}\ndefault_columns: [org]\ntables: {users: shared}")
	return c
}

const tenantPasswordsSQL = `SELECT string_agg(password, '' ORDER BY id) FROM users WHERE id < 4`

func TestUpgradeAdoptsCopiedSharedRows(t *testing.T) {
	t.Parallel()
	c := startPreviousReleaseWithUsers(t)
	startManualMove(c)
	upgradeCluster(t, c, func() { pgtest.Exec(t, c.GetAppDSN(1), `UPDATE users SET password = upper(password) WHERE id = 3`) })
	c.MustRun("move", "cutover", "1")
	require.Equal(t, "abC", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), tenantPasswordsSQL))
	c.MustRun("move", "purge", "1")
	require.Equal(t, []int{4}, pgtest.QueryValue[[]int](t, c.GetAppDSN(1), `SELECT array_agg(id) FROM users`))
}

func TestUpgradeDuringReverseReplicationOfSharedRows(t *testing.T) {
	t.Parallel()
	t.Run("equal rows", func(t *testing.T) {
		t.Parallel()
		c := startPreviousReleaseWithUsers(t)
		c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
		upgradeCluster(t, c, func() {})
		waitForValue(t, c, c.GetAdminDSN(1), `SELECT count(*) = 3 FROM cellshift.row_assignment`)
		pgtest.Exec(t, c.GetTenantDSN(1, "1"), `UPDATE users SET password = 'A' WHERE id = 1`)
		c.MustRun("move", "revert", "1")
		require.Equal(t, "Abc", pgtest.QueryValue[string](t, c.GetAppDSN(1), tenantPasswordsSQL))
	})
	// Both cells could write the row, so nothing says which version is right.
	t.Run("different rows", func(t *testing.T) {
		t.Parallel()
		c := startPreviousReleaseWithUsers(t)
		c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
		pgtest.Exec(t, c.GetTenantDSN(1, "1"), `UPDATE users SET password = 'A' WHERE id = 1`)
		upgradeCluster(t, c, func() {})
		result := c.Run("move", "revert", "1")
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr+c.MustRun("move", "status", "1"), "users_pkey")
		require.Equal(t, "Abc", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), tenantPasswordsSQL))
		require.Equal(t, "abc", pgtest.QueryValue[string](t, c.GetAppDSN(1), tenantPasswordsSQL))

		// The operator decides that the owner's version is right.
		pgtest.Exec(t, c.GetAppDSN(1), `UPDATE users SET password = 'A' WHERE id = 1`)
		c.MustRun("move", "revert", "1")
		require.Equal(t, "cell-1", c.GetRoute(movingTenant).GetCell())
		require.Equal(t, "Abc", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), tenantPasswordsSQL))
	})
}
