package mover

import (
	"context"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/snapshot"
)

// lockCheckInterval bounds how long the throttle delays a migration.
const lockCheckInterval = 250 * time.Millisecond

// copyChunk copies one chunk at the throttle's rate. The chunk holds table locks on both
// cells, and the application queues behind a migration that waits for them. So once a
// session waits for a table lock, the chunk finishes at full speed, and its stream waits
// for the deferred bytes after the commit. See journal/long-run.md.
func (session *session) copyChunk(ctx context.Context, chunk *snapshot.Chunk) error {
	paceContext, stopPacing := context.WithCancel(ctx)
	defer stopPacing()
	go func() {
		for cell.Sleep(paceContext, lockCheckInterval) == nil {
			if session.source.hasTableLockWaiter(ctx) || session.target.hasTableLockWaiter(ctx) {
				stopPacing()
			}
		}
	}()
	// A table without a unique key is one chunk of any size, which must not escape the limit.
	deferredBytes, maxDeferredBytes := 0, 2*int(session.mover.config.ChunkBytes)
	err := session.tracker.Copy(ctx, chunk, func(byteCount int) error {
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

// hasTableLockWaiter returns false after an error; watchCatalog detects a failed cell.
func (endpoint *endpoint) hasTableLockWaiter(ctx context.Context) (hasWaiter bool) {
	err := endpoint.catalogChecks.Use(ctx, func(conn *pgx.Conn) error {
		return conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'relation' AND datname = current_database())`).Scan(&hasWaiter)
	})
	return err == nil && hasWaiter
}
