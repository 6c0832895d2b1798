package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestOldCopyIsListedUntilTheAutomaticPurge(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	c.MustRun("settings", "set", "--reverse-duration", "1ms")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--wait")
	waitForFenceState(t, c, 2, "1", "active")
	require.Regexp(t, `"old_copy_tenants": ?\[\s*"1"\s*\]`, c.MustRun("cell", "list", "--json"))
	require.Equal(t, cellshiftv1.Phase_PHASE_MOVED, c.GetMove("1").GetPhase())

	c.MustRun("settings", "set", "--auto-purge")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_DONE)
	waitForValue(t, c, 1, `SELECT count(*) FROM notes WHERE organization_id = 1`, "0")
	require.NotRegexp(t, `"old_copy_tenants": ?\[\s*"`, c.MustRun("cell", "list", "--json"))
}
