package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/test/testcluster"
)

func TestAuditLogDoesNotReportAnUnfinishedCallAsSuccessful(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.WithSingleNodes())
	seedCells(t, c)
	c.RegisterCells(tenancyFile)
	c.ArmFailpoint("controller-1", "controller/after-cell-removing", "kill")
	require.NotZero(t, c.Run("cell", "remove", "cell-2", "--delete-routes").ExitCode)
	c.WaitForExit("controller-1")
	c.StartAll()

	events := c.MustRun("audit")
	require.Regexp(t, `(?m)AddCell .* -> ok$`, events)
	require.Regexp(t, `RemoveCell .* -> outcome unknown`, events)
}
