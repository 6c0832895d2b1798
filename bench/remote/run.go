package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/bench/internal/machine"
	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// stallWindow is the least time after a change of route whose requests count towards its stall.
	stallWindow      = time.Second
	progressInterval = 10 * time.Second
)

// result is the output of a run. Durations without a unit in their name are nanoseconds.
type result struct {
	Figures measure.Figures // Of the first pair of cells.
	Tenants []tenantResult
	Check   *history.Report
	Peer    measure.Figures `json:",omitempty"`
}

type tenantResult struct {
	Tenant                history.TenantID
	Clients               history.Summary
	Cutovers              stalls
	PausesMS, MoveSeconds []float64 // By committed move.
	BytesCopied           int64
	FailedMoveCount       int
	// AfterFlip has a control, and then an element for each committed move.
	AfterFlip []periodStalls `json:",omitempty"`
}

// runLoad prints the result as JSON, and fails if the history is wrong or a move failed.
func runLoad(ctx context.Context, config config, dataset *workload.Dataset) error {
	clientConfig, err := apiclient.ConfigFromEnvironment()
	if err != nil {
		return err
	}
	api, err := apiclient.New(clientConfig)
	if err != nil {
		return err
	}
	defer api.Close()
	traffic, err := workload.NewTraffic(dataset, config.historyDirectory)
	if err != nil {
		return err
	}
	if config.expectsOutages {
		traffic.Log.BeginOutage(0, 1)
	}
	routed := workload.Clients{Access: workload.AccessRouter, DSNs: listDSNs("ROUTER_%d_DSN")}
	load := config.getLoad(dataset, routed, [2]workload.Clients{routed, routed})
	var tenants []*movingTenant
	for index := 0; index < len(dataset.Neighbours); index += 2 {
		tenant := &movingTenant{id: dataset.MovingTenants[0], api: api, log: traffic.Log, owner: history.CellIndex(index)}
		if index > 0 {
			clients := load.Moving
			tenant.id, clients.Tenants = dataset.Neighbours[index][0], dataset.Neighbours[index][:1]
			tenant.cutovers = &measure.Cutovers{Log: traffic.Log}
			if tenant.cutovers.Clients, err = traffic.Start(ctx, clients); err != nil {
				return err
			}
		}
		if err := tenant.refreshRoute(ctx); err != nil {
			return err
		}
		tenants = append(tenants, tenant)
	}
	machines := machine.StartMonitor(ctx, config.machineAddresses, traffic.Log.GetTime)
	measured, err := runExperiment(ctx, traffic, load, config.getTimelinePath("cellshift"), func(experiment *measure.Experiment) error {
		tenants[0].cutovers = &experiment.Cutovers
		err := runMoves(ctx, config, tenants)
		experiment.Moving.Start = max(experiment.Moving.Start, tenants[0].firstMoveStart)
		experiment.Phases = map[string]measure.Period{controlPhase: experiment.Controls[measure.SourceCell].Period}
		for name, phase := range tenants[0].phases {
			experiment.Phases[name] = phase.Period
		}
		return err
	})
	machines.Stop()
	if err != nil {
		return err
	}
	if config.breakdownPath != "" {
		if err := (&breakdown{measurements: measured, phases: tenants[0].phases, machines: machines, machineNames: config.machineNames}).writeFile(config.breakdownPath); err != nil {
			return err
		}
	}
	output := result{Figures: measured.figures}
	output.Figures.AddAttempts(tenants[0].finishedMoves)
	if output.Check, err = traffic.Check(ctx, listDSNs("CELL_%d_DSN")); err != nil {
		return err
	}
	if config.hasPeer {
		output.Peer, err = measurePeer(ctx, config)
	}
	return errors.Join(err, printResult(output, tenants))
}

// runMoves returns when the clients have stopped and every change of route is recorded.
func runMoves(ctx context.Context, config config, tenants []*movingTenant) error {
	var following, moving sync.WaitGroup
	followContext, stopFollowing := context.WithCancel(ctx)
	moveContext, stopMoving := signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
	for _, tenant := range tenants {
		target := tenant.owner ^ 1
		tenant.afterFlip, tenant.firstMoveTime = config.afterFlip, tenant.log.GetTime()+config.moveInterval
		moving.Go(func() { tenant.moveRepeatedly(moveContext, config, target) })
		following.Go(func() { tenant.followRoute(followContext) })
		following.Go(func() { tenant.recordEvents(followContext) })
	}
	moving.Wait()
	if config.moveCount == 0 {
		<-moveContext.Done()
	}
	stopMoving()
	var err error
	for _, tenant := range tenants {
		// A move that a signal left running could change the owner during the check.
		tenant.driveMove(ctx, func(_ context.Context, move *cellshiftv1.Move) (isFinished bool, err error) {
			return move == nil || move.GetPhase() >= cellshiftv1.Phase_PHASE_MOVED, nil
		})
	}
	_ = pg.Sleep(ctx, max(stallWindow, config.afterFlip)) // The next step reports a cancellation.
	stopFollowing()
	following.Wait()
	for _, tenant := range tenants {
		tenant.cutovers.Clients.Stop()
		err = errors.Join(err, tenant.refreshRoute(ctx))
		if config.moveCount == 0 {
			tenant.cutovers.Periods = listFlipPeriods(tenant.flipTimes)
		}
	}
	return err
}

func printResult(output result, tenants []*movingTenant) error {
	failure := output.Check.GetError()
	for _, tenant := range tenants {
		summary, err := summarizeTenant(tenant)
		if err != nil {
			return err
		}
		output.Tenants = append(output.Tenants, summary)
		if summary.FailedMoveCount > 0 {
			failure = errors.Join(failure, fmt.Errorf("%d moves of tenant %d failed or were aborted", summary.FailedMoveCount, tenant.id))
		}
	}
	if seconds := output.Tenants[0].MoveSeconds; len(seconds) > 0 {
		output.Figures["move_seconds"] = seconds[0]
	}
	output.Figures["checked_operations"], output.Figures["checked_rows"] = float64(output.Check.OperationCount), float64(output.Check.RowCount)
	logFigures("peer.", output.Peer)
	logFigures("", output.Figures)
	return errors.Join(failure, json.NewEncoder(os.Stdout).Encode(output))
}

// summarizeTenant reads the closed log.
func summarizeTenant(tenant *movingTenant) (summary tenantResult, err error) {
	summary = tenantResult{Tenant: tenant.id, Clients: tenant.cutovers.Clients.GetSummary()}
	for _, move := range tenant.finishedMoves {
		if move.GetPhase() != cellshiftv1.Phase_PHASE_MOVED {
			summary.FailedMoveCount++
			continue
		}
		summary.BytesCopied += move.GetProgress().GetBytesCopied()
		summary.PausesMS = append(summary.PausesMS, move.GetPauseMs())
		summary.MoveSeconds = append(summary.MoveSeconds, getMoveDuration(move).Seconds())
	}
	summary.Cutovers, err = tenant.measureStalls()
	if err == nil && tenant.afterFlip > 0 {
		summary.AfterFlip, err = tenant.listStallsAfterFlips()
	}
	return summary, err
}
