package cli_test

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestManualMoveRevertAndPurge(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	require.Contains(t, cluster.MustRun("move", "plan", "acme", "--to", "cell-2"), "Next: cellshift move start acme --to cell-2")
	requireFailure(t, cluster, "acme", "move", "status", "acme")

	started := testcluster.RunJSON[moveStatus](cluster, "move", "start", "acme", "--to", "cell-2", "--cutover", "manual")
	for _, field := range []any{started.RowsCopied, started.LagMs, started.RetainedWALBytes, started.PauseMs, started.WaitingFor, started.Error} {
		require.NotNil(t, field, "%+v", started)
	}
	require.Contains(t, cluster.MustRun("move", "wait", "acme", "--phase", "ready"), "Next: cellshift move cutover acme")
	cluster.MustRun("move", "wait", "acme", "--phase", "copying")
	requireFailure(t, cluster, "timed out after 10ms in phase ready", "move", "wait", "acme", "--phase", "moved", "--timeout", "10ms")
	require.True(t, testcluster.RunJSON[moveStatus](cluster, "move", "pause", "acme").Paused)
	require.Contains(t, cluster.MustRun("move", "status", "acme"), "cellshift move resume acme")
	require.False(t, testcluster.RunJSON[moveStatus](cluster, "move", "resume", "acme").Paused)
	require.Contains(t, cluster.MustRun("move", "limits", "acme", "--max-rate", "2MiB", "--json"), `"max_bytes_per_second": 2097152`)
	require.Contains(t, cluster.MustRun("move", "limits", "acme", "--max-streams", "2", "--json"), `"max_bytes_per_second": 2097152`)

	moved := testcluster.RunJSON[moveStatus](cluster, "move", "cutover", "acme")
	require.Equal(t, []string{"moved", "cell-1", "cell-2"}, []string{moved.Phase, moved.Source, moved.Target})
	require.EqualValues(t, rowsPerTenant, *moved.RowsCopied)
	require.Positive(t, *moved.PauseMs)
	require.Equal(t, route{"acme", "cell-2", 2}, testcluster.RunJSON[route](cluster, "route", "get", "acme"))
	require.Regexp(t, `(?s)public\.notes.*FREEZE.*committed`, cluster.MustRun("move", "status", "acme", "--verbose"))
	requireFailure(t, cluster, "ended in phase moved", "move", "wait", "acme", "--phase", "aborted")
	requireFailure(t, cluster, "move revert", "move", "abort", "acme")

	cluster.MustRun("move", "revert", "acme")
	require.Equal(t, route{"acme", "cell-1", 3}, testcluster.RunJSON[route](cluster, "route", "get", "acme"))
	require.Equal(t, "done", testcluster.RunJSON[moveStatus](cluster, "move", "purge", "acme").Phase)
	require.Zero(t, countNotes(t, cluster, 2, "acme"))
	require.Equal(t, rowsPerTenant-1, countNotes(t, cluster, 1, "acme"))
	require.Len(t, testcluster.RunJSON[struct{ Moves []moveStatus }](cluster, "move", "list", "--all").Moves, 2)
}

func TestUnsuccessfulCommandsExitWithCause(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--cutover", "manual")
	cluster.MustRun("move", "wait", "acme", "--phase", "ready")
	require.Contains(t, cluster.MustRun("move", "verify", "acme"), "no differences")
	unfenced := pgtest.Connect(t, cluster.GetAdminDSN(2))
	require.NoError(t, fence.EnableMoverSession(t.Context(), unfenced))
	_, err := unfenced.Exec(t.Context(), "UPDATE notes SET body = 'corrupted' WHERE id = (SELECT min(id) FROM notes)")
	require.NoError(t, err)
	requireFailure(t, cluster, "public.notes", "move", "verify", "acme")
	require.Contains(t, cluster.MustRun("move", "verify", "acme"), "no differences")
	require.Equal(t, "aborted", testcluster.RunJSON[moveStatus](cluster, "move", "abort", "acme").Phase)
	require.Zero(t, countNotes(t, cluster, 2, "acme"))
	requireFailure(t, cluster, "ended in phase aborted", "move", "watch", "acme")

	usedID := pgtest.QueryValue[string](t, cluster.GetAppDSN(1), "SELECT min(id)::text FROM notes WHERE organization_id = 'globex'")
	require.Equal(t, route{"hooli", "cell-2", 1}, testcluster.RunJSON[route](cluster, "tenant", "create", "hooli", "--cell", "cell-2"))
	pgtest.Exec(t, cluster.GetAppDSN(2), "INSERT INTO organizations VALUES ('hooli'); INSERT INTO notes VALUES ("+usedID+", 'hooli', '')")
	require.Contains(t, requireFailure(t, cluster, "blocking problems", "move", "plan", "globex", "--to", "cell-2").Stdout, "notes_pkey")
	result := requireFailure(t, cluster, "notes_pkey", "move", "start", "globex", "--to", "cell-2", "--wait", "--json")
	require.Equal(t, "failed", parseJSON[moveStatus](t, result.Stdout).Phase)
}

func TestWatchSurvivesRestartOfTheOnlyController(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.MustRun("move", "start", "acme", "--to", "cell-2", "--cutover", "manual")
	watch := cluster.NewCommand(t.Context(), "move", "watch", "acme", "--json", "--timeout", testcluster.Timeout.String())
	pipe, err := watch.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, watch.Start())
	output := bufio.NewReader(pipe)
	firstLine, err := output.ReadString('\n')
	require.NoError(t, err)
	require.NotEqual(t, "moved", parseJSON[moveStatus](t, firstLine).Phase)

	cluster.Kill("controller-1")
	requireFailure(t, cluster, "Check CELLSHIFT_ENDPOINTS", "move", "status", "acme")
	cluster.Restart("controller-1")
	cluster.MustRun("move", "cutover", "acme")

	rest, err := io.ReadAll(output)
	require.NoError(t, err)
	require.NoError(t, watch.Wait())
	lines := strings.Split(strings.TrimSpace(string(rest)), "\n")
	require.Equal(t, "moved", parseJSON[moveStatus](t, lines[len(lines)-1]).Phase)
}
