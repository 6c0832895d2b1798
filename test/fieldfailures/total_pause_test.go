package fieldfailures

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPausesOfAllAttemptsCountAcrossMovers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, application{})
	f.startReadyMove("--max-total-pause", "1s")
	f.ArmFailpoint(moverName, "cutover/before-freeze", "kill")
	f.requestCutover()
	f.WaitForExit(moverName)
	f.StartAll()

	waiting := f.waitForReason("the operator: the move's attempts have paused writes for ")
	require.Contains(t, waiting.GetWaitingFor(), "`cellshift move limits 1 --max-total-pause ")
	require.Len(t, waiting.GetAttempts(), 1)
	require.GreaterOrEqual(t, waiting.GetTotalPauseMs(), 1000.0)
	require.Contains(t, f.MustRun("move", "status", "1"), "total pause")
	f.execThroughRouter(incrementSQL)

	f.runMoveCommand("limits", "--max-total-pause", "1m")
	require.Greater(t, f.waitForCutover().GetTotalPauseMs(), waiting.GetTotalPauseMs())
	f.requireRows(target, firstCounter, "(1)")
}
