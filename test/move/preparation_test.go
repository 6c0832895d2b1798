package move_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestTargetIsPreparedWithinItsCapacityAndRestored(t *testing.T) {
	t.Parallel()
	cluster := startEventCluster(t, "CREATE TABLE event (id int PRIMARY KEY, org int NOT NULL, body text)")
	dsn := cluster.GetAdminDSN(2)
	const settingsSQL = `SELECT string_agg(current_setting(name), ' ' ORDER BY name) FROM pg_settings WHERE name IN ('max_wal_size', 'min_wal_size', 'wal_init_zero')`
	waitForSettings := func(expected string) {
		cluster.WaitUntil(func(context.Context) error {
			if actual := pgtest.QueryValue[string](t, dsn, settingsSQL); actual != expected {
				return fmt.Errorf("the settings are %q, expected %q", actual, expected)
			}
			return nil
		})
	}
	for _, statement := range []string{"ALTER SYSTEM SET max_wal_size = '700MB'", "SELECT pg_reload_conf()", "CREATE ROLE limited LOGIN PASSWORD 'limited' IN ROLE pg_read_all_data, pg_write_all_data"} {
		pgtest.Exec(t, dsn, statement)
	}
	waitForSettings("700MB 80MB on")

	require.Contains(t, cluster.Run("cell", "prepare", "cell-2", "--tenant", tenant, "--dsn", string(cluster.GetAdminDSN(1))).Stderr, `the DSN names cell "cell-1", expected "cell-2"`)
	require.Contains(t, cluster.MustRun("cell", "prepare", "cell-2", "--tenant", tenant, "--dsn", string(dsn), "--dry-run"), `"max_wal_size" = '16384MB';`)

	cluster.MustRun("cell", "add", "cell-2", "--dsn", string(dsn), "--capacity", "2GB")
	require.Regexp(t, `"max_wal_size" = '13\d\dMB'`, cluster.MustRun("cell", "prepare", "cell-2", "--tenant", tenant, "--dsn", string(dsn)))
	cluster.MustRun("cell", "add", "cell-2", "--dsn", string(dsn), "--capacity", "1TB")
	cluster.MustRun("cell", "prepare", "cell-2", "--tenant", tenant, "--dsn", string(dsn))
	waitForSettings("16GB 16GB off")
	const callersSQL = `SELECT coalesce(string_agg(grantee::regrole::text, ' '), '') FROM pg_proc, aclexplode(proacl) WHERE proname = 'flush_file_system' AND grantee <> proowner`
	cluster.MustRun("cell", "add", "cell-2", "--dsn", string(dsn), "--capacity", "1TB")
	require.Equal(t, "cellshift_cell_app", pgtest.QueryValue[string](t, dsn, callersSQL))
	require.Contains(t, cluster.MustRun("cell", "prepare", "cell-2", "--dsn", string(dsn)), "No setting needs a change")

	cluster.MustRun("cell", "prepare", "cell-2", "--restore", "--dsn", string(dsn))
	waitForSettings("700MB 80MB on")
	require.Empty(t, pgtest.QueryValue[string](t, dsn, callersSQL))
	require.Equal(t, "max_wal_size", pgtest.QueryValue[string](t, dsn, `SELECT string_agg(name, ' ') FROM pg_file_settings WHERE sourcefile LIKE '%auto.conf' AND name ~ 'wal_size|wal_init|checkpoint'`))
	require.Contains(t, cluster.MustRun("cell", "prepare", "cell-2", "--restore", "--dsn", string(dsn)), "No setting needs a change")

	refused := cluster.Run("cell", "prepare", "cell-2", "--tenant", tenant, "--dsn", string(pg.ReplaceLogin(dsn, "limited", "limited", "app")))
	require.Contains(t, refused.Stderr, "the role may not change the server's settings")
	require.Contains(t, refused.Stderr, "sysctl vm.dirty_background_bytes")
	require.Contains(t, refused.Stdout, `ALTER SYSTEM SET "wal_init_zero" = 'false';`)
}
