package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadGuardAdmitsNoStaleRead(t *testing.T) {
	t.Parallel()
	report := runVerifier(t, "guard.pml", nil)
	require.Contains(t, report, "errors: 0\n")
	require.NotContains(t, report, "Search not completed")
	t.Log(stateCountPattern.FindString(report))
	// The exception for a restored disk is needed.
	require.Contains(t, runVerifier(t, "guard.pml", []string{"-DBFS"}, "-DANY_ROUTER"), "pan:1: assertion violated")
}

func TestRemovingAnyReadGuardConditionGivesCounterexample(t *testing.T) {
	t.Parallel()
	for _, guard := range listGuards(t, "guard.pml") {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runVerifier(t, "guard.pml", []string{"-DBFS"}, "-DREMOVED="+guard), "pan:1: assertion violated")
		})
	}
}
