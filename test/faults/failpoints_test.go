//go:build linux

package faults

import (
	"slices"

	"github.com/cellshift/cellshift/internal/util/failpoint"
)

var (
	// cutoverFailpoints has one failpoint for each state between two steps of a cutover.
	cutoverFailpoints = []failpoint.Name{
		"cutover/before-prepare", "cutover/after-prepare", "cutover/after-freeze", "cutover/after-begin", "cutover/after-drain",
		// The seal and the drain record are concurrent, so either can be the only one that has committed.
		"cutover/before-source-seal", "cutover/after-source-seal", "cutover/before-drain-record", "cutover/after-drain-record",
		"cutover/after-seal", "cutover/after-commit", "cutover/after-activate", "cutover/after-complete",
	}
	// decisiveFailpoints are the states that end by a timeout, by rolling back and by rolling forward.
	decisiveFailpoints = []failpoint.Name{"cutover/after-freeze", "cutover/after-seal", "cutover/after-commit"}

	decisionFailpoints = surroundSteps("controller", "prepare", "decide", "complete")
	sessionFailpoints  = slices.Concat(
		[]failpoint.Name{"start/before-export", "start/after-export", "start/after-import", "round/before-commit"},
		surroundSteps("round", "apply"), surroundSteps("verify", "chunk"), surroundSteps("phase", "preflight", "verifying", "ready"),
		surroundSteps("controller", "start-move", "schedule", "prepare-sequences"))
	copyFailpoints    = slices.Concat(surroundSteps("copy", "chunk"), surroundSteps("phase", "copying"))
	cleanupFailpoints = slices.Concat(
		[]failpoint.Name{"job/before-finish"},
		surroundSteps("cleanup", "delete", "end-export", "end-import"), surroundSteps("controller", "update-move"))
)

func surroundSteps(prefix string, steps ...string) []failpoint.Name {
	var names []failpoint.Name
	for _, step := range steps {
		names = append(names, failpoint.Name(prefix+"/before-"+step), failpoint.Name(prefix+"/after-"+step))
	}
	return names
}

// listFailpoints returns what an operation reaches. Repeating the cutover's steps weights them.
func listFailpoints(selected operation) []failpoint.Name {
	cutover := slices.Concat(slices.Repeat(cutoverFailpoints, 3), decisionFailpoints)
	switch selected {
	case operationAbort, operationPurge:
		return cleanupFailpoints
	case operationCutover:
		return append(surroundSteps("round", "apply"), "round/before-commit")
	case operationRevert, operationRevertAfterRestore, operationCutoverAfterRestore:
		return cutover
	case operationMoveAfterPurge:
		return slices.Concat(cutover, sessionFailpoints, slices.Repeat(copyFailpoints, 4))
	default:
		return slices.Concat(cutover, sessionFailpoints)
	}
}
