package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestoreActivatesOnlyACompleteTarget(t *testing.T) {
	t.Parallel()
	report := runVerifier(t, "restore.pml", nil)
	require.Contains(t, report, "errors: 0\n")
	require.NotContains(t, report, "Search not completed")
	for _, guard := range listGuards(t, "restore.pml") {
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runVerifier(t, "restore.pml", nil, "-DREMOVED="+guard), "pan:1: assertion violated")
		})
	}
}
