package cell_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell"
	"github.com/cellshift/cellshift/internal/pgtest"
)

func TestParseConfigTriesTheLastPrimaryFirst(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{Standbys: 1})
	dsn := server.GetAdminDSN("postgres")
	for range 2 {
		primary, err := server.Promote(t.Context())
		require.NoError(t, err)
		require.NoError(t, server.Reattach(t.Context()))
		conn, err := cell.Connect(t.Context(), dsn)
		require.NoError(t, err)
		cell.Close(conn)

		config, err := cell.ParseConfig(dsn)
		require.NoError(t, err)
		require.EqualValues(t, primary.Port, config.Port)
		require.Len(t, config.Fallbacks, 1)
	}
}
