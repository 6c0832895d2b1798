package controller_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
	"github.com/cellshift/cellshift/test/testcluster"
)

func runClient(t *testing.T, program string, dsn domain.DSN, arguments ...string) {
	t.Helper()
	installation, err := pginstall.FindInstallation("")
	require.NoError(t, err)
	output, err := exec.CommandContext(t.Context(), filepath.Join(installation.BinDirectory, program), append(arguments, "--dbname="+string(dsn))...).CombinedOutput()
	require.NoError(t, err, string(output))
}

func TestCellAddKeepsSubscriptionsAndDumpsWorking(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.WithSingleNodes())
	seedCells(t, c)
	c.MustRun("tenancy", "apply", c.WriteTenancyFile("tenancy.yaml", tenancyFile))
	pgtest.Exec(t, c.GetAdminDSN(1), "CREATE PUBLICATION analytics FOR ALL TABLES")
	pgtest.Exec(t, c.GetAdminDSN(2), "CREATE SUBSCRIPTION analytics CONNECTION "+pg.QuoteLiteral(c.GetAdminDSN(1))+" PUBLICATION analytics WITH (copy_data = false)")
	addCommand := []string{"cell", "add", "cell-1", "--dsn", string(c.GetAdminDSN(1))}
	requireFailure(t, c, "replication slot analytics", addCommand...)

	pgtest.Exec(t, c.GetAdminDSN(1), "DROP PUBLICATION analytics; CREATE PUBLICATION analytics FOR TABLES IN SCHEMA public")
	c.MustRun(addCommand...)
	runClient(t, "pg_dump", c.GetAppDSN(1), "--file="+filepath.Join(t.TempDir(), "dump"))
	pgtest.Exec(t, c.GetAppDSN(1), "INSERT INTO organizations VALUES (70)")
	waitForValue(t, c, 2, "SELECT max(id) FROM organizations", "70")

	c.MustRun("cell", "remove", "cell-1", "--delete-routes")
	pgtest.Exec(t, c.GetAdminDSN(1), "CREATE PUBLICATION capture FOR ALL TABLES")
	require.Contains(t, c.MustRun(append(addCommand, "--allow-all-tables-publication")...), "publication capture")
}

func TestRestoredDumpReplacesItsCell(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	archive := filepath.Join(t.TempDir(), "archive")
	runClient(t, "pg_dump", c.GetAdminDSN(1), "--format=custom", "--file="+archive)
	pgtest.Exec(t, c.GetAdminDSN(1), "CREATE DATABASE restored OWNER app")
	restoredDSN := domain.DSN(strings.Replace(string(c.GetAdminDSN(1)), "/app?", "/restored?", 1))
	runClient(t, "pg_restore", restoredDSN, "--exit-on-error", archive)
	addCommand := []string{"cell", "add", "cell-1", "--dsn", string(restoredDSN)}
	requireFailure(t, c, "still accepts connections", addCommand...)
	c.MustRun("move", "start", "2", "--to", "cell-2", "--wait")

	pgtest.Exec(t, restoredDSN, "ALTER DATABASE app ALLOW_CONNECTIONS false")
	pgtest.Exec(t, restoredDSN, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'app'")
	requireFailure(t, c, "cell-1", "cell", "add", "cell-2", "--dsn", string(restoredDSN))
	c.MustRun(addCommand...)
	requireFailure(t, c, "already registered as cell cell-1", "cell", "add", "again", "--dsn", string(restoredDSN))
	for tenant, isOwned := range map[domain.TenantKey]bool{"1": false, "2": false, "3": true} {
		require.Equal(t, isOwned, insertNote(t.Context(), restoredDSN, tenant) == nil, "tenant %s", tenant)
	}
	c.MustRun("move", "start", "3", "--to", "cell-2", "--wait")
	waitForValue(t, c, 2, "SELECT count(*) FROM notes WHERE organization_id = 3", fmt.Sprint(3*noteCount+1))
}

func TestDrainSkipsADeletedTenant(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	pgtest.Exec(t, c.GetAppDSN(1), "DELETE FROM notes WHERE organization_id > 1; DELETE FROM organizations WHERE id > 2")
	result := c.Run("cell", "drain", "cell-1", "--wait")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, `["3" "4" "5" "6"]`)
	requireOnlyOwner(t, c, "1", 2)
	requireOnlyOwner(t, c, "2", 2)
	require.Equal(t, "cell-1", c.GetRoute("3").GetCell())
}

func TestAbortContinuesOnceAPublishedTableHasAReplicaIdentity(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	c.ExecOnCells("CREATE TABLE audit_log (organization_id bigint)")
	pgtest.Exec(t, c.GetAppDSN(1), "INSERT INTO audit_log VALUES (1)")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	pgtest.Exec(t, c.GetAdminDSN(2), "CREATE PUBLICATION capture FOR ALL TABLES")
	c.Run("move", "abort", "1", "--timeout", "1s") // It cannot finish yet.
	c.WaitForMove("1", func(move *cellshiftv1.Move) bool { return strings.Contains(move.GetWaitingFor(), "replica identity") })
	pgtest.Exec(t, c.GetAppDSN(2), "ALTER TABLE audit_log REPLICA IDENTITY FULL")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_ABORTED)
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
}
