package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/local/workload"
	"github.com/cellshift/cellshift/internal/pg"
)

const (
	snapshotRowCount = 900_000
	// copiedRowBytes is the approximate size of a workload row in binary COPY.
	copiedRowBytes  = 385
	writesPerSecond = 6000
)

var (
	errSimulatedCrash = errors.New("simulated crash")
	deadTuplePattern  = regexp.MustCompile(`(\d+) are dead but not yet removable`)
)

type snapshotCase struct {
	name           string
	bytesPerSecond int64
	// crashes ends the mover's goroutines and sessions in the middle of the copy.
	crashes bool
}

// copyRun is one copy of the tenant under load.
type copyRun struct {
	cells
	snapshotCase
	expectedBytes int64
	throttle      *throttle.Throttle
	// sentBytes includes the chunks that a crash rolls back.
	sentBytes, committedBytes, bytesAtCrash atomic.Int64
	copiedAt, convergedAt                   time.Time
	isConverged                             atomic.Bool
}

// copyMethod copies the tenant and applies its changes until they converge. It is called again after a crash.
type copyMethod func(context.Context, *copyRun, *transfer.Applier) error

func compareSnapshots(ctx context.Context, options options, report *report) error {
	rowCount := int64(options.scaleCount(snapshotRowCount))
	dataset := workload.NewDataset(workload.Options{
		TableCount: 12, MovingRowCount: rowCount, NativeReplication: true, Neighbours: []workload.Neighbours{{TenantCount: 100, RowCount: rowCount / 3}, {}},
	})
	return useCells(ctx, options.directory, func(cells cells) (err error) {
		traffic, err := startTraffic(ctx, options, cells, dataset)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, traffic.Stop()) }()
		for range options.repeatCount {
			for _, current := range []snapshotCase{{name: "fast"}, {name: "slow", bytesPerSecond: 30e6}, {name: "crash", crashes: true}} {
				if !options.casePattern.MatchString(current.name) {
					continue
				}
				for index, method := range []copyMethod{copyWithChunkSnapshots, (&exportedCopy{spools: true}).copyTenant, (&exportedCopy{}).copyTenant} {
					name := current.name + "/" + []string{"chunk", "one-spool", "one-wal"}[index]
					run := &copyRun{cells: cells, snapshotCase: current, expectedBytes: rowCount * copiedRowBytes}
					figures, err := run.measureCopy(ctx, dataset, method)
					if err != nil {
						return fmt.Errorf("%s: %w", name, err)
					}
					report.addRun(name, figures)
				}
			}
		}
		return nil
	})
}

func startTraffic(ctx context.Context, options options, cells cells, dataset *workload.Dataset) (*workload.Traffic, error) {
	if err := cells.forEach(func(side *endpoint) error { return side.resetDatabase(ctx) }); err != nil {
		return nil, err
	}
	dsns := []domain.DSN{cells.source.GetAppDSN(database), cells.target.GetAppDSN(database)}
	if err := dataset.Seed(ctx, dsns); err != nil {
		return nil, err
	}
	err := errors.Join(cells.installFences(ctx, dataset.GetTenancyFile()), fence.BeginExport(ctx, cells.source.conn, lease),
		fence.EnableMoverSession(ctx, cells.target.conn), executeSQL(ctx, cells.target.conn, "CREATE TABLE cellshift.copied_range (range_index int, byte_count bigint)"))
	if err != nil {
		return nil, err
	}
	traffic, err := workload.NewTraffic(dataset, options.directory)
	if err != nil {
		return nil, err
	}
	clients := workload.Clients{Access: workload.AccessUnguarded, DSNs: dsns, WritesPerSecond: writesPerSecond * min(1, options.scale), WriterCount: 48}
	clients.Tenants = dataset.MovingTenants
	_, tenantError := traffic.Start(ctx, clients)
	clients.Tenants = dataset.Neighbours[0]
	_, err = traffic.Start(ctx, clients)
	if err != nil || tenantError != nil {
		return nil, errors.Join(tenantError, err, traffic.Stop())
	}
	return traffic, nil
}

func (run *copyRun) measureCopy(ctx context.Context, dataset *workload.Dataset, method copyMethod) ([]figure, error) {
	err := run.forEach(func(side *endpoint) error {
		if side == run.target {
			// The fence allows TRUNCATE only of tables without an importing tenant's rows.
			tables := dataset.GetTableNames()
			return executeSQL(ctx, side.conn, "DELETE FROM "+strings.Join(tables, "; DELETE FROM "),
				"TRUNCATE cellshift.chunk, cellshift.copied_range, "+strings.Join(tables, ", "), "CHECKPOINT")
		}
		return errors.Join(side.waitForSessions(ctx), executeSQL(ctx, side.conn,
			"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots", "TRUNCATE cellshift.spooled_change", "VACUUM"))
	})
	if err != nil {
		return nil, err
	}
	run.throttle = throttle.New(&cellshiftv1.Limits{MaxStreams: streamCount, MaxBytesPerSecond: run.bytesPerSecond})
	var peak peaks
	var deadTupleCount float64
	observing, stopObserving := context.WithCancel(ctx)
	var observers errgroup.Group
	observers.Go(func() error { return run.samplePeaks(observing, &peak) })
	observers.Go(func() error { return run.countUnremovableTuples(observing, &deadTupleCount) })
	start := time.Now()
	for err = errSimulatedCrash; errors.Is(err, errSimulatedCrash); {
		err = run.useApplier(ctx, func(applier *transfer.Applier) error { return method(ctx, run, applier) })
	}
	stopObserving()
	return []figure{
		{"copy_s", run.copiedAt.Sub(start).Seconds()}, {"converge_s", run.convergedAt.Sub(start).Seconds()},
		{"snapshot_s", peak.snapshotSeconds}, {"dead_tuples", deadTupleCount},
		{"unacked_wal_mb", toMegabytes(peak.walBytes)}, {"spool_mb", toMegabytes(peak.spoolBytes)},
		{"crash_at_mb", toMegabytes(run.bytesAtCrash.Load())}, {"lost_mb", toMegabytes(max(0, run.sentBytes.Load()-run.committedBytes.Load()))},
	}, errors.Join(err, observers.Wait())
}

// paceBytes limits the rate of the copy, and fails once at its middle if the case crashes.
func (run *copyRun) paceBytes(ctx context.Context, byteCount int) error {
	if sent := run.sentBytes.Add(int64(byteCount)); run.crashes && sent > run.expectedBytes/2 && run.bytesAtCrash.CompareAndSwap(0, sent) {
		return errSimulatedCrash
	}
	return run.throttle.Pace(ctx, byteCount)
}

type peaks struct{ snapshotSeconds, walBytes, spoolBytes float64 }

// samplePeaks observes the source until ctx ends, or the final comparison starts.
func (run *copyRun) samplePeaks(ctx context.Context, peak *peaks) error {
	conn, err := pg.Connect(ctx, run.source.getDSN())
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	for pg.Sleep(ctx, 50*time.Millisecond) == nil && !run.isConverged.Load() {
		var current peaks
		err := conn.QueryRow(context.WithoutCancel(ctx), `SELECT
			(SELECT coalesce(max(extract(epoch FROM clock_timestamp() - xact_start)), 0) FROM pg_stat_activity
				WHERE application_name = 'cellshift' AND backend_type = 'client backend' AND backend_xmin IS NOT NULL),
			(SELECT coalesce(max(pg_current_wal_lsn() - confirmed_flush_lsn), 0) FROM pg_replication_slots),
			pg_total_relation_size('cellshift.spooled_change')`).Scan(&current.snapshotSeconds, &current.walBytes, &current.spoolBytes)
		if err != nil {
			return err
		}
		*peak = peaks{max(peak.snapshotSeconds, current.snapshotSeconds), max(peak.walBytes, current.walBytes), max(peak.spoolBytes, current.spoolBytes)}
	}
	return nil
}

// countUnremovableTuples vacuums the source's largest table when 80% of the tenant is sent.
func (run *copyRun) countUnremovableTuples(ctx context.Context, count *float64) error {
	for run.sentBytes.Load() < run.expectedBytes*8/10 {
		if err := pg.Sleep(ctx, 10*time.Millisecond); err != nil {
			return fmt.Errorf("the copy ended before the vacuum: %w", err)
		}
	}
	config, err := pgx.ParseConfig(string(run.source.getDSN()))
	if err != nil {
		return err
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		if match := deadTuplePattern.FindStringSubmatch(notice.Message); match != nil {
			*count, _ = strconv.ParseFloat(match[1], 64) // The pattern matches only digits.
		}
	}
	ctx = context.WithoutCancel(ctx)
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	return executeSQL(ctx, conn, "VACUUM (VERBOSE, INDEX_CLEANUP off, PROCESS_TOAST off) notes")
}
