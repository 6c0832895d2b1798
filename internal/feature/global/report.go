package global

import (
	"context"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
)

// standbyCheckInterval is the minimum time between two checks of a replica's standbys, each of which connects to every host.
const standbyCheckInterval = time.Second

// pendingReport is a snapshot of the home that the replica's primary has applied.
type pendingReport struct {
	snapshot string
	logID    logID
	// isReceived gets one value, which is true if every standby has received the commit that applied snapshot.
	isReceived chan bool
}

// needsReportSQL is true on the home if its record of the replica called $1 lacks a deletion.
const needsReportSQL = `coalesce((SELECT EXISTS (SELECT FROM cellshift.global_deleted_key
		WHERE transaction_id >= pg_snapshot_xmin(reported.home_snapshot) AND NOT pg_visible_in_snapshot(transaction_id, reported.home_snapshot))
	FROM cellshift.global_replica reported WHERE cell_name = $1 AND reported.home_snapshot IS NOT NULL), true)`

// sendReport tells the home which deletions the replica and every standby in its DSN have, so that no failover undoes a reported deletion.
func (batch *batch) sendReport(ctx context.Context) error {
	if !batch.needsReport {
		return nil
	}
	config, err := pg.ParseConfig(batch.Replica.DSN)
	if err != nil {
		return err
	}
	if _, hosts := pg.SplitHosts(config); len(hosts) == 1 {
		return batch.writeReport(ctx, batch.to.Snapshot)
	}
	report := batch.pendingReport
	if report == nil {
		return batch.startStandbyCheck(ctx)
	}
	select {
	case isReceived := <-report.isReceived:
		batch.pendingReport = nil
		if isReceived && report.logID == batch.logID {
			return batch.writeReport(ctx, report.snapshot)
		}
	default:
	}
	return nil
}

// startStandbyCheck sets pendingReport. The check runs in the background, so that a slow standby does not delay replication.
func (batch *batch) startStandbyCheck(ctx context.Context) error {
	var walPosition string
	if err := batch.replica.QueryRow(ctx, "SELECT pg_current_wal_insert_lsn()::text").Scan(&walPosition); err != nil {
		return fmt.Errorf("read the WAL position of cell %s: %w", batch.Replica.Name, err)
	}
	report := &pendingReport{snapshot: batch.to.Snapshot, logID: batch.logID, isReceived: make(chan bool, 1)}
	batch.pendingReport = report
	dsn := batch.Replica.DSN
	go func() {
		_ = pg.Sleep(ctx, standbyCheckInterval) // After a cancellation the check fails.
		address, err := pg.FindHostWithoutPosition(ctx, dsn, walPosition, nil, true)
		report.isReceived <- err == nil && address == ""
	}()
	return nil
}

// writeReport commits asynchronously, because a lost report is repeated.
func (batch *batch) writeReport(ctx context.Context, snapshot string) error {
	_, err := batch.home.Exec(ctx, `INSERT INTO cellshift.global_replica (cell_name, home_snapshot) VALUES ($1, $2::text::pg_snapshot)
		ON CONFLICT (cell_name) DO UPDATE SET home_snapshot = excluded.home_snapshot RETURNING set_config('synchronous_commit', 'off', true)`, batch.Replica.Name, snapshot)
	if err != nil {
		return fmt.Errorf("report the position of cell %s to the home: %w", batch.Replica.Name, err)
	}
	return nil
}
