package collisions

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const orgTenancy = "root: {table: org, key: id}\ndefault_columns: [org]\n"

func startCluster(t *testing.T, ddl, sourceSQL, targetSQL, tenancyFile string) *testcluster.Cluster {
	c := testcluster.Start(t, testcluster.WithSingleNodes())
	c.ExecOnCells("CREATE TABLE org (id int PRIMARY KEY);" + ddl)
	pgtest.Exec(t, c.GetAppDSN(1), "INSERT INTO org VALUES (1), (2);"+sourceSQL)
	pgtest.Exec(t, c.GetAppDSN(2), "INSERT INTO org VALUES (9);"+targetSQL)
	c.RegisterCells(tenancyFile)
	return c
}

func TestCollisionInMidMoveFailsTheMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, `CREATE TABLE proj (id bigint PRIMARY KEY, org int NOT NULL, path text UNIQUE)`,
		`INSERT INTO proj VALUES (1, 1, 'a'), (2, 1, 'b'), (3, 2, 'c')`, `INSERT INTO proj VALUES (50, 9, 'z'), (99, 9, 'new')`, orgTenancy)
	const allRowsSQL = `SELECT * FROM proj`
	targetRows := readRows(t, c.GetAppDSN(2), allRowsSQL)
	for constraint, row := range map[string]string{"proj_pkey": "(50, 1, 'free')", "proj_path_key": "(4, 1, 'new')"} {
		c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
		c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_READY)
		pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), "INSERT INTO proj VALUES "+row)
		require.Len(t, readRows(t, c.GetAdminDSN(1), `SELECT * FROM proj WHERE org = 1`), 3)
		require.Contains(t, c.WaitForPhase(movingTenant, cellshiftv1.Phase_PHASE_FAILED).GetError(), constraint)
		require.Equal(t, targetRows, readRows(t, c.GetAppDSN(2), allRowsSQL))
		require.Equal(t, "cell-1", c.GetRoute(movingTenant).GetCell())

		requireFailure(t, c.Run("move", "start", "1", "--to", "cell-2", "--wait"), "preflight", constraint)
		require.Len(t, readRows(t, c.GetTenantDSN(1, movingTenant), `SELECT * FROM proj WHERE org = 1`), 3)
		pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), "DELETE FROM proj WHERE org = 1 AND id > 2")
	}
}

func TestFreeStandingAndNewSequences(t *testing.T) {
	t.Parallel()
	c := startCluster(t, `CREATE SEQUENCE sq; CREATE TABLE s (id bigint PRIMARY KEY DEFAULT nextval('sq'), org int)`,
		`INSERT INTO s (org) SELECT 1 FROM generate_series(1, 500)`, "", orgTenancy)
	// Rows arrive right after the migration, before a controller can have seen the new sequences.
	const migration = `CREATE TABLE wide (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, org int); CREATE TABLE narrow (id serial PRIMARY KEY, org int);`
	getInsertSQL := func(org string) (sql string) {
		for _, table := range []string{"s", "wide", "narrow"} {
			sql += "INSERT INTO " + table + " (org) SELECT " + org + " FROM generate_series(1, 600);"
		}
		return sql
	}
	pgtest.Exec(t, c.GetAppDSN(1), migration+getInsertSQL("1"))
	pgtest.Exec(t, c.GetAppDSN(2), migration+getInsertSQL("9"))

	for _, target := range []string{"cell-2", "cell-1", "cell-2"} {
		highestID := pgtest.QueryValue[int64](t, c.GetTenantDSN(1, movingTenant), `SELECT max(id) FROM wide WHERE org = 1`)
		c.MustRun("move", "start", "1", "--to", target, "--wait")
		require.Greater(t, pgtest.QueryValue[int64](t, c.GetTenantDSN(1, movingTenant), `INSERT INTO wide (org) VALUES (1) RETURNING id`), highestID)
		pgtest.Exec(t, c.GetTenantDSN(1, movingTenant), getInsertSQL("1"))
		pgtest.Exec(t, c.GetAppDSN(1), getInsertSQL("2"))
		pgtest.Exec(t, c.GetAppDSN(2), getInsertSQL("9"))
		c.MustRun("move", "purge", "1")
	}
	require.EqualValues(t, 500+4*600, pgtest.QueryValue[int64](t, c.GetTenantDSN(1, movingTenant), `SELECT count(*) FROM s WHERE org = 1`))
}
