package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/data/transfer"
)

const (
	itemTableCount = 4
	// Each table has this many rows of the tenant, and as many of its neighbours.
	itemRowCount = 10_000

	captureTenancyFile = "root: {table: public.organizations, key: id}\ndefault_columns: [organization_id]\n"

	// The operands are the table's number, the last ID, the tenant's last ID and the size of body in units of 32 bytes.
	itemTableSQL = `
		CREATE TABLE items_%[1]d (id bigint PRIMARY KEY, organization_id bigint NOT NULL, counter bigint NOT NULL, title text NOT NULL, body text NOT NULL) WITH (fillfactor = 90, autovacuum_enabled = off);
		ALTER TABLE items_%[1]d ALTER body SET STORAGE EXTERNAL;
		INSERT INTO items_%[1]d SELECT id, CASE WHEN id <= %[3]d THEN 1 ELSE 2 + id %% 100 END, 0, md5(id::text), repeat(md5(id::text), %[4]d) FROM generate_series(1, %[2]d) id;
		CREATE UNIQUE INDEX items_%[1]d_identity ON items_%[1]d (organization_id, id);
		CREATE INDEX ON items_%[1]d (title)`

	// A transaction changes one row in each of two tables: 90% update the counter of a row
	// that Zipf's law selects, 6% insert, and 4% delete the session's last insert of that
	// owner. The operands are the session, its transactions, the tenant's share, its rows,
	// the rows that are updated, and the size of body.
	backlogSQL = `DO $$ DECLARE is_tenant boolean; kind float8; row_id bigint; owner_id bigint; inserted bigint[] := '{0, 0}'; BEGIN
		PERFORM setseed(%[1]d / 100.0);
		FOR number IN 1..%[2]d LOOP
			is_tenant := random() < %[3]g; kind := random();
			row_id := floor(exp(random() * ln(%[5]d)))::bigint * 7919 %% %[4]d + 1 + CASE WHEN is_tenant THEN 0 ELSE %[4]d END;
			owner_id := CASE WHEN is_tenant THEN 1 ELSE 2 + row_id %% 100 END;
			IF kind < 0.06 THEN row_id := (%[1]d + 1) * 100000000 + number; inserted[1 + is_tenant::int] := row_id;
			ELSIF kind < 0.1 THEN row_id := inserted[1 + is_tenant::int]; END IF;
			IF row_id %% 2 = 0 THEN %[7]s %[8]s ELSE %[9]s %[10]s END IF;
			COMMIT;
		END LOOP; END $$`
	changeSQL = `IF kind < 0.06 THEN INSERT INTO items_%[1]d VALUES (row_id, owner_id, 0, md5(row_id::text), repeat(md5(row_id::text), %[2]d));
		ELSIF kind < 0.1 THEN DELETE FROM items_%[1]d WHERE id = row_id; ELSE UPDATE items_%[1]d SET counter = counter + 1 WHERE id = row_id; END IF;`
)

type captureCase struct {
	name                                           string
	tenantFraction                                 float64
	transactionCount, updatedRowCount, bodyRepeats int
}

var captureCases = []captureCase{
	{"narrow-15%", 0.15, 120_000, itemRowCount, 6}, {"narrow-hot", 1, 60_000, 1000, 6},
	{"toast-15%", 0.15, 120_000, itemRowCount, 128}, {"toast-hot", 1, 60_000, 1000, 128},
}

// catchUp is the result of reading and applying a backlog.
type catchUp struct {
	decodeSeconds, applySeconds, walsenderSeconds float64
	rowCount                                      int // After coalescing.
}

// captureMethod starts to capture before the backlog is written, and then applies it.
type captureMethod interface {
	startCapture(context.Context, *endpoint) error
	applyBacklog(context.Context, *endpoint, *transfer.Applier) (catchUp, error)
}

func compareCapture(ctx context.Context, options options, report *report) error {
	names, methods := []string{"keys", "images", "filtered"}, []captureMethod{keyCapture{}, imageCapture{}, imageCapture{hasRowFilter: true}}
	return useCells(ctx, options.directory, func(cells cells) error {
		for range options.repeatCount {
			for _, current := range captureCases {
				if !options.casePattern.MatchString(current.name) {
					continue
				}
				for index, method := range methods {
					figures, err := measureCapture(ctx, options, cells, current, method)
					if err != nil {
						return fmt.Errorf("%s, %s: %w", current.name, names[index], err)
					}
					report.addRun(current.name+"/"+names[index], figures)
				}
			}
		}
		return nil
	})
}

func seedItems(ctx context.Context, cells cells, rowCount, bodyRepeats int) error {
	err := cells.forEach(func(side *endpoint) error {
		lastID, lastTenant := 2*rowCount, 101
		if side == cells.target {
			lastID, lastTenant = rowCount, 1
		}
		lists := [][]string{{fmt.Sprintf("CREATE TABLE organizations (id bigint PRIMARY KEY); INSERT INTO organizations SELECT generate_series(1, %d)", lastTenant)}}
		for number := range itemTableCount {
			lists = append(lists, []string{fmt.Sprintf(itemTableSQL, number, lastID, rowCount, bodyRepeats), fmt.Sprint("VACUUM ANALYZE items_", number)})
		}
		if err := side.resetDatabase(ctx); err != nil {
			return err
		}
		return executeInParallel(ctx, side.GetAppDSN(database), lists)
	})
	if err != nil {
		return err
	}
	return cells.installFences(ctx, []byte(captureTenancyFile))
}

func measureCapture(ctx context.Context, options options, cells cells, current captureCase, method captureMethod) ([]figure, error) {
	rowCount, transactionCount := options.scaleCount(itemRowCount), options.scaleCount(current.transactionCount)
	if err := seedItems(ctx, cells, rowCount, current.bodyRepeats); err != nil {
		return nil, err
	}
	if err := method.startCapture(ctx, cells.source); err != nil {
		return nil, err
	}
	var sessions [][]string
	for session := range streamCount {
		operands := []any{session, transactionCount / streamCount, current.tenantFraction, rowCount, options.scaleCount(current.updatedRowCount), current.bodyRepeats}
		for number := range itemTableCount {
			operands = append(operands, fmt.Sprintf(changeSQL, number, current.bodyRepeats))
		}
		sessions = append(sessions, []string{"SET synchronous_commit = off", fmt.Sprintf(backlogSQL, operands...)})
	}
	writing, _, err := cells.measureUsage(ctx, func() error { return executeInParallel(ctx, cells.source.GetAppDSN(database), sessions) })
	if err != nil {
		return nil, err
	}
	var result catchUp
	source, target, err := cells.measureUsage(ctx, func() error {
		return cells.useApplier(ctx, func(applier *transfer.Applier) (err error) {
			result, err = method.applyBacklog(ctx, cells.source, applier)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	err = cells.useApplier(ctx, func(applier *transfer.Applier) error { return compareTables(ctx, applier, "") })
	thousandChanges := 2 * float64(transactionCount) * current.tenantFraction / 1000
	return []figure{
		{"rows", float64(result.rowCount) / 1000}, {"log_mb", toMegabytes(writing.walBytes)}, {"writer_cpu_s", writing.cpuSeconds},
		{"decode_ktx/s", float64(transactionCount) / 1000 / result.decodeSeconds}, {"sender_cpu_s", result.walsenderSeconds},
		{"src_cpu_s", source.cpuSeconds}, {"src_kblocks", source.blockCount / 1000},
		{"apply_k/s", thousandChanges / result.applySeconds}, {"total_k/s", thousandChanges / (result.decodeSeconds + result.applySeconds)},
		{"dst_cpu_s", target.cpuSeconds}, {"dst_wal_mb", toMegabytes(target.walBytes)},
	}, errors.Join(err, executeSQL(ctx, cells.source.conn, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"))
}

// usage is what a server's sessions have consumed, once they have exited.
type usage struct{ cpuSeconds, walBytes, blockCount float64 }

func (side *endpoint) getUsage(ctx context.Context) (result usage, err error) {
	const ticksPerSecond = 100
	if err := errors.Join(executeSQL(ctx, side.conn, "SELECT pg_stat_force_next_flush()"), side.waitForSessions(ctx)); err != nil {
		return result, err
	}
	stat, statError := readProcessStat(side.GetPrimary().GetProcess().GetPID())
	result.cpuSeconds = float64(stat.CUTime+stat.CSTime) / ticksPerSecond
	return result, errors.Join(statError, side.conn.QueryRow(ctx, `SELECT pg_current_wal_insert_lsn() - '0/0', blks_hit + blks_read
		FROM pg_stat_database WHERE datname = current_database()`).Scan(&result.walBytes, &result.blockCount))
}

func (cells cells) measureUsage(ctx context.Context, work func() error) (source, target usage, err error) {
	addUsage := func(sign float64) error {
		return cells.forEach(func(side *endpoint) error {
			total := map[*endpoint]*usage{cells.source: &source, cells.target: &target}[side]
			current, err := side.getUsage(ctx)
			*total = usage{total.cpuSeconds + sign*current.cpuSeconds, total.walBytes + sign*current.walBytes, total.blockCount + sign*current.blockCount}
			return err
		})
	}
	err = errors.Join(addUsage(-1), work(), addUsage(1))
	return source, target, err
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

func (side *endpoint) getWalsenderSeconds(ctx context.Context) (float64, error) {
	var pid int
	if err := side.conn.QueryRow(ctx, "SELECT active_pid FROM pg_replication_slots WHERE active").Scan(&pid); err != nil {
		return 0, err
	}
	stat, err := readProcessStat(pid)
	return stat.CPUTime(), err
}

// keyCapture is the product's method.
type keyCapture struct{}

func (keyCapture) startCapture(ctx context.Context, source *endpoint) error {
	_, err := changelog.EnsureSlot(ctx, source.conn)
	return errors.Join(err, fence.BeginExport(ctx, source.conn, lease))
}

func (keyCapture) applyBacklog(ctx context.Context, source *endpoint, applier *transfer.Applier) (result catchUp, err error) {
	start := time.Now()
	reader, err := changelog.OpenReader(ctx, source.getDSN())
	if err != nil {
		return result, err
	}
	defer reader.Close()
	backlog, err := reader.Attach(lease)
	if err != nil {
		return result, err
	}
	applier.Spool = backlog.Spool
	for isComplete := false; !isComplete; {
		batch, err := backlog.TakeBatch(ctx, applier.Source)
		if err != nil {
			return result, err
		}
		if result.decodeSeconds == 0 {
			result.decodeSeconds = getSecondsSince(start)
		}
		err = applyBatch(ctx, applier, batch, applyAllKeys)
		batch.Snapshot.Close()
		if err != nil {
			return result, err
		}
		isComplete, result.rowCount = batch.IsComplete(), result.rowCount+len(batch.Changes)
	}
	result.applySeconds = getSecondsSince(start) - result.decodeSeconds
	result.walsenderSeconds, err = source.getWalsenderSeconds(ctx)
	return result, err
}
