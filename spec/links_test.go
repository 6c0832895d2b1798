package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangingLinksLoseNoRow(t *testing.T) {
	t.Parallel()
	report := runVerifier(t, "links.pml", []string{"-O2"})
	require.Contains(t, report, "errors: 0\n")
	require.NotContains(t, report, "Search not completed")
	t.Log(stateCountPattern.FindString(report))
	require.Contains(t, runVerifier(t, "links.pml", []string{"-O1"}, "-DFLIP_WITH_PENDING_KEY"), "(pending_keys==0)")
}

func TestRemovingAnyLinkGuardGivesCounterexample(t *testing.T) {
	t.Parallel()
	for _, guard := range listGuards(t, "links.pml") {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runVerifier(t, "links.pml", []string{"-O1"}, "-DREMOVED="+guard), "pan:1: assertion violated")
		})
	}
}
