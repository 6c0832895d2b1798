package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	pollInterval = 25 * time.Millisecond
	callTimeout  = 10 * time.Second
)

// movingTenant moves between the two cells of a pair. Every call to the controllers may
// fail with an unknown outcome, so only the route tells whether it has moved.
type movingTenant struct {
	id       history.TenantID
	api      *apiclient.Client
	log      *history.Log
	cutovers *measure.Cutovers
	// afterFlip is the flag -after-flip. Its control ends at firstMoveTime.
	afterFlip, firstMoveTime time.Duration

	mutex     sync.Mutex
	owner     history.CellIndex
	epoch     int64
	flipTimes []time.Duration // When each change of the route was observed.

	// These fields are written only by moveRepeatedly.
	finishedMoves  []*cellshiftv1.Move
	firstMoveStart time.Duration
	// These fields are written only by recordEvents.
	firstMoveID string
	phases      map[string]*phaseRecord
}

func getCellName(index history.CellIndex) string { return fmt.Sprintf("cell-%d", index+1) }

// refreshRoute records one move for each epoch since the previous call.
func (tenant *movingTenant) refreshRoute(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := tenant.api.Routes.GetRoute(ctx, &cellshiftv1.GetRouteRequest{Tenant: tenant.id.String()})
	if err != nil {
		return fmt.Errorf("get the route of tenant %d: %w", tenant.id, err)
	}
	tenant.mutex.Lock()
	defer tenant.mutex.Unlock()
	route := response.GetRoute()
	if tenant.epoch == 0 {
		tenant.epoch = route.GetEpoch()
	}
	for ; tenant.epoch < route.GetEpoch(); tenant.epoch++ {
		tenant.owner ^= 1
		tenant.log.RecordMove(tenant.id, tenant.owner)
		tenant.flipTimes = append(tenant.flipTimes, tenant.log.GetTime())
	}
	if expected := getCellName(tenant.owner); route.GetEpoch() == tenant.epoch && route.GetCell() != expected {
		return fmt.Errorf("tenant %d is routed to %s at epoch %d, expected %s", tenant.id, route.GetCell(), tenant.epoch, expected)
	}
	return nil
}

func (tenant *movingTenant) followRoute(ctx context.Context) {
	for pg.Sleep(ctx, pollInterval) == nil {
		_ = tenant.refreshRoute(ctx) // The last call, before the check, reports a lasting error.
	}
}

// moveRepeatedly returns after config.moveCount committed moves, or when ctx ends.
func (tenant *movingTenant) moveRepeatedly(ctx context.Context, config config, target history.CellIndex) {
	options := &cellshiftv1.MoveOptions{Limits: &cellshiftv1.Limits{MaxBytesPerSecond: config.maxBytesPerSecond, Unthrottled: config.isUnthrottled}}
	// The controllers keep the moves of an earlier run.
	previousID := tenant.driveMove(ctx, func(context.Context, *cellshiftv1.Move) (isFinished bool, err error) { return true, nil }).GetId()
	for committedCount, delay := 0, config.moveInterval; committedCount < config.moveCount && pg.Sleep(ctx, delay) == nil; {
		tenant.firstMoveStart = cmp.Or(tenant.firstMoveStart, tenant.log.GetTime())
		progressLog := rate.Sometimes{Interval: time.Second}
		request := &cellshiftv1.StartMoveRequest{Tenant: tenant.id.String(), Target: getCellName(target), Options: options}
		move := tenant.driveMove(ctx, func(ctx context.Context, move *cellshiftv1.Move) (isFinished bool, err error) {
			if move.GetId() == previousID {
				_, err = tenant.api.Operator.StartMove(ctx, request)
				return false, err
			}
			progressLog.Do(func() { logProgress(move) })
			phase := move.GetPhase()
			return phase == cellshiftv1.Phase_PHASE_MOVED || phase == cellshiftv1.Phase_PHASE_ABORTED || phase == cellshiftv1.Phase_PHASE_FAILED, nil
		})
		if move == nil {
			return
		}
		previousID, tenant.finishedMoves = move.GetId(), append(tenant.finishedMoves, move)
		slog.Info("move ended", "tenant", tenant.id, "target", move.GetTarget(), "phase", move.GetPhase(), "seconds", getMoveDuration(move).Seconds(),
			"bytes_copied", move.GetProgress().GetBytesCopied(), "pause_ms", move.GetPauseMs(), "attempts", move.GetAttempts(), "error", move.GetError())
		if move.GetPhase() != cellshiftv1.Phase_PHASE_MOVED {
			continue
		}
		tenant.cutovers.RecordAutomaticRequest(move)
		tenant.cutovers.Finish(ctx, stallWindow)
		committedCount, target, delay = committedCount+1, target^1, config.moveInterval-stallWindow
		if config.purgeInterval > 0 && committedCount%config.purgeInterval == 0 {
			tenant.purgeOldCopy(ctx)
		}
	}
}

func logProgress(move *cellshiftv1.Move) {
	progress := move.GetProgress()
	slog.Info("move in progress", "tenant", move.GetTenant(), "elapsed_seconds", int(time.Since(move.GetCreateTime().AsTime()).Seconds()), "phase", move.GetPhase(),
		"percent", int(progress.GetPercentComplete()), "eta_seconds", int(progress.GetEtaSeconds()), "rows", progress.GetRowsCopied(),
		"bytes_per_second", int64(progress.GetBytesPerSecond()), "chunks_verified", progress.GetChunksVerified(), "streams", progress.GetStreams(), "waiting_for", move.GetWaitingFor())
}

func (tenant *movingTenant) purgeOldCopy(ctx context.Context) {
	tenant.driveMove(ctx, func(ctx context.Context, move *cellshiftv1.Move) (isFinished bool, err error) {
		if move.GetPhase() == cellshiftv1.Phase_PHASE_MOVED {
			_, err = tenant.api.Operator.PurgeMove(ctx, &cellshiftv1.MoveRequest{Tenant: tenant.id.String()})
		}
		return move.GetPhase() == cellshiftv1.Phase_PHASE_DONE, err
	})
}

// driveMove calls step with the tenant's latest move, which is nil before the first, until
// step reports that it is finished. It retries after errors, and returns nil if ctx ends.
func (tenant *movingTenant) driveMove(ctx context.Context, step func(context.Context, *cellshiftv1.Move) (isFinished bool, err error)) *cellshiftv1.Move {
	for delay := time.Duration(0); pg.Sleep(ctx, delay) == nil; {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		response, err := tenant.api.Operator.GetMove(callContext, &cellshiftv1.MoveRequest{Tenant: tenant.id.String()})
		isFinished := false
		if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
			isFinished, err = step(callContext, response.GetMove())
		}
		cancel()
		if isFinished {
			return response.GetMove()
		}
		delay = 4 * pollInterval
		if err != nil {
			slog.Warn("a call to the controllers failed", "tenant", tenant.id, "error", err)
			delay = time.Second
		}
	}
	return nil
}

// getMoveDuration returns the time from the move's creation to its latest change of phase.
func getMoveDuration(move *cellshiftv1.Move) time.Duration {
	changes := move.GetPhaseChanges()
	return changes[len(changes)-1].GetTime().AsTime().Sub(move.GetCreateTime().AsTime())
}
