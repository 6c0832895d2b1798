package main

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"
)

// flipMargin extends the measured period back over the pause.
const flipMargin = time.Second

// configureAfterFlip makes the time after the flip, and the control, long enough for an autovacuum pass.
func configureAfterFlip(config *config) {
	config.Moving = population{TenantCount: 1, Size: humanize.GByte, WritesPerSecond: 2000, ReadsPerSecond: 10000}
	config.Source = population{TenantCount: 100, Size: 100 * humanize.MByte, WritesPerSecond: 500}
	config.Target, config.Unthrottled, config.LongWriterCount = config.Source, true, 0
	config.Settings["autovacuum_naptime"] = "20s"
	config.WarmUp, config.Window, config.Interval = 8*time.Second, 26*time.Second, 24*time.Second
}

// measureAfterFlip reports the stalls from the cutover until Interval after it as those of one cutover.
// It also counts the work of the target's autovacuum and its reads outside shared_buffers, which other load does not change.
func measureAfterFlip(ctx context.Context, run *run) error {
	if err := measureMoves(ctx, run); err != nil {
		return err
	}
	start := run.traffic.Log.GetTime() - flipMargin
	if err := run.addTargetCounters(ctx, -1); err != nil {
		return err
	}
	sleep(ctx, run.config.Interval)
	run.cutovers = []period{{start, run.traffic.Log.GetTime()}}
	run.config.Interval = 0
	return run.addTargetCounters(ctx, 1)
}

func (run *run) addTargetCounters(ctx context.Context, sign float64) error {
	for name, sql := range map[string]string{
		"after_flip_autovacuums": "SELECT sum(autovacuum_count + autoanalyze_count) FROM pg_stat_user_tables",
		"after_flip_block_reads": "SELECT blks_read FROM pg_stat_database WHERE datname = current_database()",
	} {
		var count float64
		if err := run.queryValue(ctx, targetCell, &count, sql); err != nil {
			return err
		}
		run.figures[name] += sign * count
	}
	return nil
}
