package pg_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
)

const readSettingsSQL = `SELECT pg_catalog.concat_ws(' ', 1 / 7::float8, pg_catalog.current_setting('TimeZone'),
	pg_catalog.current_setting('synchronous_commit'), pg_catalog.current_setting('role'), pg_catalog.current_setting('transaction_read_only'))`

func requirePinnedSettings(t *testing.T, conn *pgx.Conn) {
	t.Helper()
	var settings string
	require.NoError(t, conn.QueryRow(t.Context(), readSettingsSQL).Scan(&settings))
	require.Equal(t, "0.14285714285714285 UTC on none off", settings)
}

func TestSessionsUndoTheSettingsOfALoginTrigger(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	if pgtest.QueryValue[int](t, database.AdminDSN, "SELECT current_setting('server_version_num')::int") < 170000 {
		t.Skip("login triggers need PostgreSQL 17")
	}
	pgtest.Exec(t, database.AdminDSN, `CREATE FUNCTION public.assign_settings() RETURNS event_trigger LANGUAGE plpgsql
			AS $$ BEGIN SET extra_float_digits = 0; SET TimeZone = 'Asia/Tokyo'; SET synchronous_commit = off; SET ROLE app; END $$;
		CREATE EVENT TRIGGER assign_settings ON login EXECUTE FUNCTION public.assign_settings()`)
	requirePinnedSettings(t, connectAdmin(t, database.AdminDSN))

	pool, err := pg.NewPool(database.AdminDSN, "", 1, nil)
	require.NoError(t, err)
	defer pool.Close()
	require.NoError(t, pool.Use(t.Context(), func(conn *pgx.Conn) error {
		requirePinnedSettings(t, conn)
		return nil
	}))

	withDefaults, err := pool.ConnectWithDefaults(t.Context())
	require.NoError(t, err)
	defer pg.Close(withDefaults)
	require.Equal(t, "Asia/Tokyo", withDefaults.PgConn().ParameterStatus("TimeZone"))
}

func TestSessionsIgnoreAReadOnlyDefault(t *testing.T) {
	t.Parallel()
	database := pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t)
	pgtest.Exec(t, database.AdminDSN, "ALTER DATABASE "+database.Name+" SET default_transaction_read_only = on")
	conn := connectAdmin(t, database.AdminDSN)
	requirePinnedSettings(t, conn)

	_, err := conn.Exec(t.Context(), "SET extra_float_digits = 0; SET ROLE app")
	require.NoError(t, err)
	require.NoError(t, pg.ResetSession(t.Context(), conn))
	requirePinnedSettings(t, conn)
}

func TestStartupParametersHaveOneSpellingOfEachPinnedSetting(t *testing.T) {
	t.Parallel()
	const dsn = "postgres://user@127.0.0.1:1/app?sslmode=disable"
	expected, err := pg.ParseConfig(dsn)
	require.NoError(t, err)
	actual, err := pg.ParseConfig(dsn + "&timezone=Asia/Tokyo&datestyle=German&Lock_Timeout=1")
	require.NoError(t, err)
	require.Equal(t, slices.Sorted(maps.Keys(expected.RuntimeParams)), slices.Sorted(maps.Keys(actual.RuntimeParams)))
	require.Equal(t, "UTC", actual.RuntimeParams["TimeZone"])
}

func TestSessionWithoutAPinnedSettingIsRefused(t *testing.T) {
	t.Parallel()
	config, err := pg.ParseConfig(pgtest.NewServer(t, pgtest.Options{}).NewDatabase(t).AdminDSN)
	require.NoError(t, err)
	delete(config.RuntimeParams, "extra_float_digits") // As a proxy can do.
	_, err = pg.ConnectConfig(t.Context(), config)
	require.ErrorContains(t, err, `extra_float_digits = "1", expected "3"`)
}
