// Package vacuum runs a long VACUUM on a cell with clients. The statement paces itself, and yields to a migration.
package vacuum

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/cellshift/cellshift/internal/cell/throttle"
	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

const lockCheckInterval = 250 * time.Millisecond

// settingsSQL makes the vacuum dirty at most $1 bytes of pages per second, in steps of 2 ms. The server ends it when the connection closes.
const settingsSQL = `SELECT set_config('client_connection_check_interval', '100ms', false), set_config('backend_flush_after', '256kB', false),
	set_config('vacuum_cost_delay', '2ms', false), set_config('vacuum_cost_page_dirty', '20', false),
	set_config('vacuum_cost_limit', least(10000, ceil(20 * 0.002 * $1::float8 / current_setting('block_size')::int))::text, false)`

// Runner vacuums the tables of one cell, each on a connection of its own.
type Runner struct {
	DSN      domain.DSN
	Throttle *throttle.Throttle
	// WALFraction is the share of the cell's WAL rate that the vacuum may fill with page images.
	WALFraction float64
	// HasLockWaiter reports whether the application may be queuing behind a migration.
	HasLockWaiter func(context.Context) bool
}

// RunStatement executes setUpSQL and then vacuumSQL. It cancels the latter if a session waits for a table lock.
func (runner Runner) RunStatement(ctx context.Context, setUpSQL, vacuumSQL string) error {
	conn, err := pg.Connect(ctx, runner.DSN)
	if err != nil {
		return err
	}
	defer pg.Close(conn)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		// A waiter counts at its second check, because the truncation itself makes others wait briefly.
		for hadWaiter := false; pg.Sleep(ctx, lockCheckInterval) == nil; {
			runner.Throttle.ReportActivity()
			hasWaiter := runner.HasLockWaiter(ctx)
			if hasWaiter && hadWaiter {
				cancel()
			}
			hadWaiter = hasWaiter
		}
	})
	settings, err := throttle.ReadWALSettings(ctx, conn)
	if err != nil {
		return err
	}
	bytesPerSecond := runner.WALFraction * throttle.GetMaxWALRate(settings)
	if !runner.Throttle.IsLimited() {
		bytesPerSecond = math.MaxInt32
	}
	if _, err := conn.Exec(ctx, settingsSQL, bytesPerSecond); err != nil {
		return err
	}
	if _, err := conn.Exec(ctx, setUpSQL); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, vacuumSQL)
	return err
}
