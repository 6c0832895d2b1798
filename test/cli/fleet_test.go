package cli_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/test/testcluster"
)

func TestBatchRebalanceAndDrain(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	type moveList struct{ Moves []moveStatus }
	proposal := testcluster.RunJSON[moveList](cluster, "rebalance")
	require.NotEmpty(t, proposal.Moves)
	require.Equal(t, "cell-2", proposal.Moves[0].Target)
	require.Len(t, testcluster.RunJSON[moveList](cluster, "cell", "drain", "cell-1", "--dry-run").Moves, 4)
	requireFailure(t, cluster, "line 3", "move", "submit", cluster.WriteFile("invalid.csv", "tenant,to\nacme,cell-2\nglobex\n"))
	require.Contains(t, cluster.MustRun("move", "submit", cluster.WriteFile("valid.csv", "tenant,to\nacme,cell-2\n"), "--dry-run"), "acme")
	dryRun := requireFailure(t, cluster, `the move of tenant "007" would be refused`,
		"move", "submit", cluster.WriteFile("refused.csv", "tenant,to\nacme,cell-2\n007,cell-2\nglobex,cell-9\n"), "--dry-run", "--json")
	require.Contains(t, dryRun.Stdout, `"tenant": "007"`)
	require.Contains(t, dryRun.Stderr, "cell-9")
	require.NotContains(t, dryRun.Stderr, "acme")
	require.JSONEq(t, `{"moves": []}`, cluster.MustRun("move", "list", "--json"))

	batchFile := cluster.WriteFile("moves.csv", "tenant,to\nacme,cell-2\nunknown,cell-2\n")
	results := parseJSON[moveList](t, requireFailure(t, cluster, "1 of 2 moves", "move", "submit", batchFile, "--wait", "--json").Stdout).Moves
	require.Equal(t, "moved", results[0].Phase)
	require.Contains(t, *results[1].Error, "unknown")

	require.Contains(t, cluster.MustRun("cell", "drain", "cell-1", "--wait"), "Tenants moved: 3.")
	require.Regexp(t, `cell-1 .* draining`, cluster.MustRun("cell", "list"))
	require.Len(t, testcluster.RunJSON[struct{ Tenants []struct{ Route route } }](cluster, "tenant", "list", "--cell", "cell-2").Tenants, 4)
	cluster.MustRun("cell", "drain", "cell-1", "--cancel")
	require.NotContains(t, cluster.MustRun("cell", "list"), "draining")
}

func TestAdministrationCommands(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	require.Equal(t, cluster.AddDefaultDeclarations(tenancyFile), cluster.MustRun("tenancy", "get"))

	cluster.MustRun("settings", "set", "--max-moves", "7", "--cutover-window", "Mon-Fri 22:00-04:00")
	require.Regexp(t, `(?s)max-moves +7\n.*Mon-Fri 22:00-04:00.*wal-budget +1\.0 GiB`, cluster.MustRun("settings", "set", "--wal-budget", "1GiB"))
	cluster.MustRun("settings", "set", "--cutover-window", "")
	require.Contains(t, cluster.MustRun("settings", "get"), "any time")

	cluster.MustRun("movers", "drain", "mover-1")
	require.Regexp(t, `mover-1 +up, draining`, cluster.MustRun("movers", "list"))
	cluster.MustRun("movers", "drain", "mover-1", "--cancel")
	require.Regexp(t, `controller-1 .* leader`, cluster.MustRun("member", "list"))

	backupPath := filepath.Join(t.TempDir(), "authority.backup")
	cluster.MustRun("backup", backupPath)
	info, err := os.Stat(backupPath)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	require.Positive(t, info.Size())
	requireFailure(t, cluster, "empty", "restore", backupPath)

	cluster.MustRun("cell", "remove", "cell-2")
	cluster.MustRun("cell", "add", "cell-2", "--dsn-file", cluster.WriteFile("cell-2.dsn", "\ufeff"+string(cluster.GetAdminDSN(2))+"\r\n"))
	requireFailure(t, cluster, "DSN has no host", "cell", "add", "cell-3", "--dsn", "dbname=app port=1")
	inference := cluster.Run("tenancy", "infer", "--root", "organizations", "--dsn", "dbname=app port=1")
	require.Equal(t, 2, inference.ExitCode, "expected the status of a usage error")
	require.Contains(t, inference.Stderr, "DSN has no host")
	audit := cluster.MustRun("audit")
	require.Regexp(t, `(?s)UpdateSettings.*RemoveCell.*AddCell`, audit)
	require.NotContains(t, audit, string(cluster.GetAdminDSN(2)))

	wrongToken := cluster.NewCommand(t.Context(), "cell", "list")
	wrongToken.Env = append(wrongToken.Env, "CELLSHIFT_TOKEN=wrong")
	output, err := wrongToken.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "CELLSHIFT_TOKEN")
}
