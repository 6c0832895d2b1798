package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/process"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	moverName         = "benchmark"
	heartbeatInterval = 250 * time.Millisecond
	// Metrics are read only after this delay, so that reading them does not slow the delivery.
	scrapeDelay       = 200 * time.Millisecond
	scrapeConcurrency = 8
	stepsPerCutover   = 3
)

var updateTimePattern = regexp.MustCompile(`(?m)^cellshift_router_route_update_timestamp_seconds (\S+)$`)

// latencies holds durations in milliseconds.
type latencies struct {
	// call has one value per change, lastRouter too, and eachRouter one per change and router.
	call, lastRouter, eachRouter []float64
}

func (b *benchmark) measureChanges(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for pg.Sleep(ctx, heartbeatInterval) == nil {
			_, _ = b.client.Work.Heartbeat(ctx, &cellshiftv1.HeartbeatRequest{Mover: moverName, Incarnation: moverName}) // A lost lease fails a later call.
		}
	}()
	var results latencies
	for tenant := 0; tenant*stepsPerCutover < b.changeCount; tenant++ {
		if err := b.measureCutover(ctx, tenant, &results); err != nil {
			return fmt.Errorf("tenant %d: %w", tenant, err)
		}
	}
	printPercentiles("call", results.call)
	printPercentiles("each_router", results.eachRouter)
	printPercentiles("last_router", results.lastRouter)
	return nil
}

func printPercentiles(name string, values []float64) {
	slices.Sort(values)
	for _, percent := range []float64{50, 99, 100} {
		printFigure(fmt.Sprintf("%s_p%.0f_ms", name, percent), values[int(math.Ceil(percent/100*float64(len(values))))-1])
	}
}

// measureCutover moves a tenant to the next cell. The fence is moved too, so that the controllers find nothing to correct.
func (b *benchmark) measureCutover(ctx context.Context, tenant int, results *latencies) error {
	job, err := b.startMove(ctx, tenant)
	if err != nil {
		return err
	}
	source, err := pg.Connect(ctx, domain.DSN(job.GetSource().GetDsn()))
	if err != nil {
		return err
	}
	defer pg.Close(source)
	lease := &cellshiftv1.JobLease{JobId: job.GetId(), Generation: job.GetGeneration()}
	var attempt int64
	if err := b.measureChange(ctx, results, func() error {
		response, err := b.client.Work.PrepareCutover(ctx, &cellshiftv1.PrepareCutoverRequest{Lease: lease})
		attempt = response.GetAttempt()
		return err
	}); err != nil {
		return err
	}
	return useDatabase(ctx, domain.DSN(job.GetTarget().GetDsn()), func(target *pgx.Conn) error {
		if err := sealSource(ctx, source, target, job, domain.Attempt(attempt)); err != nil {
			return err
		}
		if err := b.measureChange(ctx, results, func() error {
			response, err := b.client.Work.DecideCutover(ctx, &cellshiftv1.DecideCutoverRequest{Lease: lease, Attempt: attempt, Commit: true})
			if err == nil && !response.GetCommitted() {
				return errors.New("the attempt was aborted")
			}
			return err
		}); err != nil {
			return err
		}
		if err := fence.Activate(ctx, target, domain.TenantKey(job.GetTenant()), domain.Epoch(job.GetEpoch()), domain.Attempt(attempt), false); err != nil {
			return err
		}
		return b.measureChange(ctx, results, func() error {
			_, err := b.client.Work.CompleteCutover(ctx, &cellshiftv1.CompleteCutoverRequest{Lease: lease, Attempt: attempt})
			return err
		})
	})
}

// startMove returns the job once every router knows its target.
func (b *benchmark) startMove(ctx context.Context, tenant int) (*cellshiftv1.Job, error) {
	start := time.Now()
	if _, err := b.client.Operator.StartMove(ctx, &cellshiftv1.StartMoveRequest{
		Tenant: strconv.Itoa(tenant), Target: getCellName((tenant + 1) % b.cellCount), Options: &cellshiftv1.MoveOptions{NoReverse: true},
	}); err != nil {
		return nil, err
	}
	for {
		job, err := b.receiveJob(ctx)
		if job != nil {
			_, err = b.readDelays(ctx, start)
			return job, err
		}
		if ctx.Err() != nil {
			return nil, errors.Join(ctx.Err(), err)
		}
	}
}

func (b *benchmark) receiveJob(ctx context.Context) (*cellshiftv1.Job, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := b.client.Work.WatchJobs(ctx, &cellshiftv1.WatchJobsRequest{Mover: moverName, Incarnation: moverName})
	if err != nil {
		return nil, err
	}
	for stream.Receive() {
		if jobs := stream.Msg().GetJobs(); len(jobs) > 0 {
			return jobs[0], nil
		}
	}
	return nil, stream.Err()
}

func sealSource(ctx context.Context, source, target *pgx.Conn, job *cellshiftv1.Job, attempt domain.Attempt) error {
	lease := fence.Lease{Tenant: domain.TenantKey(job.GetTenant()), Epoch: domain.Epoch(job.GetEpoch()), Generation: domain.Generation(job.GetGeneration())}
	_, err := fence.BeginImport(ctx, target, lease)
	if err = errors.Join(err, fence.BeginExport(ctx, source, lease), fence.MarkDrained(ctx, target, lease, attempt, 0)); err != nil {
		return err
	}
	frozen, err := fence.Freeze(ctx, source, lease, attempt, fence.FreezeOptions{LockTimeout: time.Minute, IdleTimeout: time.Minute})
	if err != nil {
		return err
	}
	return frozen.Seal(ctx, domain.CellName(job.GetTarget().GetName()))
}

func (b *benchmark) measureChange(ctx context.Context, results *latencies, change func() error) error {
	start := time.Now()
	if err := change(); err != nil {
		return err
	}
	results.call = append(results.call, 1000*time.Since(start).Seconds())
	delays, err := b.readDelays(ctx, start)
	results.eachRouter, results.lastRouter = append(results.eachRouter, delays...), append(results.lastRouter, slices.Max(delays))
	return err
}

// readDelays waits until every router has applied a change after start, and returns how long after.
func (b *benchmark) readDelays(ctx context.Context, start time.Time) ([]float64, error) {
	time.Sleep(scrapeDelay)
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	routers := b.cluster.ListNodes(local.RoleRouter)
	delays := make([]float64, len(routers))
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for index, router := range routers {
		group.Go(func() error {
			return process.WaitUntil(ctx, func() error {
				seconds, err := readUpdateTime(ctx, router)
				delays[index] = 1000*seconds - float64(start.UnixMicro())/1000
				if err == nil && delays[index] < 0 {
					return fmt.Errorf("%s has not received the change", router.Name)
				}
				return err
			})
		})
	}
	return delays, group.Wait()
}

var metricsClient = &http.Client{Transport: &http.Transport{DisableCompression: true}}

func readUpdateTime(ctx context.Context, router *local.Node) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, router.GetTelemetryURL()+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := metricsClient.Do(request)
	if err != nil {
		return 0, err
	}
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return 0, err
	}
	match := updateTimePattern.FindSubmatch(body)
	if match == nil {
		return 0, fmt.Errorf("%s has no metric %s", router.Name, updateTimePattern)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}
