package pg_test

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestSnapshotOutlastsTheIdleTimeoutOfItsSession(t *testing.T) {
	t.Parallel()
	dsn := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t).AdminDSN
	pool, err := pg.NewPool(dsn, pgtest.QueryValue[pg.Identity](t, dsn, "SELECT "+pg.IdentitySQL), 2, nil, func(config *pgx.ConnConfig) {
		config.RuntimeParams["idle_in_transaction_session_timeout"] = "3s"
	})
	require.NoError(t, err)
	defer pool.Close()
	pool.SetSnapshotPingInterval(100 * time.Millisecond)
	snapshot, err := pool.ExportSnapshot(t.Context())
	require.NoError(t, err)
	defer snapshot.Close()
	time.Sleep(4 * time.Second)
	require.NoError(t, pool.UseSnapshot(t.Context(), snapshot.ID, func(*pgx.Conn) error { return nil }))
}
