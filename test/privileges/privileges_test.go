// Package privileges_test moves tenants under each kind of role in docs/privileges.md.
package privileges_test

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

const roleSQL = `
CREATE ROLE cellshift LOGIN REPLICATION BYPASSRLS PASSWORD 'unprivileged';
GRANT app, pg_read_all_stats TO cellshift;
GRANT CREATE ON DATABASE app TO cellshift;
GRANT SET ON PARAMETER session_replication_role, deadlock_timeout TO cellshift;
GRANT EXECUTE ON FUNCTION pg_replication_origin_create, pg_replication_origin_drop, pg_replication_origin_oid,
    pg_replication_origin_session_setup TO cellshift;`

const createEventTriggersSQL = "SELECT cellshift.create_event_triggers()"

func TestMoveRevertAndPurgeWithoutSuperuser(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes())
	cluster.ExecOnCells(`CREATE TABLE org (id int PRIMARY KEY);
		CREATE TABLE item (id bigserial PRIMARY KEY, org_id int REFERENCES org);
		ALTER TABLE item ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
		CREATE POLICY by_tenant ON item USING (org_id::text = current_setting('cellshift.tenant', true))`)
	pgtest.Exec(t, cluster.GetAdminDSN(1), "INSERT INTO org VALUES (1), (2); INSERT INTO item (org_id) SELECT n % 2 + 1 FROM generate_series(1, 100) AS n")
	cluster.MustRun("tenancy", "apply", cluster.WriteTenancyFile("tenancy.yaml", "root: {table: public.org, key: id}\ndefault_columns: [org_id]"))
	cellNames := []string{"cell-1", "cell-2"}
	for index, name := range cellNames {
		pgtest.Exec(t, cluster.GetAdminDSN(index+1), roleSQL)
		address, err := url.Parse(string(cluster.GetAdminDSN(index + 1)))
		require.NoError(t, err)
		address.User = url.UserPassword("cellshift", "unprivileged")
		cluster.MustRun("cell", "add", name, "--dsn", address.String())
		pgtest.Exec(t, cluster.GetAdminDSN(index+1), createEventTriggersSQL)
	}

	for _, command := range [][]string{{"start", "1", "--to", "cell-2", "--wait"}, {"revert", "1"}, {"purge", "1"}} {
		cluster.MustRun(append([]string{"move"}, command...)...)
		pgtest.Exec(t, cluster.GetTenantDSN(1, "1"), "INSERT INTO item (org_id) VALUES (1)")
	}
	const countSQL = "SELECT count(*) FROM item WHERE org_id = 1"
	require.Equal(t, 53, pgtest.QueryValue[int](t, cluster.GetAdminDSN(1), countSQL))
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAdminDSN(2), countSQL))
	cluster.MustRun("cell", "remove", "cell-2")
	require.True(t, pgtest.QueryValue[bool](t, cluster.GetAdminDSN(2), "SELECT to_regnamespace('cellshift') IS NULL"))
}
