package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdmissionLockAdmitsNoStaleRead(t *testing.T) {
	t.Parallel()
	report := runVerifier(t, "admission_lock.pml", nil)
	require.Contains(t, report, "errors: 0\n")
	require.NotContains(t, report, "Search not completed")
	t.Log(stateCountPattern.FindString(report))
}

func TestRemovingAnyAdmissionLockGuardGivesCounterexample(t *testing.T) {
	t.Parallel()
	for _, guard := range listGuards(t, "admission_lock.pml") {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runVerifier(t, "admission_lock.pml", []string{"-DBFS"}, "-DREMOVED="+guard), "pan:1: assertion violated")
		})
	}
}
