package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/apiclient"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// stallWindow is the time before and after a change of route whose requests count towards its stall.
	stallWindow      = time.Second
	progressInterval = 10 * time.Second
)

// result is the output of a run. Durations without a unit in their name are nanoseconds.
type result struct {
	Tenants    []tenantResult
	Neighbours []history.Summary // By cell.
	Impacts    []neighbourImpact // By cell.
	Check      *history.Report
	Peer       *tenantResult // Nil without -peer.
}

type tenantResult struct {
	Tenant                history.TenantID
	Clients               history.Summary
	Cutovers, Control     stalls
	PausesMS, MoveSeconds []float64 // By committed move.
	BytesCopied           int64
	AbortedAttemptCount   int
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
	startClients := func(tenants []history.TenantID, writeRate, readRate float64, longWriterCount int) (*workload.Group, error) {
		return traffic.Start(ctx, workload.Clients{Tenants: tenants, DSNs: listDSNs("ROUTER_%d_DSN"),
			WritesPerSecond: writeRate, ReadsPerSecond: readRate, WriterCount: config.connectionCount, ReaderCount: config.connectionCount, LongWriterCount: longWriterCount})
	}
	var tenants []*movingTenant
	for index := 0; index < len(dataset.Neighbours); index += 2 {
		tenant := &movingTenant{id: dataset.MovingTenants[0], api: api, log: traffic.Log, owner: history.CellIndex(index)}
		if index > 0 {
			tenant.id = dataset.Neighbours[index][0]
		}
		if err := tenant.refreshRoute(ctx); err != nil {
			return err
		}
		tenant.clients, err = startClients([]history.TenantID{tenant.id}, config.writeRate, config.readRate, config.longWriterCount)
		if err != nil {
			return err
		}
		tenants = append(tenants, tenant)
	}
	var neighbours []*workload.Group
	for index, factor := range []float64{config.sourceLoadFactor, 1} {
		group, err := startClients(dataset.Neighbours[index], factor*config.neighbourWriteRate, factor*config.neighbourReadRate, min(1, config.longWriterCount))
		if err != nil {
			return err
		}
		neighbours = append(neighbours, group)
	}
	for _, tenant := range tenants {
		tenant.planControl(config)
	}
	if err := errors.Join(pg.Sleep(ctx, config.getControlDelay()), runMoves(ctx, config, tenants)); err != nil {
		return err
	}
	report, err := traffic.Check(ctx, listDSNs("CELL_%d_DSN"))
	if err != nil {
		return err
	}
	var peer *tenantResult
	if config.hasPeer {
		peer, err = measurePeer(ctx, config)
	}
	return errors.Join(err, printResult(tenants, neighbours, report, peer))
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
		following.Go(func() {
			for pg.Sleep(followContext, progressInterval) == nil {
				summary := tenant.clients.GetSummary()
				slog.Info("clients", "tenant", tenant.id, "writes", summary.Writes.Count, "max_latency", summary.Writes.Max, "errors", summary.ErrorCounts)
			}
		})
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
	_ = pg.Sleep(ctx, max(2*stallWindow, config.afterFlip)) // The next step reports a cancellation.
	stopFollowing()
	following.Wait()
	for _, tenant := range tenants {
		tenant.clients.Stop()
		err = errors.Join(err, tenant.refreshRoute(ctx))
	}
	return err
}

func printResult(tenants []*movingTenant, neighbours []*workload.Group, report *history.Report, peer *tenantResult) error {
	impacts, err := measureImpacts(tenants[0], neighbours)
	if err != nil {
		return err
	}
	output, failure := result{Impacts: impacts, Check: report, Peer: peer}, report.GetError()
	if peer != nil {
		peer.logStalls("peer")
	}
	for _, group := range neighbours {
		output.Neighbours = append(output.Neighbours, group.GetSummary())
	}
	for _, tenant := range tenants {
		summary, err := summarizeTenant(tenant)
		if err != nil {
			return err
		}
		summary.logStalls("cellshift")
		output.Tenants = append(output.Tenants, summary)
		if summary.FailedMoveCount > 0 {
			failure = errors.Join(failure, fmt.Errorf("%d moves of tenant %d failed or were aborted", summary.FailedMoveCount, tenant.id))
		}
	}
	return errors.Join(failure, json.NewEncoder(os.Stdout).Encode(output))
}

// summarizeTenant reads the closed log.
func summarizeTenant(tenant *movingTenant) (tenantResult, error) {
	summary := tenantResult{Tenant: tenant.id, Clients: tenant.clients.GetSummary(), Cutovers: newStalls(tenant.flipTimes), Control: newStalls(tenant.controlTimes)}
	for _, move := range tenant.finishedMoves {
		for _, attempt := range move.GetAttempts() {
			if !attempt.GetCommitted() {
				summary.AbortedAttemptCount++
			}
		}
		if move.GetPhase() != cellshiftv1.Phase_PHASE_MOVED {
			summary.FailedMoveCount++
			continue
		}
		summary.BytesCopied += move.GetProgress().GetBytesCopied()
		summary.PausesMS = append(summary.PausesMS, move.GetPauseMs())
		summary.MoveSeconds = append(summary.MoveSeconds, getMoveDuration(move).Seconds())
	}
	err := tenant.log.ForEach(func(operation history.Operation) {
		if operation.Group == tenant.clients.Index && operation.Class != history.ClassLongWrite {
			summary.Cutovers.addOperation(operation)
			summary.Control.addOperation(operation)
		}
	})
	if err == nil && tenant.afterFlip > 0 {
		summary.AfterFlip, err = tenant.listStallsAfterFlips()
	}
	return summary, err
}
