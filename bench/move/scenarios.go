package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/internal/local/history"
)

// scenario is a change to the default configuration and what to do under its load.
type scenario struct {
	description string
	configure   func(*config)
	measure     func(context.Context, *run) error
}

var scenarios = map[string]scenario{
	"basic": {"a 2 GB tenant in 400 tables at 2,000 writes/s", func(*config) {}, measureMoves},
	"empty": {"the tenant of basic, into a cell without tenants", func(config *config) { config.Target = population{} }, measureMoves},
	"standin": {"a 50 GB tenant at 2,000 writes/s and 20,000 reads/s, behind 200 routers", func(config *config) {
		setStandInLoad(config)
		config.Moving.Size, config.Source.Size, config.Target.Size = 50*humanize.GByte, 6*humanize.GByte, 2*humanize.GByte
		config.RouterCount, config.Settings["max_connections"] = 200, "600"
		config.IsPrepared, config.IsPurged = true, true
	}, measureMoves},
	"ratio": {"a 4 GB tenant with 23% of its cell's data and 15% of its log; a standby for each cell", func(config *config) {
		setStandInLoad(config)
		config.Moving.Size, config.Source.Size, config.Target.Size = 4*humanize.GByte, 13140*humanize.MByte, 2920*humanize.MByte
		config.StandbyCount, config.Settings["wal_keep_size"] = 1, "8GB" // The standbys fall behind during seeding.
	}, measureMoves},
	"peak": {"replication lag of a 2 GB tenant at 6,000 + 34,000 writes/s", func(config *config) {
		config.Moving.WritesPerSecond, config.Source.WritesPerSecond = 6000, 34000
	}, measureLag},
	"hottable": {"replication lag and the cutover at 6,000 writes/s into one table, of which a row costs the target 1 ms", func(config *config) {
		config.Moving = population{TenantCount: 1, Size: 500 * humanize.MByte, WritesPerSecond: 6000}
		config.Source.WritesPerSecond, config.HotTable, config.RowDelay = 34000, true, time.Millisecond
	}, measureLag},
	"cutovers": {"the stalls of 100 cutovers back and forth at the load of standin", func(config *config) {
		setStandInLoad(config)
		config.Moving.Size, config.CutoverCount = 500*humanize.MByte, 100
	}, measureCutovers},
	"simultaneous": {"the stalls of 32 tenants that cut over at once, 10 times", func(config *config) {
		setSmallCutovers(config)
		config.Moving.TenantCount, config.TableCount = 32, 100
	}, measureCutovers},
	"wide": {"the stalls of 10 cutovers in a schema of 4,000 tables", func(config *config) {
		setSmallCutovers(config)
		config.TableCount, config.Settings["max_locks_per_transaction"] = 4000, "256"
	}, measureCutovers},
	"catchup": {"the time to apply the backlog of a paused move, with the tenant at 15% of the log", func(config *config) {
		config.Moving = population{TenantCount: 1, Size: 500 * humanize.MByte, WritesPerSecond: 3000}
		config.Source.WritesPerSecond, config.Window, config.NativeSchema = 17000, 30*time.Second, true
	}, measureCatchUp},
	"afterflip": {"the stalls from a cutover across the target's first autovacuum pass", configureAfterFlip, measureAfterFlip},
	"uncached":  {"a 2 GB tenant in one table, whose random indexes exceed the target's memory; needs PostgreSQL 16 or later", configureUncached, measureUncachedMove},
	"recovery":  {"the time until clients of 200 routers are on schedule after an overload or a restart", configureRecovery, measureRecovery},
	"pools":     {"the backends, memory and latency of a steady load without a move", configurePools, measurePools},
	"bursts":    {"the same with a backlog of 200 ms of the tenant's requests every 3 s", configureBursts, measureBursts},
	"small": {"a 10 MB tenant in 400 tables", func(config *config) {
		config.Moving = population{TenantCount: 1, Size: 10 * humanize.MByte, WritesPerSecond: 100, ReadsPerSecond: 1000}
	}, measureMoves},
	"concurrent": {"32 moves from one source, and its decoding CPU against that of one move", func(config *config) {
		config.Moving.TenantCount, config.Source.WritesPerSecond = 32, 11333
	}, measureConcurrentMoves},
	"throughput": {"moves per hour, for 200 idle tenants of 10 MB among busy neighbours", func(config *config) {
		config.Moving, config.Concurrency = population{TenantCount: 200, Size: 2 * humanize.GByte}, 8
	}, measureMoves},
}

// setStandInLoad gives the tenant 15% of the source's writes, and the target's 2,000
// tenants the same average rate as the source's 9,000.
func setStandInLoad(config *config) {
	config.Moving.ReadsPerSecond, config.Source.WritesPerSecond, config.Target.WritesPerSecond = 20000, 11333, 2500
	config.WarmUp, config.Window, config.RouterCount = 30*time.Second, 30*time.Second, 4
}

// setSmallCutovers selects little data, because the pause does not depend on it.
func setSmallCutovers(config *config) {
	config.Moving = population{TenantCount: 1, Size: 50 * humanize.MByte, WritesPerSecond: 1000, ReadsPerSecond: 2000}
	config.Source = population{TenantCount: 20, Size: 20 * humanize.MByte, WritesPerSecond: 500}
	config.Target, config.CutoverCount, config.LongWriterCount = config.Source, 10, 0
}

// forEachTenant calls action for Concurrency tenants at a time.
func (run *run) forEachTenant(ctx context.Context, tenants []history.TenantID, action func(context.Context, history.TenantID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(run.config.Concurrency)
	for _, tenant := range tenants {
		group.Go(func() error { return action(ctx, tenant) })
	}
	return group.Wait()
}

// moveTenants calls action, which has to end with a cutover to the target, for every moving tenant.
func (run *run) moveTenants(ctx context.Context, stepName string, action func(context.Context, history.TenantID) error) error {
	return run.timeStep(ctx, stepName, func(ctx context.Context) error {
		return run.forEachTenant(ctx, run.dataset.MovingTenants, func(ctx context.Context, tenant history.TenantID) error {
			if err := action(ctx, tenant); err != nil {
				return fmt.Errorf("tenant %d: %w", tenant, err)
			}
			run.traffic.Log.RecordMove(tenant, targetCell)
			return nil
		})
	})
}

func (run *run) replicateTenants(ctx context.Context, stepName string, tenants []history.TenantID) error {
	if err := run.timeStep(ctx, stepName, func(ctx context.Context) error { return run.forEachTenant(ctx, tenants, run.method.replicate) }); err != nil {
		return err
	}
	return run.enableRowDelay(ctx)
}

func measureMoves(ctx context.Context, run *run) error {
	purgeDeadline := time.Now().Add(run.config.PurgeDeadline)
	if err := run.moveTenants(ctx, "move", run.method.move); err != nil {
		return err
	}
	seconds := run.figures["move_seconds"]
	run.figures["move_mb_per_second"] = float64(run.config.Moving.Size) / humanize.MByte / seconds
	if count := run.config.Moving.TenantCount; count > 1 {
		run.figures["tenants_per_hour"] = float64(count) / seconds * time.Hour.Seconds()
	}
	if method, isCellshift := run.method.(*cellshiftMethod); isCellshift && run.config.IsPurged {
		return run.measurePurges(ctx, method, purgeDeadline)
	}
	return nil
}

// measurePurges adds the figure is_purge_unfinished instead of a duration if deadline passes.
func (run *run) measurePurges(ctx context.Context, method *cellshiftMethod, deadline time.Time) error {
	purgeContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := run.timeStep(purgeContext, "audit_and_purge", func(ctx context.Context) error {
		return run.forEachTenant(ctx, run.dataset.MovingTenants, method.purgeOldCopy)
	})
	if err != nil && purgeContext.Err() != nil && ctx.Err() == nil {
		run.figures["is_purge_unfinished"] = 1
		return nil
	}
	return err
}

func measureLag(ctx context.Context, run *run) error {
	probe, err := run.openProbe(ctx, run.dataset.MovingTenants[0])
	if err != nil {
		return err
	}
	defer probe.close()
	sampleDuring := func(name string, action func() error) error {
		var group errgroup.Group
		stop := make(chan struct{})
		group.Go(func() error { defer close(stop); return action() })
		lags, err := probe.sampleLag(ctx, stop)
		err = errors.Join(err, group.Wait())
		run.figures.AddDistribution(name, lags)
		return err
	}
	if err := sampleDuring("copying_lag", func() error { return run.replicateTenants(ctx, "ready", run.dataset.MovingTenants) }); err != nil {
		return err
	}
	if err := sampleDuring("ready_lag", func() (err error) {
		run.figures["decoding_cores"], err = run.measureDecodingCores(ctx)
		return err
	}); err != nil {
		return err
	}
	return run.moveTenants(ctx, "cutover", run.method.cutOver)
}

func measureCutovers(ctx context.Context, run *run) error {
	if err := run.replicateTenants(ctx, "ready", run.dataset.MovingTenants); err != nil {
		return err
	}
	log, owner, action := run.traffic.Log, sourceCell, run.method.cutOver
	sleep(ctx, run.config.Interval)
	for index := range run.config.CutoverCount {
		owner = targetCell - owner
		if err := run.forEachTenant(ctx, run.dataset.MovingTenants, func(ctx context.Context, tenant history.TenantID) error {
			if err := action(ctx, tenant); err != nil {
				return fmt.Errorf("cutover %d of tenant %d: %w", index+1, tenant, err)
			}
			log.RecordMove(tenant, owner)
			return nil
		}); err != nil {
			return err
		}
		action = run.method.revert
		run.experiment.Finish(ctx, run.config.Interval)
	}
	return nil
}

// measureCatchUp stops the source's load before it resumes, so that the backlog is all the work.
func measureCatchUp(ctx context.Context, run *run) error {
	tenant, tableNames := run.dataset.MovingTenants[0], run.dataset.GetTableNames()
	probe, err := run.openProbe(ctx, tenant)
	if err != nil {
		return err
	}
	defer probe.close()
	if err := run.replicateTenants(ctx, "ready", run.dataset.MovingTenants); err != nil {
		return err
	}
	if err := run.method.setPaused(ctx, tenant, true); err != nil {
		return err
	}
	writeCount := run.experiment.Clients.GetSummary().Writes.Count
	// These figures are the tenant's alone with -source-writes 0 -target-writes 0.
	if err := run.measureWAL(ctx, sourceCell, "backlog_source_wal_mb", func() error {
		sleep(ctx, run.config.Window)
		run.experiment.Clients.Stop()
		run.experiment.Neighbours[sourceCell].Stop()
		return nil
	}); err != nil {
		return err
	}
	expected, err := probe.getFingerprint(ctx, probe.Source, tableNames)
	if err != nil {
		return err
	}
	run.figures["backlog_writes"] = float64(run.experiment.Clients.GetSummary().Writes.Count - writeCount)

	if err := run.measureWAL(ctx, targetCell, "catchup_target_wal_mb", func() error {
		start := time.Now()
		if err := run.method.setPaused(ctx, tenant, false); err != nil {
			return err
		}
		for actual := ""; actual != expected; {
			// A parallel applier can commit the first marker before the other tables of its batch.
			if err := errors.Join(probe.WaitForReplication(ctx, time.Millisecond), probe.WaitForReplication(ctx, time.Millisecond)); err != nil {
				return err
			}
			run.figures["catchup_seconds"] = time.Since(start).Seconds()
			actual, err = probe.getFingerprint(ctx, probe.Target, tableNames)
			if err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	run.figures["catchup_writes_per_second"] = run.figures["backlog_writes"] / run.figures["catchup_seconds"]
	return run.moveTenants(ctx, "cutover", run.method.cutOver)
}

// measureWAL records as figure the megabytes of WAL that cell writes during work.
func (run *run) measureWAL(ctx context.Context, cell history.CellIndex, figure string, work func() error) error {
	const positionSQL = "SELECT (pg_current_wal_insert_lsn() - '0/0')::float8"
	var start, end float64
	err := errors.Join(run.queryValue(ctx, cell, &start, positionSQL), work(), run.queryValue(ctx, cell, &end, positionSQL))
	run.figures[figure] = (end - start) / humanize.MByte
	return err
}

// measureConcurrentMoves keeps the load constant, and replicates first one tenant and then all.
func measureConcurrentMoves(ctx context.Context, run *run) (err error) {
	for index, tenants := range [][]history.TenantID{run.dataset.MovingTenants[:1], run.dataset.MovingTenants[1:]} {
		name := []string{"one_move", "all_moves"}[index]
		if err := run.replicateTenants(ctx, name+"_ready", tenants); err != nil {
			return err
		}
		run.figures[name+"_decoding_cores"], err = run.measureDecodingCores(ctx)
		if err != nil {
			return err
		}
	}
	if cores := run.figures["one_move_decoding_cores"]; cores > 0 {
		run.figures["decoding_cpu_ratio"] = run.figures["all_moves_decoding_cores"] / cores
	}
	return run.moveTenants(ctx, "cutover", run.method.cutOver)
}
