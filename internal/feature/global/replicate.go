package global

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
)

const (
	minPollInterval     = 20 * time.Millisecond
	replicasPerInterval = 10
	// idlePollCount is the number of polls without a change after which a synchronization checks the catalogs and counts a cycle.
	idlePollCount = 5
	// takeoverTimeout is how long another mover may hold a replica without completing a cycle.
	takeoverTimeout    = 2 * time.Second
	maxTakeoverTimeout = time.Hour
	minRetryDelay      = 100 * time.Millisecond
	maxRetryDelay      = time.Second
	maxConflictDelay   = time.Minute
	// minLockTimeout is below the default deadlock_timeout, so that the replicator is rolled back instead of the application.
	// The timeout doubles with each failure, until it exceeds the transactions that hold a row.
	minLockTimeout = 700 * time.Millisecond
	maxLockTimeout = 30 * time.Second
	reportTimeout  = time.Second

	replicatorLockSQL = `hashtextextended('cellshift global replicator', 4)`
	// sessionSQL keeps the planner from scanning a table for a page of keys.
	sessionSQL = `SET cellshift.mover = on; SET cellshift.global_replicator = on; SET session_replication_role = replica;
		SET enable_hashjoin = off; SET enable_mergejoin = off; SET client_connection_check_interval = '1s';`
)

// Cell is a cell's name and the DSN of its role.
type Cell struct {
	Name domain.CellName
	DSN  domain.DSN
}

// Link is the replication to one replica.
type Link struct {
	Home, Replica Cell
	PollInterval  time.Duration
}

// GetPollInterval returns the interval that keeps the home's load the same for any replicaCount above 10.
// It changes in steps, because a link restarts when it does.
func GetPollInterval(replicaCount int) time.Duration {
	return minPollInterval * time.Duration(1+replicaCount/replicasPerInterval)
}

// replicator is one session on each cell of a link. The replica's holds the replicator's lock.
type replicator struct {
	Link
	home, replica *pgx.Conn
	// checksum is that of the replica's position after the latest synchronization.
	checksum int64
	// prunedCount is the home's oldest checkpoint when the replica last pruned its log.
	prunedCount int64
	// contexts is reset when a catalog has changed.
	contexts map[uint32]pg.ExpressionContext
	// mergedKeys has, by table, the keys of the replica's own rows that it has inserted on the home. It outlives the sessions.
	mergedKeys map[string]map[rowKey]bool
	// synchronizationStart is when the latest synchronization began.
	synchronizationStart time.Time
	// failureCount is the number of consecutive sessions without a synchronization.
	failureCount int
	// takeoverCount is the number of holders that this mover has terminated since it first read observedCycle.
	takeoverCount int
	observedCycle int64
	// isHomeFlushOverdue is true from a failure of commitHomeDurably until the home has flushed its log.
	isHomeFlushOverdue bool
	// hasOrigin is true if this session has reserved a replication origin.
	hasOrigin     bool
	originRetryAt time.Time
	// pendingReport waits for the replica's standbys, or is nil. It is valid only for the current sessions.
	pendingReport *pendingReport
	// definedSettings has the names of the custom settings that deletions have assigned in the replica's session.
	definedSettings map[string]bool
}

// Replicate keeps a replica current until ctx ends. It records each failure in the replica, and retries.
// Concurrent calls for one replica are safe: one works while the others wait.
func Replicate(ctx context.Context, link Link) {
	worker := &replicator{Link: link, mergedKeys: map[string]map[rowKey]bool{}}
	for ctx.Err() == nil {
		err := worker.runSessions(ctx)
		if ctx.Err() != nil {
			return
		} else if errors.Is(err, errDefinedSetting) {
			continue
		}
		if worker.failureCount == 0 {
			slog.Warn("replication of global tables failed", "cell", link.Replica.Name, "error", err)
		}
		delay := backoff.GetDelay(minRetryDelay, maxRetryDelay, worker.failureCount)
		if errors.Is(err, ErrConflict) {
			delay = max(delay, min(4*time.Since(worker.synchronizationStart), maxConflictDelay)) // Each attempt reads whole tables.
		}
		worker.failureCount++
		_ = pg.Sleep(ctx, delay) // The loop's condition handles cancellation.
	}
}

func (worker *replicator) runSessions(ctx context.Context) (err error) {
	worker.contexts, worker.hasOrigin, worker.originRetryAt = nil, false, time.Time{}
	worker.pendingReport, worker.definedSettings = nil, map[string]bool{}
	worker.replica, err = openSession(ctx, worker.Replica, getLockTimeoutSQL(worker.failureCount))
	if err != nil {
		return err
	}
	defer pg.Close(worker.replica)
	return pg.RunOnPrimary(ctx, worker.Replica.DSN, worker.replica, func(ctx context.Context, _ pg.Identity) error {
		if err := worker.lockReplica(ctx); err != nil {
			return err
		}
		err := worker.followHome(ctx)
		if !errors.Is(err, errDefinedSetting) {
			worker.reportError(ctx, err)
		}
		return err
	})
}

func getLockTimeoutSQL(failureCount int) string {
	return fmt.Sprintf("SET lock_timeout = %d;", backoff.GetDelay(minLockTimeout, maxLockTimeout, failureCount).Milliseconds())
}

func openSession(ctx context.Context, cell Cell, settingsSQL string) (*pgx.Conn, error) {
	conn, err := pg.Connect(ctx, cell.DSN)
	if err == nil {
		if _, err = conn.Exec(ctx, sessionSQL+settingsSQL); err != nil {
			pg.Close(conn)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cell %s: %w", cell.Name, err)
	}
	return conn, nil
}

// lockReplica waits for the replicator's lock. It terminates a holder that completes no cycle, since that mover may hang.
// Each termination doubles the timeout, so that two movers do not interrupt a long synchronization forever.
func (worker *replicator) lockReplica(ctx context.Context) error {
	progressTime := time.Now()
	for {
		var isLocked bool
		var cycle int64
		err := worker.replica.QueryRow(ctx, `SELECT pg_try_advisory_lock(`+replicatorLockSQL+`), cellshift.get_global_cycle()`).Scan(&isLocked, &cycle)
		if err != nil || isLocked {
			return err
		}
		if cycle != worker.observedCycle {
			worker.observedCycle, worker.takeoverCount, progressTime = cycle, 0, time.Now()
		} else if time.Since(progressTime) > backoff.GetDelay(takeoverTimeout, maxTakeoverTimeout, worker.takeoverCount) {
			worker.takeoverCount, progressTime = worker.takeoverCount+1, time.Now()
			_, err = worker.replica.Exec(ctx, `SELECT pg_terminate_backend(pid) FROM cellshift.advisory_lock WHERE key = `+replicatorLockSQL)
		}
		if err := errors.Join(err, pg.Sleep(ctx, minRetryDelay)); err != nil {
			return err
		}
	}
}

// followHome returns only with an error.
func (worker *replicator) followHome(ctx context.Context) (err error) {
	// The timeout releases the snapshot and the table locks of a mover that hangs.
	worker.home, err = openSession(ctx, worker.Home, getLockTimeoutSQL(0)+"SET idle_in_transaction_session_timeout = '5min'")
	if err != nil {
		return err
	}
	defer pg.Close(worker.home)
	return pg.RunOnPrimary(ctx, worker.Home.DSN, worker.home, func(ctx context.Context, _ pg.Identity) error {
		// The home must wait for this replica's report from its first row on. commitHomeDurably flushes the record.
		if err := fence.AddKnownCells(ctx, worker.home, []domain.CellName{worker.Replica.Name}); err != nil {
			return err
		}
		if err := worker.waitForOverdueFlush(ctx); err != nil {
			return err
		}
		for {
			worker.synchronizationStart = time.Now()
			if err := worker.synchronize(ctx); err != nil {
				return err
			}
			if worker.failureCount > 0 {
				if _, err := worker.replica.Exec(ctx, getLockTimeoutSQL(0)); err != nil {
					return err
				}
				worker.failureCount = 0
			}
			if err := worker.waitForChange(ctx); err != nil {
				return err
			}
		}
	})
}

func (worker *replicator) waitForChange(ctx context.Context) error {
	for range idlePollCount {
		if err := pg.Sleep(ctx, worker.PollInterval); err != nil {
			return err
		}
		if current, err := readPosition(ctx, worker.home); err != nil || current.Checksum != worker.checksum {
			return err
		}
	}
	return nil
}

// reportError stores cause for `cell list`. If that fails, the replica's lag shows the failure.
func (worker *replicator) reportError(ctx context.Context, cause error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	_, _ = worker.replica.Exec(ctx, pg.FormatSQL(`ROLLBACK; UPDATE cellshift.global_state SET error = @error@ WHERE error <> @error@`, pg.Operands{"error": pg.QuoteLiteral(cause.Error())}))
}
