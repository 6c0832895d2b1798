package migrator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/cli/migrator"
)

func TestVariablesNameOnlyTheCell(t *testing.T) {
	t.Parallel()
	environment, err := migrator.ParseEnvironment([]string{
		"PGUSER=app", "PGHOSTADDR=127.0.0.2", "CELLSHIFT_TOKEN=secret", "PGOPTIONS=-c lock_timeout=1s",
		"DATABASE_URL=postgres://app:p%40ss@router:6432/old?sslmode=require&port=1",
	})
	require.NoError(t, err)
	require.Equal(t, []string{
		"PGUSER=app", "CELLSHIFT_CELL=cell-1", "CELLSHIFT_MIGRATION=id", "PGHOST=::1", "PGPORT=5433", "PGDATABASE=my app", "PGOPTIONS=-c lock_timeout=1s -c cellshift.migration=id",
		"DATABASE_URL=postgres://app:p%40ss@[::1]:5433/my%20app?options=-c%20lock_timeout%3D1s%20-c%20cellshift.migration%3Did&sslmode=require",
	}, environment.ListVariables(&cellshiftv1.CellAddress{Name: "cell-1", Hosts: []string{"[::1]:5433"}, Database: "my app"}, "id"))
}

func TestAnInvalidURLIsRefusedWithoutItsPassword(t *testing.T) {
	t.Parallel()
	for _, value := range []string{"host=db password=secret", "jdbc:postgresql://db/app?password=secret", "postgres://app:secret%@db"} {
		_, err := migrator.ParseEnvironment([]string{"DATABASE_URL=" + value})
		require.ErrorContains(t, err, "DATABASE_URL")
		require.NotContains(t, err.Error(), "secret")
	}
}
