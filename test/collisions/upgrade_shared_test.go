package collisions

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// startFormat2ReleaseWithUsers gives the tenant users 1 and 2, and user 3 as the manager of user 2.
func startFormat2ReleaseWithUsers(t *testing.T) *testcluster.Cluster {
	c := testcluster.Start(t, withOneController, testcluster.WithRelease(t, testcluster.Format2Release))
	c.ExecOnCells(`CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE avatar (id int PRIMARY KEY, image text);
		CREATE TABLE users (id int PRIMARY KEY, password text, manager int REFERENCES users, avatar int REFERENCES avatar);
		CREATE TABLE seat (org int, user_id int REFERENCES users, PRIMARY KEY (org, user_id))`)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO org VALUES (1), (2); INSERT INTO avatar VALUES (1, 'old');
		INSERT INTO users VALUES (1, 'a', NULL, 1), (2, 'b', 3, NULL), (3, 'c', NULL, NULL), (4, 'd', NULL, NULL);
		INSERT INTO seat VALUES (1, 1), (1, 2), (2, 4)`)
	c.RegisterCells("root: {table: org, key: id}\ndefault_columns: [org]\ntables: {users: shared, avatar: shared}")
	return c
}

const tenantPasswordsSQL = `SELECT string_agg(password, '' ORDER BY id) FROM users WHERE id < 4`

func TestUpgradeAdoptsCopiedSharedRows(t *testing.T) {
	t.Parallel()
	c := startFormat2ReleaseWithUsers(t)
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
		c := startFormat2ReleaseWithUsers(t)
		c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
		upgradeCluster(t, c, func() {})
		waitForValue(t, c, c.GetAdminDSN(1), `SELECT count(*) = 4 FROM cellshift.row_assignment`)
		pgtest.Exec(t, c.GetTenantDSN(1, "1"), `UPDATE users SET password = 'A' WHERE id = 1`)
		c.MustRun("move", "revert", "1")
		require.Equal(t, "Abc", pgtest.QueryValue[string](t, c.GetAppDSN(1), tenantPasswordsSQL))
	})
	t.Run("row that the owner has changed", func(t *testing.T) {
		t.Parallel()
		c := startFormat2ReleaseWithUsers(t)
		c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
		pgtest.Exec(t, c.GetTenantDSN(1, "1"), `UPDATE users SET password = 'A' WHERE id = 1`)
		upgradeCluster(t, c, func() {})
		c.MustRun("move", "purge", "1")
		require.Equal(t, []int{4}, pgtest.QueryValue[[]int](t, c.GetAppDSN(1), `SELECT array_agg(id) FROM users`))
		require.Equal(t, "Abc", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), tenantPasswordsSQL))
	})
	// Both cells could write the row, so nothing says which version is right.
	t.Run("row that both cells have changed", func(t *testing.T) {
		t.Parallel()
		c := startFormat2ReleaseWithUsers(t)
		c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
		pgtest.Exec(t, c.GetTenantDSN(1, "1"), `UPDATE users SET password = 'A' WHERE id = 1`)
		pgtest.Exec(t, c.GetAppDSN(1), `UPDATE users SET password = 'x' WHERE id = 1`)
		upgradeCluster(t, c, func() {})
		result := c.Run("move", "revert", "1")
		require.NotZero(t, result.ExitCode)
		require.Contains(t, result.Stderr+c.MustRun("move", "status", "1"), "users_pkey")
		require.Equal(t, "Abc", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), tenantPasswordsSQL))
		require.Equal(t, "xbc", pgtest.QueryValue[string](t, c.GetAppDSN(1), tenantPasswordsSQL))

		// The operator decides that the owner's version is right.
		pgtest.Exec(t, c.GetAppDSN(1), `UPDATE users SET password = 'A' WHERE id = 1`)
		c.MustRun("move", "revert", "1")
		require.Equal(t, "cell-1", c.GetRoute(movingTenant).GetCell())
		require.Equal(t, "Abc", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), tenantPasswordsSQL))
	})
}

// That release's purge left the shared rows on the source.
func TestPurgedTenantReturnsToItsOutdatedSharedRows(t *testing.T) {
	t.Parallel()
	c := startFormat2ReleaseWithUsers(t)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	c.MustRun("move", "purge", "1")
	pgtest.Exec(t, c.GetTenantDSN(1, "1"), `UPDATE users SET password = upper(password); UPDATE avatar SET image = 'new'`)
	upgradeCluster(t, c, func() {})
	c.ApplyDefaultDeclarations()

	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO seat VALUES (2, 1)`)
	require.Contains(t, c.Run("move", "plan", "1", "--to", "cell-1").Stdout, "users_pkey", "a row that a resident uses is not replaced")
	pgtest.Exec(t, c.GetAppDSN(1), `DELETE FROM seat WHERE user_id = 1`)

	c.MustRun("move", "start", "1", "--to", "cell-1", "--wait")
	require.Equal(t, "ABCd", pgtest.QueryValue[string](t, c.GetAppDSN(1), `SELECT string_agg(password, '' ORDER BY id) FROM users`))
	require.Equal(t, "new", pgtest.QueryValue[string](t, c.GetAppDSN(1), `SELECT image FROM avatar`))
	require.Equal(t, "abc", pgtest.QueryValue[string](t, c.GetAdminDSN(1), `SELECT string_agg((old_rows[1]::users).password, '' ORDER BY key)
		FROM cellshift.copy_audit_difference WHERE relation = 'public.users'`))
}

func TestUpgradeKeepsTheCopyOfAMoveThatNewChecksRefuse(t *testing.T) {
	t.Parallel()
	c := startFormat2ReleaseWithUsers(t)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO seat VALUES (2, 1)`)
	pgtest.Exec(t, c.GetAppDSN(2), `INSERT INTO users VALUES (3, 'other', NULL, NULL)`)
	startManualMove(c)
	upgradeCluster(t, c, func() {})
	waitForRefusal := func(cause string) {
		c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool {
			require.Empty(t, move.GetError())
			return strings.Contains(move.GetWaitingFor(), cause)
		})
		require.Equal(t, 2, pgtest.QueryValue[int](t, c.GetAdminDSN(2), `SELECT count(*) FROM seat`))
	}
	waitForRefusal("(1) by tenant 2")
	pgtest.Exec(t, c.GetAppDSN(1), `DELETE FROM seat WHERE org = 2 AND user_id = 1`)
	waitForRefusal("collision on constraint users_pkey")
	pgtest.Exec(t, c.GetAppDSN(2), `UPDATE users SET password = 'c' WHERE id = 3`)
	c.MustRun("move", "cutover", "1")
	require.Equal(t, "abc", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), tenantPasswordsSQL))
}

func TestUpgradedMoveContinuesWhenItsCommonRowsBecomeGlobal(t *testing.T) {
	t.Parallel()
	c := startFormat2ReleaseWithUsers(t)
	pgtest.Exec(t, c.GetAppDSN(1), `INSERT INTO seat VALUES (2, 1)`)
	startManualMove(c)
	upgradeCluster(t, c, func() {})
	c.WaitForMove(movingTenant, func(move *cellshiftv1.Move) bool {
		return strings.Contains(move.GetWaitingFor(), "public.users: global")
	})
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", "root: {table: org, key: id}\ndefault_columns: [org]\nglobal_home: cell-1\ntables: {users: global, avatar: global}"))
	pgtest.Exec(t, c.GetAppDSN(1), `UPDATE users SET password = 'A' WHERE id = 1`)
	c.MustRun("move", "cutover", "1")
	c.MustRun("move", "purge", "1")
	require.Equal(t, "Ab", pgtest.QueryValue[string](t, c.GetTenantDSN(1, "1"), `SELECT string_agg(password, '' ORDER BY id) FROM seat JOIN users ON id = user_id`))
	require.Equal(t, "Abc", pgtest.QueryValue[string](t, c.GetAppDSN(1), tenantPasswordsSQL))
}
