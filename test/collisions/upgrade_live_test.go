package collisions

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/test/testcluster"
)

// Tenant 1 has a paused copy, tenant 2 a reverse job, and the backup is the earlier release's.
func TestUpgradeOfALiveCluster(t *testing.T) {
	t.Parallel()
	for _, release := range []testcluster.Release{testcluster.Format2Release, testcluster.Format3Release, testcluster.Format4Release, testcluster.Format5Release} {
		t.Run(string(release), func(t *testing.T) {
			t.Parallel()
			c := startRelease(t, release, `INSERT INTO proj VALUES (5, 2); INSERT INTO note VALUES (5, 5);
				INSERT INTO proj SELECT g, 1 FROM generate_series(10, 6000) g; INSERT INTO note SELECT id, id FROM proj WHERE org = 1; ANALYZE proj, note`, true, withOneController)
			c.MustRun("move", "start", "2", "--to", "cell-2", "--unthrottled", "--wait")
			c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual", "--max-rate", "20kB")
			const copiedSQL = "SELECT id, xmin FROM proj WHERE org = 1"
			waitForValue(t, c, c.GetAdminDSN(2), "SELECT EXISTS ("+copiedSQL+")")
			copied := readRows(t, c.GetAdminDSN(2), copiedSQL)

			writeCount := 0
			upgradeCluster(t, c, func() {
				writeCount++
				pgtest.Exec(t, c.GetTenantDSN(1, "1"), "INSERT INTO label SELECT 100 + count(*), NULL, 1 FROM label WHERE org = 1")
				pgtest.Exec(t, c.GetTenantDSN(1, "2"), "INSERT INTO label SELECT 200 + count(*), 5, 2 FROM label WHERE org = 2")
			})
			queries := []string{"SELECT * FROM proj WHERE org = 1", "SELECT * FROM note WHERE id >= 10", "SELECT * FROM label WHERE org = 1"}
			expected := readRows(t, c.GetAdminDSN(1), queries...)
			c.MustRun("move", "limits", "1", "--max-rate", "0", "--unthrottled")
			c.MustRun("move", "cutover", "1")
			require.Equal(t, expected, readRows(t, c.GetAdminDSN(2), queries...))
			require.Empty(t, c.GetMove(movingTenant).GetProgress().GetVerification().GetMismatches())
			require.Subset(t, readRows(t, c.GetAdminDSN(2), copiedSQL), copied, "the copy is resumed, not repeated")

			require.True(t, c.GetMove("2").GetReverse().GetRunning())
			c.MustRun("move", "revert", "2")
			c.MustRun("move", "purge", "2")
			require.Equal(t, writeCount, pgtest.QueryValue[int](t, c.GetAppDSN(1), "SELECT count(*) FROM label WHERE org = 2"))

			controller := c.ListNodes(local.RoleController)[0].Name
			c.Kill(controller)
			require.NoError(t, os.RemoveAll(c.GetDataDirectory(controller)))
			c.StartAll()
			c.MustRun("restore", filepath.Join(c.Directory, "backup"))
			require.Equal(t, []string{"cell-2", "cell-1"}, []string{c.GetRoute("1").GetCell(), c.GetRoute("2").GetCell()})
			require.Equal(t, expected, readRows(t, c.GetTenantDSN(1, "1"), queries...))
		})
	}
}
