package cleanup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/fence"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestClearRecordsSucceedsAfterAConcurrentDeletion(t *testing.T) {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, "CREATE TABLE orgs (id int PRIMARY KEY); INSERT INTO orgs VALUES (1)")
	config, err := tenancy.Parse([]byte("root: {table: orgs, key: id}"))
	require.NoError(t, err)
	conn, err := pg.Connect(t.Context(), dsn)
	require.NoError(t, err)
	defer pg.Close(conn)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	require.NoError(t, fence.Install(t.Context(), conn, schema, "cell-1"))
	require.NoError(t, fence.Register(t.Context(), conn, []fence.Status{{Tenant: "1", State: fence.StateActive, Epoch: 1}}))
	pgtest.Exec(t, dsn, `INSERT INTO cellshift.chunk (tenant, epoch, relation, chunk_index, key_signature, copied) SELECT '1', 1, 'public.orgs', generate_series(0, 1), '', true`)

	other := pgtest.Connect(t, dsn)
	_, err = other.Exec(t.Context(), "BEGIN; DELETE FROM cellshift.chunk WHERE chunk_index = 0")
	require.NoError(t, err)
	backendID, result := conn.PgConn().PID(), make(chan error, 1)
	go func() { result <- ClearRecords(t.Context(), conn, "1") }()
	for len(result) == 0 && !pgtest.QueryValue[bool](t, dsn, "SELECT cardinality(pg_blocking_pids($1)) > 0", backendID) {
		time.Sleep(10 * time.Millisecond)
	}
	_, err = other.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)

	require.NoError(t, <-result)
	require.Zero(t, pgtest.QueryValue[int](t, dsn, "SELECT count(*) FROM cellshift.chunk"))
}
