package move_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/test/testcluster"
)

// A host cannot disappear on loopback, so this checks the server's socket options.
func TestCellsProbeTheHostsOfRoutersAndMovers(t *testing.T) {
	t.Parallel()
	cluster := startLoadedCluster(t, testcluster.WithSingleNodes())
	mover, err := pg.Connect(t.Context(), cluster.GetAdminDSN(1))
	require.NoError(t, err)
	defer pg.Close(mover)
	routed := pgtest.Connect(t, cluster.GetTenantDSN(1, tenant))
	_, err = routed.Exec(t.Context(), "DISCARD ALL")
	require.NoError(t, err)
	for name, session := range map[string]pg.Querier{"mover": mover, "router": routed} {
		var detectionSeconds int
		require.NoError(t, session.QueryRow(t.Context(), `SELECT current_setting('tcp_keepalives_idle')::int
			+ current_setting('tcp_keepalives_interval')::int * current_setting('tcp_keepalives_count')::int`).Scan(&detectionSeconds))
		require.Equal(t, 14, detectionSeconds, name)
	}
}
