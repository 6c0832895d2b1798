package progress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVacuumEstimateFollowsTheMeasuredTables(t *testing.T) {
	t.Parallel()
	var status Status
	status.SetPendingVacuums(400, false)
	require.InDelta(t, 10, status.vacuum.getSecondsLeft(true), 1e-9)
	for range 100 {
		status.RecordVacuum(200 * time.Millisecond)
	}
	require.InEpsilon(t, 30, status.vacuum.getSecondsLeft(true), 0.01)
	require.Zero(t, status.vacuum.getSecondsLeft(false), "a manual cutover has not been requested")
	status.SetPendingVacuums(50, true)
	require.InEpsilon(t, 5, status.vacuum.getSecondsLeft(false), 0.01)
}
