package replicate

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// A hold starts when the source's refreshes have outdated minOutdatedCount observations, and at most maxRefreshLockCount times in a run.
	minOutdatedCount, maxRefreshLockCount = 2, 3
	// refreshLockTimeout limits the time of a hold in which the target refreshes no view.
	refreshLockTimeout      = 30 * time.Second
	refreshLockPollInterval = 20 * time.Millisecond
	// The lock timeout is below the default deadlock_timeout, so that a deadlock ends the hold's request and not a refresh.
	beginRefreshLockSQL = "SET LOCAL lock_timeout = '500ms'; SET LOCAL idle_in_transaction_session_timeout = '2s'"
	// lockAllRefreshesSQL waits for the refreshes of all views, and delays each later one before it locks its view.
	lockAllRefreshesSQL = "; LOCK TABLE cellshift.view_refresh IN SHARE MODE"
	// isBlockingReadersSQL is true if a request that queues readers behind it waits for one of this session's views,
	// or if a delayed refresh is in a transaction that already excludes a relation's readers.
	isBlockingReadersSQL = `WITH locks AS MATERIALIZED (TABLE pg_locks) SELECT EXISTS (SELECT FROM locks AS waiter JOIN locks AS held USING (database, relation)
		WHERE held.pid = pg_backend_pid() AND held.mode = 'RowShareLock' AND NOT waiter.granted AND waiter.mode = 'AccessExclusiveLock')
		OR EXISTS (SELECT FROM locks AS waiter JOIN locks AS held USING (pid, database) JOIN pg_class ON pg_class.oid = held.relation AND relpersistence <> 't'
			WHERE waiter.relation = 'cellshift.view_refresh'::regclass AND NOT waiter.granted AND held.mode = 'AccessExclusiveLock')`
)

var errBlockingReaders = errors.New("a migration, or a refresh that is not concurrent, waits for a view")

// refreshLock delays the source's refreshes of materialized views, so that the target's can catch up with them. It delays no reader.
type refreshLock struct {
	// requests has capacity 1, and takes the names of the views.
	requests           chan []string
	isTargetRefreshing atomic.Bool
	// outdatedCount belongs to the round loop.
	outdatedCount int
}

// recordOutdatedViews requests a hold of viewNames if the source keeps refreshing them.
func (hold *refreshLock) recordOutdatedViews(viewNames []string) {
	hold.outdatedCount++
	if hold.outdatedCount >= minOutdatedCount {
		select {
		case hold.requests <- viewNames:
		default:
		}
	}
}

// serveRefreshLocks returns when ctx ends, or after the last hold. Safety does not depend on a hold, so its error ends no run.
func (maintainer *targetMaintainer) serveRefreshLocks(ctx context.Context) {
	for range maxRefreshLockCount {
		select {
		case <-ctx.Done():
			return
		case viewNames := <-maintainer.refreshLock.requests:
			maintainer.Logger.Info("holding the source's refreshes", "views", viewNames)
			err := maintainer.source.Snapshots.Use(ctx, func(conn *pgx.Conn) error {
				if err := maintainer.refreshLock.lockViews(ctx, conn, beginRefreshLockSQL, viewNames); !errors.Is(err, errBlockingReaders) {
					return err
				}
				return maintainer.refreshLock.lockViews(ctx, conn, beginRefreshLockSQL+lockAllRefreshesSQL, viewNames)
			})
			if ctx.Err() == nil {
				maintainer.Logger.Warn("the hold of the source's refreshes has ended before a cutover", "error", err)
			}
		}
		select {
		case <-maintainer.refreshLock.requests: // It preceded the hold's locks.
		default:
		}
	}
}

// lockViews returns only with an error.
func (hold *refreshLock) lockViews(ctx context.Context, conn *pgx.Conn, beginSQL string, viewNames []string) error {
	for deadline := time.Now().Add(refreshLockTimeout); ; {
		err := pgx.BeginFunc(ctx, conn, func(transaction pgx.Tx) error {
			_, err := transaction.Exec(ctx, beginSQL)
			for index := 0; index < len(viewNames) && err == nil; index++ {
				// LOCK does not accept a materialized view. Parsing this query takes a ROW SHARE lock until the end of the transaction.
				_, err = conn.PgConn().Prepare(ctx, "", "SELECT FROM "+viewNames[index]+" FOR SHARE", nil)
			}
			if err != nil {
				return err
			}
			return hold.waitForHoldEnd(ctx, conn)
		})
		if !pg.HasCode(err, pgerrcode.LockNotAvailable) || time.Now().After(deadline) {
			return err
		}
	}
}

func (hold *refreshLock) waitForHoldEnd(ctx context.Context, conn *pgx.Conn) error {
	for deadline := time.Now().Add(refreshLockTimeout); time.Now().Before(deadline); {
		var isBlockingReaders bool
		if err := errors.Join(pg.Sleep(ctx, refreshLockPollInterval), conn.QueryRow(ctx, isBlockingReadersSQL).Scan(&isBlockingReaders)); err != nil {
			return err
		}
		if isBlockingReaders {
			return errBlockingReaders
		}
		if hold.isTargetRefreshing.Load() {
			deadline = time.Now().Add(refreshLockTimeout)
		}
	}
	return fmt.Errorf("timeout after %s", refreshLockTimeout)
}
