package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cli/moveview"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestCellPurgeDeletesOldCopiesAndTheReportRemains(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.MustRun("cell", "drain", "cell-1", "--wait")
	cluster.MustRun("cell", "drain", "cell-1", "--cancel")
	cluster.MustRun("move", "start", "globex", "--to", "cell-1", "--cutover", "manual")
	cluster.MustRun("settings", "set", "--max-moves-per-source", "1")

	requireFailure(t, cluster, "1 of 4 old copies stay", "cell", "purge", "cell-1", "--dry-run")
	require.Equal(t, rowsPerTenant-1, countNotes(t, cluster, 1, "acme"))
	require.Contains(t, requireFailure(t, cluster, "1 of 4 old copies stay", "cell", "purge", "cell-1").Stdout, "Old copies deleted: 3.")
	for tenant, expected := range map[string]int{"acme": 0, "initech": 0, specialTenant: 0, "globex": rowsPerTenant - 1} {
		require.Equal(t, expected, countNotes(t, cluster, 1, tenant), tenant)
		require.Equal(t, rowsPerTenant-1, countNotes(t, cluster, 2, tenant), tenant)
	}
	require.JSONEq(t, `{"copies": []}`, cluster.MustRun("cell", "purge", "cell-2", "--json"))
	requireFailure(t, cluster, "cell-9", "cell", "purge", "cell-9")

	report := testcluster.RunJSON[moveview.Report](cluster, "move", "report", "acme")
	require.Equal(t, []moveview.TableReport{{Table: "public.notes", RowsCopied: rowsPerTenant - 1}, {Table: "public.organizations", RowsCopied: 1}}, report.Tables)
	require.Equal(t, "passed", report.CopyAudit)
	require.EqualValues(t, rowsPerTenant, report.RowsDeleted)
	require.Positive(t, report.PauseMs)
	require.True(t, report.FlipTime.After(*report.StartTime) && report.DeletionTime.After(*report.FlipTime))
	require.Contains(t, cluster.MustRun("move", "report", "acme"), "old copy deleted")

	plan := testcluster.RunJSON[struct {
		Bytes            float64 `json:"bytes"`
		EstimatedSeconds float64 `json:"estimated_seconds"`
		ExpectedPauseMs  float64 `json:"expected_pause_ms"`
	}](cluster, "move", "plan", "acme", "--to", "cell-1", "--max-rate", "10")
	require.InEpsilon(t, plan.Bytes/10, plan.EstimatedSeconds, 0.001)
	require.Positive(t, plan.ExpectedPauseMs)

	cluster.MustRun("move", "start", "acme", "--to", "cell-1", "--cutover", "manual")
	require.Equal(t, report, testcluster.RunJSON[moveview.Report](cluster, "move", "report", "acme", "--id", report.ID))
	requireFailure(t, cluster, `tenant "globex" has no move`, "move", "report", "globex", "--id", report.ID)
}
