package pg_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/domain"
	"github.com/cellshift/cellshift/internal/pg"
)

func TestExpectedCellIsNotSentToTheServer(t *testing.T) {
	for _, dsn := range []domain.DSN{"postgres://app@127.0.0.1:1/app", "postgres://app@127.0.0.1:1/app?sslmode=disable", "host=127.0.0.1 port=1 dbname=app"} {
		extended := pg.AddExpectedCell(dsn, "cell-1", "7/16384")
		require.Equal(t, "cell-1/7/16384", pg.ParseParameters(extended).Get("cellshift.expected_cell"))
		config, err := pg.ParseConfig(extended)
		require.NoError(t, err)
		require.Equal(t, "app", config.Database)
		require.NotContains(t, config.RuntimeParams, "cellshift.expected_cell")
	}
}
