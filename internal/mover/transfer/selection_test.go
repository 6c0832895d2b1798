package transfer

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// An array in an index condition is sorted again for each key of a nested loop, which is quadratic.
func TestManyKeysLockFewPartitionsAndNeedNoLargeArrayInAnIndexScan(t *testing.T) {
	t.Parallel()
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE TABLE org (id int PRIMARY KEY);
		CREATE TABLE event (id int, created_at timestamptz, org int NOT NULL, PRIMARY KEY (id, created_at)) PARTITION BY RANGE (created_at);
		DO $$ BEGIN FOR n IN 0..79 LOOP
			EXECUTE format('CREATE TABLE event_%s PARTITION OF event FOR VALUES FROM (%L) TO (%L)', n, to_timestamp(n * 200), to_timestamp(n * 200 + 200));
		END LOOP; END $$;
		INSERT INTO event SELECT i, to_timestamp(i), 1 FROM generate_series(0, 15999) i`)
	conn := pgtest.Connect(t, dsn)
	config, err := tenancy.Parse([]byte("root: {table: org, key: id}\ndefault_columns: [org]"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	_, err = conn.Exec(t.Context(), "SET enable_hashjoin = off; SET enable_mergejoin = off; SET enable_seqscan = off")
	require.NoError(t, err)
	side := Side{Table: schema.GetTable(tenancy.TableName{Schema: "public", Name: "event"}), Tenant: "1"}
	keys, err := collectKeys(t.Context(), conn, "SELECT "+side.GetKeySQL(side.Key)+" "+side.getFromSQL("id BETWEEN 900 AND 1499"))
	require.NoError(t, err)
	var rowCount, lockCount int
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT count(*), (SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384) "+side.getOwnedKeysSQL(keys),
		pgx.QueryExecModeExec).Scan(&rowCount, &lockCount))
	require.Equal(t, 600, rowCount)
	require.Less(t, lockCount, 16)
	rows, _ := conn.Query(t.Context(), "EXPLAIN SELECT "+side.getOwnedKeysSQL(keys), pgx.QueryExecModeExec)
	plan, err := pgx.CollectRows(rows, pgx.RowTo[string])
	require.NoError(t, err)
	for _, line := range plan {
		require.Less(t, len(line), 500, "%.200s", line)
	}
}
