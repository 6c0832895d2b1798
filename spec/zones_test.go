package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZoneNeverGivesANeighbourAClaimedKey(t *testing.T) {
	t.Parallel()
	report := runVerifier(t, "zones.pml", []string{"-O1"})
	require.Contains(t, report, "errors: 0\n")
	require.NotContains(t, report, "Search not completed")
	t.Log(stateCountPattern.FindString(report))
	require.Contains(t, runVerifier(t, "zones.pml", nil, "-DSKIP_RESERVATION"), "pan:1: assertion violated")
}

func TestRemovingAnyZoneGuardGivesCounterexample(t *testing.T) {
	t.Parallel()
	for _, guard := range listGuards(t, "zones.pml") {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runVerifier(t, "zones.pml", nil, "-DMAX_GENERATION=3", "-DREMOVED="+guard), "pan:1: assertion violated")
		})
	}
}
