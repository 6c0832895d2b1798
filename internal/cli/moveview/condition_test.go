package moveview_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/apijson"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

// evaluateInEachPhase returns one character per phase, in the order queued, preflight, copying,
// verifying, ready, cutover, moved, purging, done, aborting, aborted, failed:
// "." keeps waiting, "+" is satisfied, and "!" is an error.
func evaluateInEachPhase(condition moveview.Condition) string {
	outcomes := ""
	for phase := cellshiftv1.Phase_PHASE_QUEUED; phase <= cellshiftv1.Phase_PHASE_FAILED; phase++ {
		switch satisfied, err := condition(&cellshiftv1.Move{Phase: phase, RetainedCells: []string{"cell-1"}}); {
		case err != nil:
			outcomes += "!"
		case satisfied:
			outcomes += "+"
		default:
			outcomes += "."
		}
	}
	return outcomes
}

func TestPhaseCondition(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]string{
		"queued":   "+++++++++.!!",
		"ready":    "....+++++.!!",
		"moved":    "......+++.!!",
		"done":     "........+.!!",
		"aborting": "......!!!+++",
		"aborted":  "......!!!.+!",
		"failed":   "......!!!.!+",
	} {
		phase, err := apijson.ParseEnum[cellshiftv1.Phase](name)
		require.NoError(t, err)
		require.Equal(t, expected, evaluateInEachPhase(moveview.NewPhaseCondition(phase)), name)
	}
}

func TestCommandConditions(t *testing.T) {
	t.Parallel()
	require.Equal(t, "......!!!.++", evaluateInEachPhase(moveview.CheckAborted))
	require.Equal(t, "!!!!!!!.+!!!", evaluateInEachPhase(moveview.CheckPurged))
	require.Equal(t, "......!!!.!!", evaluateInEachPhase(moveview.NewVerificationCondition(1)))
}
