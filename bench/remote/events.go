package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
)

// maxWaitLength shortens the description of what a move waits for.
const maxWaitLength = 48

// recordEvents records the steps of the tenant's moves until ctx ends. Those without a time of their own get that of the poll.
func (tenant *movingTenant) recordEvents(ctx context.Context) {
	var previous *cellshiftv1.Move
	tenant.driveMove(ctx, func(_ context.Context, move *cellshiftv1.Move) (isFinished bool, err error) {
		tenant.recordPhase(move)
		if move.GetId() != previous.GetId() {
			previous = nil
		}
		for _, change := range move.GetPhaseChanges()[min(len(previous.GetPhaseChanges()), len(move.GetPhaseChanges())):] {
			tenant.cutovers.RecordEvent(change.GetTime().AsTime(), change.GetPhase().String())
		}
		for _, attempt := range move.GetAttempts()[min(len(previous.GetAttempts()), len(move.GetAttempts())):] {
			end, steps := attempt.GetTime().AsTime(), attempt.GetTimeline()
			tenant.cutovers.RecordEvent(end.Add(-time.Duration(steps.GetPauseMs()*float64(time.Millisecond))),
				fmt.Sprintf("pause of %.0f ms (freeze %.0f, drain %.0f, seal %.0f, commit %.0f, activate %.0f)",
					steps.GetPauseMs(), steps.GetFreezeMs(), steps.GetDrainMs(), steps.GetSealMs(), steps.GetCommitMs(), steps.GetActivateMs()))
			tenant.cutovers.RecordEvent(end, map[bool]string{true: "flip", false: "abort"}[attempt.GetCommitted()])
		}
		previousStates := listStates(previous)
		for index, state := range listStates(move) {
			if state != previousStates[index] && state != "" {
				tenant.cutovers.RecordEvent(time.Now(), state)
			}
		}
		previous = move
		return false, nil
	})
}

// listStates describes what the move waits for, its reverse job and its audit. An element is empty if it does not apply.
func listStates(move *cellshiftv1.Move) (states [3]string) {
	if wait := move.GetWaitingFor(); wait != "" {
		states[0] = fmt.Sprintf("waits for %.*s", maxWaitLength, wait)
	}
	if move.GetReverse().GetRunning() {
		states[1] = "reverse " + move.GetReverse().GetPhase().String()
	}
	if audits := move.GetCopyAudits(); len(audits) > 0 {
		states[2] = strings.TrimPrefix(audits[len(audits)-1].GetState().String(), "COPY_")
	}
	return states
}
