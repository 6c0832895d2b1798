package preflight

import (
	"testing"

	"github.com/stretchr/testify/require"

	cellshiftv1 "github.com/cellshift/cellshift/api/cellshift/v1"
	"github.com/cellshift/cellshift/internal/local/pgtest"
)

// Neither Debian nor conda-forge has TimescaleDB, so the test creates the columns of its catalog table that the check reads.
func TestNewCellWithHypertableIsRefused(t *testing.T) {
	t.Parallel()
	dsn := pgtest.NewDatabase(t).AdminDSN
	checkCell := func() error {
		problems, err := CheckCell(t.Context(), pgtest.Connect(t, dsn))
		require.NoError(t, err)
		return GetBlockingError(&cellshiftv1.Plan{Problems: problems})
	}
	pgtest.Exec(t, dsn, "CREATE SCHEMA _timescaledb_catalog; CREATE TABLE _timescaledb_catalog.hypertable (id serial, schema_name name, table_name name)")
	require.NoError(t, checkCell())
	pgtest.Exec(t, dsn, "INSERT INTO _timescaledb_catalog.hypertable (schema_name, table_name) VALUES ('public', 'metric')")
	require.ErrorContains(t, checkCell(), "hypertables of TimescaleDB, whose chunks cannot be fenced: public.metric")
}
