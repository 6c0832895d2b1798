package mover

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/mover/chunk"
	"github.com/cellshift/cellshift/internal/pg"
)

// lockCheckInterval bounds how long the throttle delays a migration.
const lockCheckInterval = 250 * time.Millisecond

// copyBatch copies one batch at the throttle's rate. The batch holds table locks on both
// cells, and the application queues behind a migration that waits for them. So once a
// session waits for a table lock, the batch finishes at full speed, and its stream waits
// for the deferred bytes after the commit. See journal/long-run.md.
func (session *session) copyBatch(ctx context.Context, batch chunk.Batch) error {
	paceContext, stopPacing := context.WithCancel(ctx)
	defer stopPacing()
	go func() {
		for pg.Sleep(paceContext, lockCheckInterval) == nil {
			if session.source.hasTableLockWaiter(ctx) || session.target.hasTableLockWaiter(ctx) {
				stopPacing()
			}
		}
	}()
	// A table without a unique key is one chunk of any size, which must not escape the limit.
	deferredBytes, maxDeferredBytes := 0, 2*int(session.mover.config.ChunkBytes)
	err := session.tracker.Copy(ctx, batch, func(byteCount int) error {
		copiedBytesCounter.Add(float64(byteCount))
		if deferredBytes >= maxDeferredBytes {
			return session.throttle.Pace(ctx, byteCount)
		}
		if err := session.throttle.Pace(paceContext, byteCount); err != nil {
			deferredBytes += byteCount
		}
		return context.Cause(ctx)
	})
	if stopPacing(); err != nil {
		return err
	}
	return session.throttle.Pace(ctx, deferredBytes)
}

// lockCheck is the latest result of hasTableLockWaiter, which all streams on a cell share.
type lockCheck struct {
	// checkedAt is in Unix nanoseconds.
	checkedAt atomic.Int64
	hasWaiter atomic.Bool
}

// hasTableLockWaiter returns false after an error; watchCatalog detects a failed cell.
func (endpoint *endpoint) hasTableLockWaiter(ctx context.Context) (hasWaiter bool) {
	latest := &endpoint.lockCheck
	if time.Since(time.Unix(0, latest.checkedAt.Load())).Abs() >= lockCheckInterval/2 {
		latest.checkedAt.Store(time.Now().UnixNano())
		err := endpoint.catalogChecks.Use(ctx, func(conn *pgx.Conn) error {
			return conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'relation' AND datname = current_database())`).Scan(&hasWaiter)
		})
		latest.hasWaiter.Store(err == nil && hasWaiter)
	}
	return latest.hasWaiter.Load()
}
