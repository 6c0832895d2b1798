package privileges_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// managedServiceSQL imitates a managed service: an administrator without superuser, BYPASSRLS,
// replication origins and deadlock_timeout, and a server that refuses pg_stat_get_wal_receiver.
const managedServiceSQL = `
	CREATE ROLE administrator LOGIN CREATEROLE CREATEDB REPLICATION PASSWORD 'managed';
	GRANT app, pg_monitor, pg_signal_backend TO administrator;
	GRANT SET ON PARAMETER session_replication_role TO administrator;
	REVOKE ALL ON FUNCTION pg_stat_get_wal_receiver FROM PUBLIC`

func TestMoveRevertAndPurgeAsManagedAdministrator(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.WithSingleNodes(), testcluster.WithStandby(false))
	cluster.ExecOnCells("CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE item (id bigserial PRIMARY KEY, org_id int REFERENCES org)")
	pgtest.Exec(t, cluster.GetAppDSN(1), "INSERT INTO org VALUES (1), (2); INSERT INTO item (org_id) SELECT n % 2 + 1 FROM generate_series(1, 100) AS n")
	cluster.MustRun("tenancy", "apply", cluster.WriteTenancyFile("tenancy.yaml", "root: {table: public.org, key: id}\ndefault_columns: [org_id]"))
	for index, name := range []string{"cell-1", "cell-2"} {
		pgtest.Exec(t, cluster.GetAdminDSN(index+1), managedServiceSQL)
		result := cluster.Run("cell", "add", name, "--dsn", string(pg.ReplaceLogin(cluster.GetAdminDSN(index+1), "administrator", "managed", "app")))
		require.Zero(t, result.ExitCode, result.Stderr)
		for _, warning := range []string{"replication origins", "deadlock_timeout"} {
			require.Contains(t, result.Stdout+result.Stderr, warning)
		}
	}
	plan := cluster.Run("move", "plan", "1", "--to", "cell-2")
	require.Contains(t, plan.Stdout+plan.Stderr, "create_event_triggers")
	for index := range 2 {
		pgtest.Exec(t, cluster.GetAdminDSN(index+1), createEventTriggersSQL)
	}
	cluster.ExecOnCells("CREATE TABLE later (id serial PRIMARY KEY, org_id int)")
	for _, command := range [][]string{{"start", "1", "--to", "cell-2", "--wait"}, {"revert", "1"}} {
		cluster.MustRun(append([]string{"move"}, command...)...)
		pgtest.Exec(t, cluster.GetTenantDSN(1, "1"), "INSERT INTO item (org_id) VALUES (1); INSERT INTO later (org_id) VALUES (1)")
	}

	// A standby without the function cannot confirm the export of a move. That of the reverse replication needs no confirmation.
	cluster.MustRun("move", "start", "2", "--to", "cell-2", "--cutover", "manual")
	standby := pgtest.Connect(t, cluster.Cells[0].ListStandbys()[0].GetAdminDSN("app"))
	cluster.WaitUntil(func(ctx context.Context) error {
		if _, err := standby.Exec(ctx, "SET LOCAL cellshift.checks_routes = on; SELECT cellshift.admit_tenant('2', 0, 1)"); err == nil || !strings.Contains(err.Error(), "is not confirmed") {
			return fmt.Errorf("expected the refusal of an unconfirmed tenant, got %w", err)
		}
		return nil
	})
	_, err := standby.Exec(t.Context(), "SET LOCAL cellshift.checks_routes = on; SELECT cellshift.admit_tenant('1', 0, 1)")
	require.NoError(t, err)
	cluster.MustRun("move", "abort", "2")
	cluster.WaitForPhase("2", cellshiftv1.Phase_PHASE_ABORTED)

	cluster.MustRun("move", "purge", "1")
	const countSQL = "SELECT (SELECT count(*) FROM item WHERE org_id = 1) + (SELECT count(*) FROM later)"
	require.Equal(t, 54, pgtest.QueryValue[int](t, cluster.GetAppDSN(1), countSQL))
	require.Zero(t, pgtest.QueryValue[int](t, cluster.GetAppDSN(2), countSQL))
	cluster.MustRun("cell", "remove", "cell-2")
	require.True(t, pgtest.QueryValue[bool](t, cluster.GetAdminDSN(2), "SELECT to_regnamespace('cellshift') IS NULL"))
}
