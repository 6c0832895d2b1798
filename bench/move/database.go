package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"github.com/cellshift/cellshift/bench/internal/nativepeer"
	"github.com/cellshift/cellshift/bench/internal/plaincopy"
	"github.com/cellshift/cellshift/internal/local"
	"github.com/cellshift/cellshift/internal/local/history"
	"github.com/cellshift/cellshift/internal/pg"
)

// connectCell opens an administrator's session, which the fence treats like any application's.
func (run *run) connectCell(ctx context.Context, index history.CellIndex) (*pgx.Conn, error) {
	return pgx.Connect(ctx, string(run.getAdminDSN(index)))
}

// executeSQL runs each statement in its own transaction, in a new session.
func (run *run) executeSQL(ctx context.Context, index history.CellIndex, statements ...string) error {
	conn, err := run.connectCell(ctx, index)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	for _, statement := range statements {
		if _, err := conn.Exec(ctx, statement); err != nil {
			return fmt.Errorf("run %.40q on cell %d: %w", statement, index, err)
		}
	}
	return nil
}

func (run *run) queryValue(ctx context.Context, index history.CellIndex, destination any, sql string) error {
	conn, err := run.connectCell(ctx, index)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	return conn.QueryRow(ctx, sql).Scan(destination)
}

// getServerCredential returns the operating system user that runs PostgreSQL.
func getServerCredential(cluster *local.Cluster) (*syscall.Credential, error) {
	info, err := os.Stat(cluster.Cells[0].GetPrimary().GetDataDirectory())
	if err != nil {
		return nil, err
	}
	status := info.Sys().(*syscall.Stat_t)
	return &syscall.Credential{Uid: status.Uid, Gid: status.Gid, NoSetGroups: true}, nil
}

// measureDecodingCores returns the cores that the source's logical walsenders use during Window.
func (run *run) measureDecodingCores(ctx context.Context) (float64, error) {
	var pids []int
	err := run.queryValue(ctx, sourceCell, &pids, "SELECT array_agg(active_pid) FROM pg_replication_slots WHERE active AND slot_type = 'logical'")
	if len(pids) == 0 {
		return 0, errors.Join(err, errors.New("the source has no active logical slot"))
	}
	getCPUSeconds := func() (seconds float64) {
		for _, pid := range pids {
			walsender, findError := procfs.NewProc(pid)
			stat, statError := walsender.Stat()
			seconds, err = seconds+stat.CPUTime(), errors.Join(err, findError, statError)
		}
		return seconds
	}
	before := getCPUSeconds()
	sleep(ctx, run.config.Window)
	return (getCPUSeconds() - before) / run.config.Window.Seconds(), err
}

// probe observes replication from outside, in the same way for every method.
type probe struct{ nativepeer.Marker }

func (run *run) openProbe(ctx context.Context, tenant history.TenantID) (_ *probe, err error) {
	probe := &probe{nativepeer.Marker{Tenant: tenant}}
	probe.Source, err = run.connectCell(ctx, sourceCell)
	if err != nil {
		return nil, err
	}
	probe.Target, err = run.connectCell(ctx, targetCell)
	if err != nil {
		pg.Close(probe.Source)
		return nil, err
	}
	return probe, nil
}

func (probe *probe) close() {
	pg.Close(probe.Source)
	pg.Close(probe.Target)
}

// sampleLag returns, for every 10 ms until stop is closed, the age of the oldest
// committed marker that the target lacks. Samples begin when the target has the root row.
func (probe *probe) sampleLag(ctx context.Context, stop <-chan struct{}) ([]time.Duration, error) {
	type write struct{ marker, commitTime time.Time }
	var pending []write
	var lags []time.Duration
	for ticks := time.Tick(10 * time.Millisecond); ; {
		select {
		case <-stop:
			return lags, nil
		case <-ticks:
		}
		applied, err := probe.ReadValue(ctx)
		if err != nil {
			return nil, err
		}
		for len(pending) > 0 && !pending[0].marker.After(applied) {
			pending = pending[1:]
		}
		if len(pending) > 0 && !applied.IsZero() {
			lags = append(lags, time.Since(pending[0].commitTime))
		} else if !applied.IsZero() {
			lags = append(lags, 0)
		}
		marker, err := probe.WriteValue(ctx)
		if err != nil {
			return nil, err
		}
		pending = append(pending, write{marker, time.Now()})
	}
}

// getFingerprint sums the checksums of the tenant's rows under one snapshot. It needs the native schema.
func (probe *probe) getFingerprint(ctx context.Context, conn *pgx.Conn, tableNames []string) (fingerprint string, err error) {
	var sums []string
	for _, name := range tableNames {
		sums = append(sums, fmt.Sprintf("SELECT sum(checksum + 1) FROM %s WHERE %s", name, plaincopy.GetRowFilter(name, probe.Tenant)))
	}
	err = conn.QueryRow(ctx, "SELECT sum(sum)::text FROM ("+strings.Join(sums, " UNION ALL ")+") sums").Scan(&fingerprint)
	return fingerprint, err
}
