package pg_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestServerStartIDChangesAfterABackendCrash(t *testing.T) {
	t.Parallel()
	ctx, dsn := t.Context(), pgtest.NewServer(t, pgtest.Options{}).GetAdminDSN("postgres")
	readID := func(t require.TestingT, querier pg.Querier) pg.ServerStartID {
		id, err := pg.ReadServerStartID(ctx, querier)
		require.NoError(t, err)
		return id
	}
	conn := pgtest.Connect(t, dsn)
	initialID := readID(t, conn)
	require.Equal(t, initialID, readID(t, pgtest.Connect(t, dsn)))

	require.NoError(t, syscall.Kill(int(conn.PgConn().PID()), syscall.SIGKILL))
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		conn, err := pg.Connect(ctx, dsn)
		require.NoError(collect, err)
		defer pg.Close(conn)
		require.NotEqual(collect, initialID, readID(collect, conn))
	}, 2*time.Minute, 50*time.Millisecond)
}
