package cells

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestPoolsAreClosedOnlyAfterTheirLastUser(t *testing.T) {
	t.Parallel()
	registry, dsn := NewRegistry(), pgtest.NewDatabase(t).AdminDSN
	defer registry.Close()
	registry.idleTimeout = 50 * time.Millisecond
	retainPools := func() *Pools {
		pools, err := registry.RetainPools(t.Context(), "cell-1", dsn)
		require.NoError(t, err)
		return pools
	}
	isOpen := func(pools *Pools) bool {
		return pools.Snapshots.Use(t.Context(), func(conn *pgx.Conn) error { return conn.Ping(t.Context()) }) == nil
	}
	pools := retainPools()
	require.Same(t, pools, retainPools())
	pools.Release()
	time.Sleep(4 * registry.idleTimeout)
	require.True(t, isOpen(pools))

	pools.Release()
	require.Eventually(t, func() bool { return !isOpen(pools) }, time.Minute, 10*time.Millisecond)
	reopened := retainPools()
	defer reopened.Release()
	require.True(t, isOpen(reopened))
}

func TestControlConnectionServesTheNextJobWithoutItsState(t *testing.T) {
	t.Parallel()
	registry, dsn := NewRegistry(), pgtest.NewDatabase(t).AdminDSN
	defer registry.Close()
	openEndpoint := func() *Endpoint {
		endpoint := &Endpoint{Name: "cell-1"}
		require.NoError(t, registry.openControl(t.Context(), endpoint, dsn))
		endpoint.Capacity.AvailableCount = 100 // Other tests share the server's connections.
		return endpoint
	}
	// reopenEndpoint runs sql in one job, and reports whether the next job has its session.
	reopenEndpoint := func(sql string, confirmationAge time.Duration) (isReused bool) {
		first := openEndpoint()
		pid := first.Control.PgConn().PID()
		_, err := first.Control.Exec(t.Context(), sql)
		require.NoError(t, err)
		first.KeepControl()
		first.idleControls.confirmedAt = time.Now().Add(-confirmationAge)
		first.Close()
		second := openEndpoint()
		defer second.Close()
		var hasState bool
		require.NoError(t, second.Control.QueryRow(t.Context(), `SELECT coalesce(current_setting('cellshift.delayed_standbys', true), '') <> ''
			OR EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'advisory')`).Scan(&hasState))
		require.False(t, hasState)
		return second.Control.PgConn().PID() == pid
	}
	const stateSQL = "SET cellshift.delayed_standbys = '{1}'; SELECT pg_advisory_lock(pg_backend_pid())"
	// A connection can expire on a loaded machine.
	require.Eventually(t, func() bool { return reopenEndpoint(stateSQL, 0) }, time.Minute, time.Millisecond)
	require.False(t, reopenEndpoint("BEGIN", 0))
	require.False(t, reopenEndpoint(stateSQL, 2*controlReuseTime))
}
