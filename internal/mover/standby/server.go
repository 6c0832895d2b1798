// Package standby moves the reads of a tenant's chunks from the source's primary to one of its standbys.
//
// A standby is trusted only as far as it shows a marker row that this mover has committed on the primary. That proves
// that it has replayed the primary's history up to the marker, without a comparison of timelines or WAL positions.
package standby

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/checkpoint"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
)

const (
	// maxLag is how long a standby may take to show a marker. It also bounds how long a read can delay the standby's replay.
	maxLag                           = time.Second
	minPollInterval, maxPollInterval = 2 * time.Millisecond, 50 * time.Millisecond
	checkConnectionCount             = 2
	// The time for which a host is skipped doubles with each failure, until it has served reads for maxSuspension.
	minSuspension, maxSuspension = 2 * time.Second, time.Minute
)

var (
	errLagging = fmt.Errorf("it has not replayed a commit of the primary within %s", maxLag)
	errDelayed = errors.New("it has a recovery_min_apply_delay")
	// A query on such a standby delays its replay, for which commits with synchronous_commit = remote_apply wait.
	errNoFeedback = errors.New("it has hot_standby_feedback = off, and the primary has synchronous_standby_names")
)

// Servers are the hosts of a cell's DSN, in its order. All jobs of a mover share them.
type Servers []*server

type server struct {
	address string
	// checks is separate so that a read in progress can be supervised while reads has no free connection.
	reads, checks *pg.Pool
	// mayBeSynchronous is true if commits on the primary can wait for this host.
	mayBeSynchronous bool

	mutex          sync.Mutex
	suspension     time.Duration
	suspendedUntil time.Time
}

// OpenServers does not connect. A DSN with one host has no standby.
func OpenServers(dsn domain.DSN, poolSize int32, hasSynchronousStandbys bool) (servers Servers, err error) {
	config, err := pg.ParseConfig(dsn)
	if err != nil {
		return nil, err
	}
	addresses, hosts := pg.SplitHosts(config)
	if len(hosts) == 1 {
		return nil, nil
	}
	for index, host := range hosts {
		reads, readsErr := pg.NewStandbyPool(dsn, host, poolSize, transfer.SetUpReadSession)
		checks, checksErr := pg.NewStandbyPool(dsn, host, checkConnectionCount, nil)
		if err := errors.Join(readsErr, checksErr); err != nil {
			return nil, err
		}
		servers = append(servers, &server{address: addresses[index], reads: reads, checks: checks, mayBeSynchronous: hasSynchronousStandbys})
	}
	return servers, nil
}

// Close closes the connections.
func (servers Servers) Close() {
	for _, server := range servers {
		server.reads.Close()
		server.checks.Close()
	}
}

func (server *server) isSuspended() bool {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return time.Now().Before(server.suspendedUntil)
}

// suspend makes all jobs skip the host for some time. Concurrent failures count as one.
func (server *server) suspend(cause error) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	now := time.Now()
	if now.Before(server.suspendedUntil) {
		return
	}
	if now.Sub(server.suspendedUntil) > maxSuspension {
		server.suspension = 0
	}
	server.suspension = min(max(2*server.suspension, minSuspension), maxSuspension)
	server.suspendedUntil = now.Add(server.suspension)
	if !errors.Is(cause, pg.ErrNotStandby) {
		suspensionsCounter.Inc()
		slog.Warn("chunks are not read from a standby", "standby", server.address, "duration", server.suspension, "cause", cause)
	}
}

// getReplayedPredicate is true on a standby that has replayed marker.
func getReplayedPredicate(marker checkpoint.Marker) string {
	return fmt.Sprintf("pg_is_in_recovery() AND EXISTS (SELECT FROM cellshift.log_marker WHERE reader_id = %s AND marker_number >= %d)", pg.QuoteLiteral(marker.ReaderID), marker.Number)
}

// waitForMarker fails unless the host is a suitable standby and shows marker within maxLag.
func (server *server) waitForMarker(ctx context.Context, marker checkpoint.Marker) error {
	ctx, cancel := context.WithTimeoutCause(ctx, maxLag, errLagging)
	defer cancel()
	for pollIndex := 0; ; pollIndex++ {
		var isStandby, isDelayed, hasFeedback, isReplayed bool
		err := server.checks.Use(ctx, func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, `SELECT pg_is_in_recovery(), current_setting('recovery_min_apply_delay') <> '0', current_setting('hot_standby_feedback')::boolean, `+
				getReplayedPredicate(marker), pgx.QueryExecModeExec).Scan(&isStandby, &isDelayed, &hasFeedback, &isReplayed)
		})
		switch {
		case err != nil:
			return errors.Join(context.Cause(ctx), err)
		case !isStandby:
			return pg.ErrNotStandby
		case isDelayed:
			return errDelayed
		case server.mayBeSynchronous && !hasFeedback:
			return errNoFeedback
		case isReplayed:
			return nil
		}
		if err := pg.Sleep(ctx, backoff.GetDelay(minPollInterval, maxPollInterval, pollIndex)); err != nil {
			return err
		}
	}
}
