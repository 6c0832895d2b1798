package pg_test

import (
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
