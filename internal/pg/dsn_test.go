package pg_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestReplaceLogin(t *testing.T) {
	t.Parallel()
	const database = `my 'd\b/?`
	for _, dsn := range []domain.DSN{
		"postgres://admin:se%40cret@one:1,two:2/old?sslmode=disable",
		"postgresql://one:1,two:2?user=admin&password=secret&dbname=old&sslmode=disable",
		`host=one,two port=1,2 user = admin password='a \' secret' sslmode=disable`,
	} {
		replaced := pg.ReplaceLogin(dsn, "worker", "NEW", database)
		require.NotRegexp(t, "cret|admin", string(replaced))
		config, err := pg.ParseConfig(replaced)
		require.NoError(t, err)
		hosts, _ := pg.SplitHosts(config)
		require.Equal(t, []string{"worker", "NEW", database, "one:1", "two:2"}, append([]string{config.User, config.Password, config.Database}, hosts...))
		require.Nil(t, config.TLSConfig)
	}
}

func TestCheckDSNRequiresEveryHost(t *testing.T) {
	t.Parallel()
	serviceFile := filepath.Join(t.TempDir(), "services")
	require.NoError(t, os.WriteFile(serviceFile, []byte("[cell]\nhost=one\n[empty]\ndbname=app\n"), 0o600))
	for _, dsn := range []string{
		"postgres://one", "postgres://admin:secret@one:1,two/app", "postgresql://[::1]:5,[::2]/app", "postgres://%2Fsockets/app", "postgres:///app?host=/sockets",
		"dbname=app host=one,two", "host = '/my sockets'", "service=cell servicefile=" + serviceFile,
	} {
		require.NoError(t, pg.CheckDSN(domain.DSN(dsn)), dsn)
	}
	for _, dsn := range []string{
		"", "dbname=app", "host=''", "host=one,", "postgres:///app", "postgres://admin:secret@:5432/app", "postgres://one,/app", "dbname=app password='a host=one'",
		"\ufeffhost=one", "\ufeffpostgres://one/app?sslmode=disable", `"postgres://one/app?sslmode=disable"`, "DSN=postgres://one/app", "service=empty servicefile=" + serviceFile,
	} {
		require.ErrorContains(t, pg.CheckDSN(domain.DSN(dsn)), "DSN has no host", dsn)
	}
}

func TestParseErrorNamesTheFileAndNoPassword(t *testing.T) {
	t.Parallel()
	absent := filepath.Join(t.TempDir(), "absent")
	for dsn, expected := range map[string]string{
		"postgres://admin:secret@one/app?sslmode=verify-full&sslrootcert=" + absent: absent,
		"host=one password=secret sslcert=" + absent + " sslkey=" + absent:          absent,
		"host=one password=secret service=cell servicefile=" + absent:               absent,
		"host=one password=secret sslmode=strict":                                   "sslmode is invalid",
		"postgres://admin:secret/1@one/app":                                         "not a valid",
		"host=one password=my secret port=1":                                        "not a valid",
	} {
		_, err := pg.ParseConfig(domain.DSN(dsn))
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "secret")
	}
}

func TestEmptyValueDoesNotTakeThePassword(t *testing.T) {
	t.Parallel()
	for _, keyword := range []string{"host", "user", "dbname"} {
		_, err := pg.ParseConfig(domain.DSN("host=one " + keyword + "= password=secret"))
		require.EqualError(t, err, "the DSN has no value for "+keyword)
	}
}
