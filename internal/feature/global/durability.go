package global

import (
	"context"
	"fmt"
	"time"

	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/util/backoff"
)

// A snapshot of the home shows commits that a crash or a failover can still lose: those with synchronous_commit = off or local,
// and those whose wait for a standby was cancelled. A replica cannot undo a deletion's actions, so it commits after the home has flushed them.

// minFlushTimeout bounds the wait for the home while the replica's transaction locks rows. It doubles with each failure, until it exceeds a slow flush.
const minFlushTimeout = time.Second

// commitHomeDurably ends the home's transaction, and returns when every commit in its snapshot is durable.
func (worker *replicator) commitHomeDurably(ctx context.Context) error {
	timeout := backoff.GetDelay(minFlushTimeout, maxLockTimeout, worker.failureCount)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := worker.home.Exec(ctx, pg.FlushLogSQL+"; COMMIT"); err != nil {
		worker.isHomeFlushOverdue = true
		return fmt.Errorf("the home has not confirmed within %v that its changes are on its disk and its synchronous standbys: %w", timeout, err)
	}
	return nil
}

// waitForOverdueFlush waits without a timeout, and without a lock on the replica, so an outage of the home's standby delays no tenant there.
func (worker *replicator) waitForOverdueFlush(ctx context.Context) error {
	if !worker.isHomeFlushOverdue {
		return nil
	}
	if _, err := worker.home.Exec(ctx, pg.FlushLogSQL); err != nil {
		return fmt.Errorf("wait until the home's changes are on its disk and its synchronous standbys: %w", err)
	}
	worker.isHomeFlushOverdue = false
	return nil
}
