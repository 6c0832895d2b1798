package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/postgres"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	heapSampleInterval = 100 * time.Millisecond
	// finalFraction is the last part of the largest table, whose rate is reported separately.
	finalFraction = 0.5
)

// configureUncached makes shared_buffers all of the target's memory, since direct I/O bypasses the kernel's cache.
func configureUncached(config *config) {
	config.TableCount, config.SimpleSchema, config.NativeSchema, config.RandomIndexCount = 8, true, true, 2
	config.Moving = population{TenantCount: 1, Size: 2 * humanize.GByte, WritesPerSecond: 300, ReadsPerSecond: 300}
	config.Source = population{TenantCount: 100, Size: 2 * humanize.GByte, WritesPerSecond: 100}
	config.Target = population{TenantCount: 2000, Size: 4 * humanize.GByte, WritesPerSecond: 100}
	config.Unthrottled, config.StreamCount, config.LongWriterCount, config.RouterCount = true, 8, 1, 1
	config.WarmUp, config.Window = time.Second, 2*time.Second
	maps.Copy(config.Settings, postgres.Settings{"shared_buffers": "1GB", "wal_buffers": "64MB", "max_wal_size": "1GB", "max_connections": "300"})
	config.TargetSettings = postgres.Settings{"shared_buffers": "320MB", "effective_cache_size": "320MB", "debug_io_direct": "data"}
}

// addRandomIndexes replaces the largest table's index of positions, whose keys come in pairs, by those of random UUIDs.
// They are as full as random inserts leave a B-tree, because a new one would split every page during the move. The rows are frozen, as old ones are.
func (run *run) addRandomIndexes(ctx context.Context) error {
	if run.config.RandomIndexCount == 0 {
		return nil
	}
	table := run.dataset.GetLargestTableName()
	statements := []string{"SET maintenance_work_mem = '512MB'", "DROP INDEX " + table + "_position_key", "VACUUM (FREEZE) " + table}
	for index := range run.config.RandomIndexCount {
		statements = append(statements, fmt.Sprintf("CREATE UNIQUE INDEX %[1]s_token_%[2]d_key ON %[1]s (token_%[2]d) WITH (fillfactor = 70)", table, index+1),
			fmt.Sprintf("ALTER INDEX %s_token_%d_key RESET (fillfactor)", table, index+1))
	}
	var group errgroup.Group
	for _, cell := range []history.CellIndex{sourceCell, targetCell} {
		// Only the application's role has the tablespace of -source-dir and -target-dir as its default.
		const tablespaceSQL = "SELECT set_config('default_tablespace', spcname, false) FROM pg_tablespace WHERE spcname = 'tables'"
		group.Go(func() error { return run.executeSQL(ctx, cell, append([]string{tablespaceSQL}, statements...)...) })
	}
	if err := group.Wait(); err != nil || !run.config.KeepsHeapInDirectory {
		return err
	}
	return run.executeSQL(ctx, targetCell, "ALTER TABLE "+table+" SET TABLESPACE pg_default")
}

// applyTargetSettings restarts the seeded target with TargetSettings.
func (run *run) applyTargetSettings(ctx context.Context) error {
	if len(run.config.TargetSettings) == 0 {
		return nil
	}
	var statements []string
	for name, value := range run.config.TargetSettings {
		statements = append(statements, "ALTER SYSTEM SET "+name+" = "+pg.QuoteLiteral(value))
	}
	primary := run.cluster.Cells[targetCell].GetPrimary()
	if err := errors.Join(run.executeSQL(ctx, targetCell, statements...), primary.Stop(ctx)); err != nil {
		return err
	}
	return primary.Start(ctx)
}

// measureUncachedMove adds the target's work per row of the tenant, and the cost of the tenant's queries on both cells.
func measureUncachedMove(ctx context.Context, run *run) error {
	start, err := run.readTargetIO(ctx)
	if err != nil {
		return err
	}
	removeLimit, err := run.limitTargetDisk()
	if err != nil {
		return err
	}
	var group errgroup.Group
	stop := make(chan struct{})
	group.Go(func() error { defer close(stop); return measureMoves(ctx, run) })
	group.Go(func() error { return run.measureFinalRate(ctx, stop) })
	if err := errors.Join(group.Wait(), removeLimit()); err != nil {
		return err
	}
	sleep(ctx, counterInterval)
	end, err := run.readTargetIO(ctx)
	rowCount := float64(run.config.getRowCount(run.config.Moving))
	for name, value := range end {
		run.figures[name+"_per_row"] = (value - start[name]) / rowCount
	}
	run.figures["move_rows_per_second"] = rowCount / run.figures["move_seconds"]
	var indexBytes float64
	err = errors.Join(err, run.queryValue(ctx, targetCell, &indexBytes, `SELECT sum(pg_relation_size(oid))::float8 FROM pg_class WHERE relname ~ '_token_\d+_key$'`))
	run.figures["random_index_mb"] = indexBytes / humanize.MByte
	return errors.Join(err, run.measureQueries(ctx))
}

// readTargetIO counts the pages that enter and leave shared_buffers.
func (run *run) readTargetIO(ctx context.Context) (figures measure.Figures, err error) {
	err = run.queryValue(ctx, targetCell, &figures, `SELECT json_build_object('target_page_reads', (SELECT sum(blks_read) FROM pg_stat_database), 'target_page_writes', sum(writes),
		'target_wal_bytes', pg_current_wal_insert_lsn() - '0/0') FROM pg_stat_io WHERE object = 'relation'`)
	return figures, err
}

// measureFinalRate adds the rate at which the last finalFraction of the largest table's rows arrive, when its indexes are largest.
func (run *run) measureFinalRate(ctx context.Context, stop <-chan struct{}) error {
	conn, err := run.connectCell(ctx, targetCell)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	var sizes []float64
	var times []time.Time
	for ticks, isStopped := time.Tick(heapSampleInterval), false; !isStopped; {
		var size float64
		if err := conn.QueryRow(ctx, "SELECT pg_relation_size($1::text)", run.dataset.GetLargestTableName()).Scan(&size); err != nil {
			return err
		}
		sizes, times = append(sizes, size), append(times, time.Now())
		select {
		case <-stop:
			isStopped = true
		case <-ticks:
		}
	}
	// The clients' inserts continue after the copy, so it counts as ended just before the final size.
	const endFraction = 0.995
	getTime := func(fraction float64) time.Time {
		index, _ := slices.BinarySearch(sizes, sizes[0]+fraction*(sizes[len(sizes)-1]-sizes[0]))
		return times[min(index, len(times)-1)]
	}
	duration := max(heapSampleInterval, getTime(endFraction).Sub(getTime(endFraction-finalFraction)))
	run.figures["final_rows_per_second"] = finalFraction * float64(run.config.getRowCount(run.config.Moving)) / duration.Seconds()
	return nil
}

// measureQueries adds the heap pages that hold ranges of the tenant's rows by age, and the time to read them through an index on the target.
func (run *run) measureQueries(ctx context.Context) (err error) {
	table, tenant := run.dataset.GetLargestTableName(), run.dataset.MovingTenants[0]
	rowCount := float64(run.dataset.GetSeededRowCount(history.TableIndex(slices.Index(run.dataset.GetTableNames(), table)), tenant))
	for name, bounds := range map[string][2]float64{
		"newest_1_percent": {0.99 * rowCount, rowCount}, "newest_10_percent": {0.9 * rowCount, rowCount}, "old_1000_rows": {rowCount / 3, rowCount/3 + 1000}, "old_5_percent": {0.5 * rowCount, 0.55 * rowCount},
	} {
		query := fmt.Sprintf("SELECT count(DISTINCT (ctid::text::point)[0])::float8 FROM %s WHERE organization_id = %d AND number >= %.0f AND number < %.0f", table, tenant, bounds[0], bounds[1])
		var sourcePages, targetPages float64
		err = errors.Join(err, run.queryValue(ctx, sourceCell, &sourcePages, query))
		start := time.Now()
		err = errors.Join(err, run.queryValue(ctx, targetCell, &targetPages, query))
		run.figures[name+"_target_ms"] = float64(time.Since(start)) / float64(time.Millisecond)
		run.figures[name+"_source_pages"], run.figures[name+"_target_pages"] = sourcePages, targetPages
	}
	return err
}
