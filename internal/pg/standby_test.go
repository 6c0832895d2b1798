package pg_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestStandbyThatLacksRemovedWALIsAlwaysDetached(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1, Settings: map[string]string{"wal_keep_size": "0", "wal_retrieve_retry_interval": "1ms"}})
	dsn, standby := server.GetAdminDSN("postgres"), server.ListStandbys()[0]
	address, err := pg.FindDetachedStandby(t.Context(), dsn)
	require.NoError(t, err)
	require.Empty(t, address)

	require.NoError(t, standby.Stop(t.Context()))
	pgtest.Exec(t, dsn, strings.Repeat(`SELECT pg_logical_emit_message(false, 'padding', ''), pg_switch_wal(); CHECKPOINT;`, 3))
	require.NoError(t, standby.Start(t.Context()))
	for start := time.Now(); time.Since(start) < 3*time.Second; {
		address, err := pg.FindDetachedStandby(t.Context(), dsn)
		require.NoError(t, err)
		require.Equal(t, standby.GetAddress(), address)
	}
}
