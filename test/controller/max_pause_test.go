package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/test/testcluster"
)

func TestMaxPauseIsValidatedAndBoundsTheDrain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.WithSingleNodes())
	for _, invalid := range []string{"6s", "10ms", "-1s"} {
		requireFailure(t, c, "expected 100ms to 5s", "settings", "set", "--max-pause="+invalid)
	}
	c.MustRun("settings", "set", "--max-pause", "200ms")
	c.MustRun("move", "start", "1", "--to", "cell-2", "--cutover", "manual")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_READY)
	// The default limit of the drain, 500 ms, would allow this delay.
	c.ArmFailpoint("mover-1", "cutover/before-drain-record", "sleep=300ms")
	c.MustRun("move", "cutover", "1")
	c.WaitForFailpoint("cutover/before-drain-record")
	move := c.WaitForMove("1", func(move *cellshiftv1.Move) bool { return len(move.GetAttempts()) > 0 })
	require.False(t, move.GetAttempts()[0].GetCommitted())

	c.MustRun("settings", "set", "--max-pause", "0")
	c.WaitForPhase("1", cellshiftv1.Phase_PHASE_MOVED)
}
