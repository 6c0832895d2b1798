//go:build linux

package faults

import (
	"context"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/moveview"
)

// getOwner returns the number of the cell that owns the tenant. It starts on cell 1 and alternates.
func (e *environment) getOwner() int {
	e.routeMutex.Lock()
	defer e.routeMutex.Unlock()
	return getOwnerOfEpoch(e.epoch)
}

func getOwnerOfEpoch(epoch int64) int { return 2 - int(epoch%2) }

func getOtherCell(cellNumber int) int { return 3 - cellNumber }

// startMove starts a move to the other cell, and returns the epoch that its cutover will have.
func (e *environment) startMove(options *cellshiftv1.MoveOptions) int64 {
	route := e.GetRoute(e.tenant)
	target := e.GetCellName(getOtherCell(getOwnerOfEpoch(route.GetEpoch())))
	e.callUntilAvailable(func(ctx context.Context) error {
		_, err := e.API.Operator.StartMove(ctx, &cellshiftv1.StartMoveRequest{Tenant: string(e.tenant), Target: string(target), Options: options})
		return err
	})
	return route.GetEpoch() + 1
}

// prepareMove is startMove with a manual cutover. It returns when the move is ready.
func (e *environment) prepareMove(limits *cellshiftv1.Limits) int64 {
	epoch := e.startMove(&cellshiftv1.MoveOptions{Cutover: cellshiftv1.CutoverMode_CUTOVER_MODE_MANUAL, Limits: limits})
	e.WaitForPhase(e.tenant, cellshiftv1.Phase_PHASE_READY)
	return epoch
}

// requestChange calls a method of the operator API, such as CutoverMove, on the tenant's move.
func (e *environment) requestChange(method func(context.Context, *cellshiftv1.MoveRequest) (*cellshiftv1.MoveResponse, error)) {
	e.callUntilAvailable(func(ctx context.Context) error {
		_, err := method(ctx, &cellshiftv1.MoveRequest{Tenant: string(e.tenant)})
		return err
	})
}

// callUntilAvailable repeats call while the authority is unavailable. Any other error fails the test.
func (e *environment) callUntilAvailable(call func(context.Context) error) {
	var result error
	e.WaitUntil(func(ctx context.Context) error {
		result = call(ctx)
		if result != nil && moveview.IsTransient(result) {
			return result
		}
		return nil
	})
	require.NoError(e.t, result)
}

// waitForCutover waits until the move has finished, and requires that exactly one cutover took effect.
// expectedEpoch does not include the two epochs of each commit that was rolled back.
func (e *environment) waitForCutover(expectedEpoch int64) *cellshiftv1.Move {
	move := e.WaitForPhaseAfterFaults(e.tenant, cellshiftv1.Phase_PHASE_MOVED)
	route := e.GetRoute(e.tenant)
	rollbackCount := countRollbacks(move)
	require.Equal(e.t, expectedEpoch+2*int64(rollbackCount), route.GetEpoch())
	e.recordRoute(route)
	e.traffic.Log.DiscardRollbacks(e.dataset.MovingTenants[0], rollbackCount)
	return move
}

func (e *environment) completeMove() { e.waitForCutover(e.startMove(nil)) }
