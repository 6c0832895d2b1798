package throttle

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

const (
	// YieldDuration is the time after a call of YieldToCutover for which bulk work waits. It covers the backlog that follows a flip.
	YieldDuration = time.Second
	// yieldPollInterval bounds the delay with which the bulk work of another mover yields.
	yieldPollInterval = 100 * time.Millisecond
)

const (
	epochMillisecondsSQL = "(1000 * date_part('epoch', clock_timestamp()))::int8"
	publishYieldSQL      = "SELECT set_config('synchronous_commit', 'off', true), setval('cellshift.yield_deadline', " + epochMillisecondsSQL + " + $1)"
	readYieldSQL         = "SELECT last_value - " + epochMillisecondsSQL + " FROM cellshift.yield_deadline"
)

// yieldState is the time until which the bulk work on one cell waits. The movers exchange it through the cell, and no caller waits for that.
type yieldState struct {
	// pool is nil if the deadline is not shared with other movers.
	pool *pg.Pool

	mutex              sync.Mutex
	deadline, pollTime time.Time
	isPolling          bool
}

// ShareYields makes the limiter exchange the cutovers' deadlines with other movers, through pool. Call it before any other method.
func (cell *CellLimiter) ShareYields(pool *pg.Pool) { cell.yield.pool = pool }

// YieldToCutover suspends the bulk work of all jobs on the throttle's cells for YieldDuration, also that of unthrottled ones.
// No stream starts, and a copy stops at its next buffer. A statement in progress continues.
func (throttle *Throttle) YieldToCutover() {
	for _, cell := range throttle.cellLimiters {
		cell.yield.extendDeadline(YieldDuration)
		if cell.yield.pool != nil {
			go cell.yield.useConn(func(ctx context.Context, conn *pgx.Conn) error {
				_, err := conn.Exec(ctx, publishYieldSQL, YieldDuration.Milliseconds())
				return err
			})
		}
	}
}

// waitForCutovers returns when no cell of the throttle yields.
func (throttle *Throttle) waitForCutovers(ctx context.Context) error {
	for {
		var delay time.Duration
		for _, cell := range throttle.cellLimiters {
			delay = max(delay, cell.yield.getRemainingTime())
		}
		if delay <= 0 {
			return nil
		}
		if err := pg.Sleep(ctx, min(delay, yieldPollInterval)); err != nil {
			return err
		}
	}
}

func (yield *yieldState) extendDeadline(duration time.Duration) {
	yield.mutex.Lock()
	defer yield.mutex.Unlock()
	if deadline := time.Now().Add(duration); deadline.After(yield.deadline) {
		yield.deadline = deadline
	}
}

// getRemainingTime also starts a poll if one is due.
func (yield *yieldState) getRemainingTime() time.Duration {
	yield.mutex.Lock()
	defer yield.mutex.Unlock()
	if yield.pool != nil && !yield.isPolling && time.Since(yield.pollTime) >= yieldPollInterval {
		yield.isPolling = true
		go yield.pollDeadline()
	}
	return time.Until(yield.deadline)
}

func (yield *yieldState) pollDeadline() {
	yield.useConn(func(ctx context.Context, conn *pgx.Conn) error {
		var milliseconds int64
		err := conn.QueryRow(ctx, readYieldSQL).Scan(&milliseconds)
		// A later deadline was set before the server's clock went back, or on a former primary.
		if err == nil && milliseconds > 0 && milliseconds <= YieldDuration.Milliseconds() {
			yield.extendDeadline(time.Duration(milliseconds) * time.Millisecond)
		}
		return err
	})
	yield.mutex.Lock()
	defer yield.mutex.Unlock()
	yield.isPolling, yield.pollTime = false, time.Now()
}

// useConn only logs an error, since the jobs detect a failed cell themselves.
func (yield *yieldState) useConn(work func(context.Context, *pgx.Conn) error) {
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	if err := yield.pool.Use(ctx, func(conn *pgx.Conn) error { return work(ctx, conn) }); err != nil {
		slog.Debug("cellshift.yield_deadline was not accessible", "error", err)
	}
}
