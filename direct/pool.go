package direct

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/pg"
)

// cellPool counts the restarts of its cell's primary. A cell cannot tell a restored snapshot of its
// volume from a crash, and then accepts the tenants that have left since. So a restart outdates the cached routes.
type cellPool struct {
	*pgxpool.Pool
	// startTime is in microseconds, and zero before the first connection.
	startTime, restartCount atomic.Int64
	// isReadCommittedDefault is true if the last new connection had that default_transaction_isolation.
	isReadCommittedDefault atomic.Bool
	// hasRestrictedRole is true if any connection has started in a restricted role. Its login then has no other default role.
	hasRestrictedRole atomic.Bool
	probeMutex        sync.Mutex
}

func newCellPool(settings string, identity fence.CellIdentity) (*cellPool, error) {
	config, err := pgxpool.ParseConfig(settings)
	if err != nil {
		return nil, err
	}
	// Unlike AfterConnect, a failed validation continues with the cell's next host.
	requirePrimary := config.ConnConfig.ValidateConnect
	config.ConnConfig.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := requirePrimary(ctx, conn); err != nil {
			return err
		}
		return checkIdentity(ctx, conn, identity)
	}
	config.BeforeConnect = preventCommitCancellation
	pool := &cellPool{}
	config.AfterConnect = pool.recordStartTime
	pool.Pool, err = pgxpool.NewWithConfig(context.Background(), config)
	return pool, err
}

func checkIdentity(ctx context.Context, conn *pgconn.PgConn, identity fence.CellIdentity) error {
	return pg.CheckCellIdentity(identity.Name, identity.ID, func(sql string) (string, error) {
		results, err := conn.Exec(ctx, sql).ReadAll()
		if err != nil {
			return "", err
		}
		return string(results[0].Rows[0][0]), nil
	})
}

// usesTransactionSnapshot reports whether level, which is empty for the default, is REPEATABLE READ or SERIALIZABLE.
func (pool *cellPool) usesTransactionSnapshot(level pgx.TxIsoLevel) bool {
	return level == pgx.RepeatableRead || level == pgx.Serializable || level == "" && !pool.isReadCommittedDefault.Load()
}

func (pool *cellPool) recordStartTime(ctx context.Context, conn *pgx.Conn) error {
	var startTime int64
	var defaultLevel pgx.TxIsoLevel
	var role string
	if err := conn.QueryRow(ctx, "SELECT (extract(epoch FROM pg_catalog.pg_postmaster_start_time()) * 1000000)::bigint, "+
		"pg_catalog.current_setting('default_transaction_isolation'), pg_catalog.current_setting('role')",
		pgx.QueryExecModeExec).Scan(&startTime, &defaultLevel, &role); err != nil {
		return err
	}
	pool.isReadCommittedDefault.Store(defaultLevel == pgx.ReadCommitted)
	if strings.HasPrefix(role, fence.RestrictedRolePrefix) {
		pool.hasRestrictedRole.Store(true)
	}
	// The count rises first, so that no concurrent connection finds the new time beside the old count.
	if previous := pool.startTime.Load(); previous != 0 && previous != startTime {
		pool.restartCount.Add(1)
		pool.Reset() // A replaced primary need not have closed its connections.
	}
	pool.startTime.Store(startTime)
	return nil
}

// probePrimary counts a failover that the pool's connections have not noticed. It opens at most one connection at a time.
func (pool *cellPool) probePrimary(ctx context.Context) {
	if !pool.probeMutex.TryLock() {
		return
	}
	defer pool.probeMutex.Unlock()
	if conn, err := pgx.ConnectConfig(ctx, pool.Config().ConnConfig); err == nil {
		_ = pool.recordStartTime(ctx, conn) // The caller repeats the probe.
		pg.Close(conn)
	}
}
