package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	overloadDuration = 30 * time.Second
	// overloadRate exceeds any capacity, so the additional clients send each request as soon as the last has ended.
	overloadRate = 1e6
	// overloadClientsPerProxy is about twice the backends that a proxy gets.
	overloadClientsPerProxy = 4
	// settleDuration is the least time after a disturbance in which a backlog counts.
	settleDuration  = 10 * time.Second
	recoveryTimeout = 2 * time.Minute

	slowLatency = time.Second

	loginProbeInterval = 250 * time.Millisecond
	// loginProbeTimeout is that of the controllers' and movers' connections.
	loginProbeTimeout = 3 * time.Second
)

// proxyRestarter is a method whose proxies can all be killed and started again.
type proxyRestarter interface {
	restartProxies(context.Context) error
}

// disturbances return when their cause has ended.
var disturbances = map[string]func(*run, context.Context) error{
	"overload":      (*run).overloadSource,
	"proxy_restart": (*run).restartProxies,
	"cell_restart":  (*run).restartSource,
}

func configureRecovery(config *config) {
	config.Moving = population{TenantCount: 1, Size: 300 * humanize.MByte, WritesPerSecond: 1000, ReadsPerSecond: 1000}
	config.Source.Size, config.Source.WritesPerSecond = 400*humanize.MByte, 1000
	config.Target.Size, config.Target.WritesPerSecond = 100*humanize.MByte, 500
	config.RouterCount, config.Settings["max_connections"] = 200, "600"
	config.Disturbances = []string{"overload", "proxy_restart", "cell_restart"}
}

func measureRecovery(ctx context.Context, run *run) error {
	run.recoveries = map[string]measure.Period{}
	for _, name := range run.config.Disturbances {
		if err := run.measureDisturbance(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

func (run *run) measureDisturbance(ctx context.Context, name string) error {
	defer run.traffic.Log.BeginOutage(sourceCell, targetCell)()
	var prober sync.WaitGroup
	defer prober.Wait()
	probeContext, stopProbes := context.WithCancel(ctx)
	defer stopProbes()
	var longestLogin time.Duration
	var failedLoginCount int
	prober.Go(func() { longestLogin, failedLoginCount = run.probeLogins(probeContext) })

	if err := run.timeStep(ctx, name, func(ctx context.Context) error { return disturbances[name](run, ctx) }); err != nil {
		return err
	}
	start := run.traffic.Log.GetTime()
	duration, isRecovered := run.experiment.WaitForSchedule(ctx, min(settleDuration, run.config.Window), recoveryTimeout)
	run.recoveries[name] = measure.Period{Start: start, End: run.traffic.Log.GetTime()}
	stopProbes()
	prober.Wait()
	slog.Info("finished waiting for the schedule", "disturbance", name, "duration", duration.Round(time.Millisecond), "is_recovered", isRecovered)
	run.figures[name+"_recovery_seconds"], run.figures[name+"_slow_request_seconds"] = duration.Seconds(), 0
	run.figures[name+"_login_max_ms"], run.figures[name+"_failed_logins"] = measure.ToMilliseconds(longestLogin), float64(failedLoginCount)
	if !isRecovered {
		return fmt.Errorf("the clients are still behind their schedule after %v", recoveryTimeout)
	}
	return nil
}

// addSlowRequests adds the time from each disturbance to the end of its last slow request. Other clients keep the schedule while those of a few proxies wait.
func (run *run) addSlowRequests() error {
	if len(run.recoveries) == 0 {
		return nil
	}
	return run.traffic.Log.ForEach(func(operation history.Operation) {
		if !operation.IsPlainRead() && !operation.IsShortWrite() || operation.GetLatency() < slowLatency {
			return
		}
		for name, period := range run.recoveries {
			// The next disturbance can delay a later request.
			if figure := name + "_slow_request_seconds"; operation.Intended < period.End-slowLatency {
				run.figures[figure] = max(run.figures[figure], (min(operation.End, period.End) - period.Start).Seconds())
			}
		}
	})
}

// probeLogins logs in to the source without a reserved connection, as controllers and movers do, until ctx ends.
// It counts the logins that a running server has refused for lack of connections, or has not answered.
func (run *run) probeLogins(ctx context.Context) (longest time.Duration, failedCount int) {
	for pg.Sleep(ctx, loginProbeInterval) == nil {
		start := time.Now()
		loginContext, cancel := context.WithTimeout(ctx, loginProbeTimeout)
		conn, err := pgconn.Connect(loginContext, string(run.getUnguardedDSNs()[sourceCell]))
		longest = max(longest, time.Since(start))
		if err == nil {
			_ = conn.Close(loginContext) // The login has succeeded in any case.
		} else if errors.Is(loginContext.Err(), context.DeadlineExceeded) || pg.HasCode(err, pgerrcode.TooManyConnections) {
			failedCount++
		}
		cancel()
	}
	return longest, failedCount
}

// overloadSource adds clients that saturate the source. Their own backlog is dropped when they stop.
func (run *run) overloadSource(ctx context.Context) error {
	clients := run.getLoad().Neighbours[sourceCell]
	clients.WritesPerSecond, clients.WriterCount, clients.LongWriterCount = overloadRate, overloadClientsPerProxy*len(clients.DSNs), 0
	group, err := run.traffic.Start(ctx, clients)
	if err != nil {
		return err
	}
	sleep(ctx, min(overloadDuration, 3*run.config.Window))
	group.Stop()
	run.figures["overload_additional_writes"] = float64(group.GetSummary().Writes.Count)
	return nil
}

func (run *run) restartProxies(ctx context.Context) error {
	restarter, isSupported := run.method.(proxyRestarter)
	if !isSupported {
		return errors.New("only the methods cellshift and pgbouncer can restart their proxies")
	}
	return restarter.restartProxies(ctx)
}

func (run *run) restartSource(ctx context.Context) error {
	primary := run.cluster.Cells[sourceCell].GetPrimary()
	if err := primary.Stop(ctx); err != nil {
		return err
	}
	return primary.Start(ctx)
}
