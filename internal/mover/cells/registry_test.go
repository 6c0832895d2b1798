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
