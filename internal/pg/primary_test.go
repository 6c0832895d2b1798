package pg_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestParseConfigTriesTheLastPrimaryFirst(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1})
	dsn := server.GetAdminDSN("postgres")
	for range 2 {
		primary, err := server.Promote(t.Context())
		require.NoError(t, err)
		require.NoError(t, server.Reattach(t.Context()))
		conn, err := pg.Connect(t.Context(), dsn)
		require.NoError(t, err)
		pg.Close(conn)

		config, err := pg.ParseConfig(dsn)
		require.NoError(t, err)
		require.EqualValues(t, primary.Port, config.Port)
		require.Len(t, config.Fallbacks, 1)
	}
}
