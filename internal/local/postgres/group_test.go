package postgres_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg/pginstall"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestAppRoleIsOrdinaryAndNeedsItsPassword(t *testing.T) {
	t.Parallel()
	database := pgtest.NewDatabase(t)
	pgtest.Exec(t, database.AppDSN, "CREATE TABLE items (id int); INSERT INTO items VALUES (1)")
	require.Equal(t, "off", pgtest.QueryValue[string](t, database.AppDSN, "SHOW is_superuser"))
	require.Equal(t, "logical", pgtest.QueryValue[string](t, database.AppDSN, "SHOW wal_level"))
	_, err := pgx.Connect(t.Context(), strings.Replace(string(database.AppDSN), "app:", "app:wrong", 1))
	require.ErrorContains(t, err, "28P01")
}

func TestCommitsSurviveCrashesAndPromotions(t *testing.T) {
	t.Parallel()
	for _, installation := range pginstall.ListInstallations() {
		t.Run(strconv.Itoa(installation.MajorVersion), func(t *testing.T) {
			t.Parallel()
			ctx := t.Context()
			server := pgtest.NewServer(t, pgtest.Options{Standbys: 1, Synchronous: true, BinDirectory: installation.BinDirectory})
			dsn := server.NewDatabase(t).AppDSN
			pgtest.Exec(t, dsn, "CREATE TABLE items (id int); INSERT INTO items VALUES (1)")

			require.NoError(t, server.GetPrimary().GetProcess().Kill(ctx))
			require.NoError(t, server.Start(ctx))
			require.NoError(t, server.GetPrimary().Suspend())
			for _, expectedIndex := range []int{1, 0} {
				primary, err := server.Promote(ctx)
				require.NoError(t, err)
				require.Same(t, server.Servers[expectedIndex], primary)
				require.Same(t, primary, server.GetPrimary())
				require.NoError(t, server.Start(ctx))
				require.True(t, server.Servers[1-expectedIndex].IsStandby(), "the deposed primary must return as a standby")
				pgtest.Exec(t, dsn, "INSERT INTO items VALUES (1)")
			}
			require.NoError(t, server.Stop(ctx))
			require.NoError(t, server.Start(ctx))
			require.Equal(t, 3, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM items"))
		})
	}
}

func TestStartReportsTheServerLog(t *testing.T) {
	t.Parallel()
	server := pgtest.NewServer(t, pgtest.Options{})
	require.NoError(t, server.Crash(t.Context()))
	server.Servers[0].Settings["no_such_parameter"] = "1"
	require.ErrorContains(t, server.Start(t.Context()), "no_such_parameter")
}

func TestFindInstallationNamesAnInvalidDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	_, err := pginstall.FindInstallation(directory)
	require.ErrorContains(t, err, directory)
}
