package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/dustin/go-humanize"

	"github.com/cellshift/cellshift/bench/internal/measure"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

func (run *run) createTablespace(ctx context.Context, cell history.CellIndex, directory string) error {
	owner, err := getServerCredential(run.cluster)
	if err != nil {
		return err
	}
	if err := errors.Join(os.Mkdir(directory, 0o700), os.Chown(directory, int(owner.Uid), int(owner.Gid))); err != nil {
		return err
	}
	return run.executeSQL(ctx, cell, "CREATE TABLESPACE tables OWNER app LOCATION "+pg.QuoteLiteral(directory),
		"ALTER ROLE app SET default_tablespace = tables")
}

// seedCells turns fsync and full_page_writes off until the cells are seeded.
func (run *run) seedCells(ctx context.Context) error {
	config, controlRowCount := run.config, int64(0)
	if config.Target.TenantCount > 0 {
		controlRowCount = max(1, min(config.getRowCount(config.Moving), measure.MaxControlRowCount))
	}
	run.dataset = workload.NewDataset(workload.Options{
		TableCount: config.TableCount, NativeReplication: config.NativeSchema, ForeignKeys: !config.SimpleSchema, UUIDKeys: !config.SimpleSchema,
		WideRows: config.WideRows, RandomIndexCount: config.RandomIndexCount, HotTable: config.HotTable,
		ControlRowCount:   controlRowCount,
		MovingTenantCount: config.Moving.TenantCount, MovingRowCount: config.getRowCount(config.Moving) / int64(config.Moving.TenantCount),
		Neighbours: []workload.Neighbours{
			{TenantCount: config.Source.TenantCount, RowCount: config.getRowCount(config.Source)},
			{TenantCount: config.Target.TenantCount, RowCount: config.getRowCount(config.Target)},
		},
	})
	if err := run.executeOnCells(ctx, "ALTER SYSTEM SET fsync = off", "ALTER SYSTEM SET full_page_writes = off", "SELECT pg_reload_conf()"); err != nil {
		return err
	}
	if err := run.dataset.Seed(ctx, run.getUnguardedDSNs()); err != nil {
		return err
	}
	if err := errors.Join(run.addRowDelay(ctx), run.addRandomIndexes(ctx), run.preallocateWAL(ctx),
		run.executeOnCells(ctx, "ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()", "CHECKPOINT"), run.applyTargetSettings(ctx)); err != nil {
		return err
	}
	if config.Settings["fsync"] != "off" {
		syscall.Sync() // Otherwise the kernel would write the seeded pages during the controls.
	}
	for index, name := range []string{"source_mb", "target_mb"} {
		var size float64
		if err := run.queryValue(ctx, history.CellIndex(index), &size, "SELECT pg_database_size(current_database())"); err != nil {
			return err
		}
		run.figures[name] = size / humanize.MByte
	}
	return nil
}

// preallocateWAL gives the cells recycled WAL segments, as a server in production has.
// A new server fills each new segment with zeros while every commit waits for it.
func (run *run) preallocateWAL(ctx context.Context) error {
	const walBytesPerWrite, loadSeconds = 1000, 200
	byteCount := 2*float64(run.config.Moving.Size) + walBytesPerWrite*loadSeconds*(run.config.Moving.WritesPerSecond+run.config.Source.WritesPerSecond)
	sql := fmt.Sprintf(`DO $$ BEGIN
		WHILE (SELECT sum(size) FROM pg_ls_waldir()) < least(pg_size_bytes(current_setting('min_wal_size')), %.0f) LOOP
			PERFORM pg_logical_emit_message(false, 'padding', ''), pg_switch_wal();
		END LOOP;
	END $$`, byteCount)
	return run.executeOnCells(ctx, sql, "CHECKPOINT")
}

func (run *run) executeOnCells(ctx context.Context, statements ...string) error {
	return errors.Join(run.executeSQL(ctx, sourceCell, statements...), run.executeSQL(ctx, targetCell, statements...))
}
