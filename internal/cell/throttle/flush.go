package throttle

import (
	"context"
	"log/slog"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/cellshift/cellshift/internal/pg"
)

// PostgreSQL extends an index by writing a page of zeros, and never starts that page's writeback. The kernel
// would write hundreds of megabytes of them at once, behind which every commit waits. See journal/writeback.md.
const (
	// FlushFunction writes the dirty pages of the server's file system. `cellshift cell prepare` creates it in the schema cellshift_admin.
	FlushFunction = "flush_file_system"
	// flushInterval limits one flush to a few megabytes at the default budget.
	flushInterval = 100 * time.Millisecond
	// flushRetryInterval is the delay after a failed flush.
	flushRetryInterval = 30 * time.Second
)

// canFlushSQL is true if the session may call FlushFunction.
const canFlushSQL = `EXISTS (SELECT FROM pg_proc WHERE proname = '` + FlushFunction + `' AND pronamespace = to_regnamespace('cellshift_admin') AND has_function_privilege(oid, 'EXECUTE'))`

// runFlushLoop calls FlushFunction while the cell has it, until ctx ends.
func (cell *CellLimiter) runFlushLoop(ctx context.Context) {
	for delay := flushInterval; pg.Sleep(ctx, delay) == nil; {
		delay = flushInterval
		if !cell.needsFlush.Load() {
			continue
		}
		// A cancellation would close the connection, and would not end the system call.
		flushContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), queryTimeout)
		err := cell.pool.Use(flushContext, func(conn *pgx.Conn) error {
			_, err := conn.Exec(flushContext, "SELECT cellshift_admin."+FlushFunction+"()")
			return err
		})
		cancel()
		if err != nil && ctx.Err() == nil {
			slog.Warn("the cell's dirty pages were not flushed, so its clients can stall", "cell", cell.name, "error", err)
			delay = flushRetryInterval
		}
	}
}
