package spec

import "testing"

func TestScanCopiesEveryRowAndItsSweepReportsEveryDefect(t *testing.T) {
	t.Parallel()
	checkModelAndGuards(t, "scan.pml")
}
