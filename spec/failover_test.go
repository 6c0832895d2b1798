package spec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTargetFailoverKeepsOnlyAValidVerification(t *testing.T) {
	t.Parallel()
	checkModelAndGuards(t, "failover.pml")
	require.Contains(t, runVerifier(t, "failover.pml", nil, "-DSEAL_WITH_FIRST_LEDGER"), "assertion violated (((failover_count<")
}
