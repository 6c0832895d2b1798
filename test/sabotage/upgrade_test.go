package sabotage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/test/testcluster"
)

// CELLSHIFT_PREVIOUS_BINARY is a build of a release without copy audits.
func TestMovesOfThePreviousReleaseAreAudited(t *testing.T) {
	previousBinary := os.Getenv("CELLSHIFT_PREVIOUS_BINARY")
	if previousBinary == "" {
		t.Skip("CELLSHIFT_PREVIOUS_BINARY is not set")
	}
	t.Parallel()
	f := newFixture(t, func(options *local.Options) { options.Executable = previousBinary })
	complete, incomplete, unreplicated := f.createTenant(t), f.createTenant(t), f.createTenant(t)
	complete.startReadyMove()
	expected := incomplete.startMoveWithLostNote()
	unreplicated.startReadyMove("--no-reverse")
	tenants := []*tenant{complete, incomplete, unreplicated}
	for _, tenant := range tenants {
		tenant.runMoveCommand("cutover")
	}
	complete.waitForRound(targetCell, sourceCell)
	incomplete.waitForRound(targetCell, sourceCell)

	f.Kill(moverName)
	f.Executable = testcluster.GetBinary(t)
	for index, name := range []string{"controller-1", moverName} {
		for _, tenant := range tenants {
			tenant.execSQL(targetCell, "UPDATE notes SET body = 'new' WHERE id = %d", tenant.firstID+index+1)
		}
		f.Restart(name)
	}

	complete.requireAuditState(auditPassed)
	complete.runMoveCommand("purge")
	require.EqualValues(t, 1, incomplete.requireAuditState(auditFailed).GetUnexplainedCount())
	incomplete.requireRefusedCommand("purge")
	require.Len(t, incomplete.listRows(sourceCell), len(expected))
	unreplicated.runMoveCommand("purge")
	require.EqualValues(t, 2, unreplicated.requireAuditState(auditExplained).GetExplainedCount())
	require.Empty(t, append(complete.listRows(sourceCell), unreplicated.listRows(sourceCell)...))
}
