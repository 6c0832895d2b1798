package main

import (
	"context"
	"errors"
	"time"

	"github.com/dustin/go-humanize"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/history"
)

// counterInterval exceeds the second after which a backend reports its statistics.
const counterInterval = 2 * time.Second

// configureAfterFlip makes the time after the flip, and the control, long enough for an autovacuum pass.
func configureAfterFlip(config *config) {
	config.Moving = population{TenantCount: 1, Size: 500 * humanize.MByte, WritesPerSecond: 500, ReadsPerSecond: 3000}
	config.Source = population{TenantCount: 100, Size: 100 * humanize.MByte, WritesPerSecond: 200}
	config.Target, config.Unthrottled, config.LongWriterCount = config.Source, true, 0
	config.StreamCount, config.Settings["autovacuum_naptime"] = 2, "10s" // More streams would leave the clients a backlog at the flip.
	config.WarmUp, config.Window, config.Interval = 10*time.Second, 17*time.Second, 15*time.Second
}

// measureAfterFlip reports the stalls from the cutover until Interval after it as those of one cutover.
// It also counts the work of the target's autovacuum and its reads outside shared_buffers, which other load does not change.
func measureAfterFlip(ctx context.Context, run *run) error {
	method, isCellshift := run.method.(*cellshiftMethod)
	if !isCellshift {
		return errors.New("the scenario afterflip has only the method cellshift")
	}
	err := run.moveTenants(ctx, "move", func(ctx context.Context, tenant history.TenantID) error {
		if err := method.replicate(ctx, tenant); err != nil {
			return err
		}
		// The copy audit, which follows the flip, runs under the default throttle.
		if _, err := method.api.Operator.SetMoveLimits(ctx, &cellshiftv1.SetMoveLimitsRequest{Tenant: tenant.String(), Unthrottled: new(false)}); err != nil {
			return err
		}
		return method.cutOver(ctx, tenant)
	})
	if err != nil {
		return err
	}
	first, err := run.readTargetCounters(ctx)
	latest := first
	for end := time.Now().Add(run.config.Interval); err == nil && time.Now().Before(end); {
		sleep(ctx, counterInterval)
		previous := latest
		latest, err = run.readTargetCounters(ctx)
		rate := (latest.blockReadCount - previous.blockReadCount) / latest.time.Sub(previous.time).Seconds()
		run.figures["after_flip_block_reads_per_second_max"] = max(run.figures["after_flip_block_reads_per_second_max"], rate)
		run.figures["after_flip_block_reads_per_second_last"] = rate
	}
	run.figures["after_flip_autovacuums"] = latest.autovacuumCount - first.autovacuumCount
	run.config.Interval = 0 // It has passed.
	return err
}

type targetCounters struct {
	time                            time.Time
	autovacuumCount, blockReadCount float64
}

func (run *run) readTargetCounters(ctx context.Context) (targetCounters, error) {
	counters := targetCounters{time: time.Now()}
	err := errors.Join(
		run.queryValue(ctx, targetCell, &counters.autovacuumCount, "SELECT sum(autovacuum_count + autoanalyze_count) FROM pg_stat_user_tables"),
		run.queryValue(ctx, targetCell, &counters.blockReadCount, "SELECT blks_read FROM pg_stat_database WHERE datname = current_database()"))
	return counters, err
}
