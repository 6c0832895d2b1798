package direct

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// cellPool counts the restarts of its cell's primary. A cell cannot tell a restored snapshot of its
// volume from a crash, and then accepts the tenants that have left since. So a restart outdates the cached routes.
type cellPool struct {
	*pgxpool.Pool
	// startTime is in microseconds, and zero before the first connection.
	startTime, restartCount atomic.Int64
}

func newCellPool(settings string) (*cellPool, error) {
	config, err := pgxpool.ParseConfig(settings)
	if err != nil {
		return nil, err
	}
	pool := &cellPool{}
	config.AfterConnect = pool.recordStartTime
	pool.Pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return pool, err
}

func (pool *cellPool) recordStartTime(ctx context.Context, conn *pgx.Conn) error {
	var startTime time.Time
	if err := conn.QueryRow(ctx, "SELECT pg_catalog.pg_postmaster_start_time()", pgx.QueryExecModeExec).Scan(&startTime); err != nil {
		return err
	}
	// The count rises first, so that no concurrent connection finds the new time beside the old count.
	if previous := pool.startTime.Load(); previous != 0 && previous != startTime.UnixMicro() {
		pool.restartCount.Add(1)
	}
	pool.startTime.Store(startTime.UnixMicro())
	return nil
}
