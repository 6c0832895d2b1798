package privileges_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

const lacksReplicationSQL = "SELECT NOT bool_or(rolreplication) FROM pg_roles WHERE pg_has_role('" + cellRole + "', oid, 'MEMBER')"

func TestCellRoleLosesReplicationWhereReplicationRoleIsAdmitted(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells("CREATE TABLE org (id int PRIMARY KEY)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO org VALUES (1)")
	admitRoles := func(roles string) {
		primary := cluster.Cells[0].GetPrimary()
		require.NoError(t, primary.Stop(t.Context()))
		require.NoError(t, os.WriteFile(filepath.Join(primary.GetDataDirectory(), "pg_hba.conf"), []byte("host all "+roles+" 127.0.0.0/8 scram-sha-256\n"), 0o600))
		require.NoError(t, primary.Start(t.Context()))
	}

	admitRoles("postgres,app," + cellRole)
	cluster.RegisterCells("root: {table: public.org, key: id}")
	require.False(t, pgtest.QueryValue[bool](t, cluster.GetAdminDSN(1), lacksReplicationSQL))
	require.True(t, pgtest.QueryValue[bool](t, cluster.GetAdminDSN(2), lacksReplicationSQL))
	cluster.MustRun("move", "start", "1", "--to", "cell-2", "--wait")

	admitRoles("all")
	waitForSQL(t, cluster, 1, lacksReplicationSQL)
	cluster.MustRun("move", "revert", "1")
	cluster.MustRun("move", "purge", "1")

	pgtest.Exec(t, cluster.GetAdminDSN(2), "SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
	pgtest.Exec(t, cluster.GetAdminDSN(2), "SET ROLE "+cellRole+"; SELECT cellshift_admin.drop_slot('warehouse')")
	cluster.MustRun("cell", "remove", "cell-2")
	require.Equal(t, []string{"warehouse"}, pgtest.QueryValue[[]string](t, cluster.GetAdminDSN(2), "SELECT array_agg(slot_name) FROM pg_replication_slots"))
}
