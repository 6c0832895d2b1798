package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreActivatesOnlyACompleteTarget(t *testing.T) {
	t.Parallel()
	checkModelAndGuards(t, "restore.pml")
}

func TestRestoredSourceIsNotConfirmedWithoutItsSeal(t *testing.T) {
	t.Parallel()
	checkModelAndGuards(t, "confirmation.pml")
}

// checkModelAndGuards requires that model keeps its invariants, and that it violates them without any one of its guards.
func checkModelAndGuards(t *testing.T, model string) {
	report := runVerifier(t, model, nil)
	require.Contains(t, report, "errors: 0\n")
	require.NotContains(t, report, "Search not completed")
	for _, guard := range listGuards(t, model) {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runVerifier(t, model, nil, "-DREMOVED="+guard), "pan:1: assertion violated")
		})
	}
}
