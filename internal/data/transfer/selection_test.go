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

func TestManyNullableKeysAreHashedAndSelectOnlyTheirRows(t *testing.T) {
	t.Parallel()
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE TABLE org (id int PRIMARY KEY);
		CREATE TABLE vote (org int NOT NULL, voter text NOT NULL, score int, label varchar(10) COLLATE "C");
		INSERT INTO vote SELECT 1, 'voter' || i / 6, nullif(i % 3, 0), nullif(i % 2, 0) FROM generate_series(0, 5999) i, generate_series(1, 2)`)
	conn := pgtest.Connect(t, dsn)
	config, err := tenancy.Parse([]byte("root: {table: org, key: id}\ndefault_columns: [org]"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	side := Side{Table: schema.GetTable(tenancy.TableName{Schema: "public", Name: "vote"}), Tenant: "1"}
	require.Len(t, side.Key, 4)
	const selection = "length(voter) = 8 AND (score IS NULL) = (label IS NULL)"
	keys, err := collectKeys(t.Context(), conn, "SELECT DISTINCT "+side.GetKeySQL(side.Key)+" "+side.getFromSQL(selection+" AND voter < 'voter500'"))
	require.NoError(t, err)
	require.Len(t, keys, 1200)
	var rowCount, selectedCount int
	require.NoError(t, conn.QueryRow(t.Context(), "SELECT count(*), count(*) FILTER (WHERE "+selection+") "+side.getImportedKeysSQL(keys), pgx.QueryExecModeExec).Scan(&rowCount, &selectedCount))
	require.Equal(t, []int{2400, 2400}, []int{rowCount, selectedCount})
	var plan string
	require.NoError(t, conn.QueryRow(t.Context(), "EXPLAIN (FORMAT JSON) DELETE "+side.getImportedKeysSQL(keys), pgx.QueryExecModeSimpleProtocol).Scan(&plan))
	require.Contains(t, plan, "hashed SubPlan")
}
