package throttle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
)

func TestWALRateFollowsTheRecycledSegments(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{Settings: map[string]string{"wal_keep_size": "0", "min_wal_size": "512MB", "max_wal_size": "1GB"}}).NewDatabase(t)
	admin := pgtest.Connect(t, database.AdminDSN)
	settings, err := ReadWALSettings(t.Context(), admin)
	require.NoError(t, err)
	settings.IsDurable, settings.ZeroesSegments, settings.MinWalBytes, settings.MaxWalBytes = true, true, 0, 16<<30
	rate, err := measureMaxWALRate(t.Context(), admin, settings)
	require.NoError(t, err)
	require.InDelta(t, minWALRate, rate, 1)

	pgtest.Exec(t, database.AdminDSN, `DO $$ BEGIN WHILE (SELECT sum(size) FROM pg_ls_waldir()) < 128 << 20 LOOP PERFORM pg_logical_emit_message(false, 'test', ''), pg_switch_wal(); END LOOP; END $$`)
	pgtest.Exec(t, database.AdminDSN, "CHECKPOINT")
	rate, err = measureMaxWALRate(t.Context(), admin, settings)
	require.NoError(t, err)
	require.Greater(t, rate, float64(minWALRate))

	rate, err = measureMaxWALRate(t.Context(), pgtest.Connect(t, database.AppDSN), settings)
	require.NoError(t, err)
	require.InDelta(t, minWALRate, rate, 1, "a role that may not list the segments")
}
