package chunk

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/cell/changelog"
	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/pg"
	"github.com/cellshift/cellshift/internal/tenancy"
)

// createTable runs script, which creates the table item, and returns that table for tenant 1.
func createTable(t *testing.T, script string) (transfer.Side, *pg.Pool) {
	t.Helper()
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, "SET search_path = public; CREATE TABLE org (id int PRIMARY KEY);"+script+"; ANALYZE item")
	conn := pgtest.Connect(t, dsn)
	config, err := tenancy.Parse([]byte("root: {table: org, key: id}\ndefault_columns: [org]"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), conn, config)
	require.NoError(t, err)
	require.NoError(t, schema.ReadSizes(t.Context(), conn))
	identity, err := pg.GetIdentity(t.Context(), conn)
	require.NoError(t, err)
	pool, err := pg.NewPool(dsn, identity, 1, nil)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return transfer.Side{Table: schema.GetTable(tenancy.TableName{Schema: "public", Name: "item"}), Tenant: "1"}, pool
}

// getPartitionsSQL creates 80 partitions of item. boundSQL is the text of the bound of partition n.
func getPartitionsSQL(boundSQL string) string {
	return `DO $$ BEGIN FOR n IN 0..79 LOOP EXECUTE format('CREATE TABLE item_%s PARTITION OF item FOR VALUES %s', n, ` + boundSQL + `); END LOOP; END $$;
		CREATE TABLE item_default PARTITION OF item DEFAULT;`
}

func TestRangesAreBoundedAndCoverEachRowOnce(t *testing.T) {
	t.Parallel()
	const chunkBytes = 32 << 10
	const body = "repeat('x', 200)"
	for name, script := range map[string]string{
		"unique key": `CREATE TABLE item (id int PRIMARY KEY, org int NOT NULL, body text); INSERT INTO item SELECT i, 1 + i % 2, ` + body + ` FROM generate_series(1, 6000) i`,
		"few large rows among a neighbour's small ones": `CREATE TABLE item (id int PRIMARY KEY, org int NOT NULL, body text);
			INSERT INTO item SELECT i, 2, '' FROM generate_series(1, 20000) i; INSERT INTO item SELECT -i, 1, repeat('x', 20000) FROM generate_series(1, 60) i`,
		"no key, and an index": `CREATE TABLE item (kind int NOT NULL, serial int NOT NULL, org int NOT NULL, body text); CREATE INDEX ON item (org, serial);
			INSERT INTO item SELECT i % 2, i / 3, 1, ` + body + ` FROM generate_series(1, 9000) i`,
		"no key, no index, NULL values and a constant column": `CREATE TABLE item (kind int NOT NULL, created_at timestamptz, org int NOT NULL, body text);
			INSERT INTO item SELECT 7, to_timestamp(nullif(i % 100, 0)), 1, ` + body + ` FROM generate_series(1, 3000) i`,
		"no key, and NULL beside the empty string": `CREATE TABLE item (name text, org int NOT NULL, body text); CREATE INDEX ON item (name);
			INSERT INTO item SELECT CASE WHEN i <= 150 THEN NULL WHEN i <= 200 THEN '' ELSE i::text END, 1, ` + body + ` FROM generate_series(1, 3000) i`,
		"range partitions": `CREATE TABLE item (id int, day date, org int NOT NULL, body text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);` +
			getPartitionsSQL(`format('FROM (%L) TO (%L)', date '2020-01-01' + n, date '2020-01-02' + n)`) +
			`INSERT INTO item SELECT i, date '2019-12-30' + i % 85, 1, ` + body + ` FROM generate_series(1, 3000) i`,
		"list partitions without a key": `CREATE TABLE item (region text, id int NOT NULL, org int NOT NULL, body text) PARTITION BY LIST (region); CREATE INDEX ON item (id);` +
			getPartitionsSQL(`format('IN (%L, %L)', 'it''s, (' || n, n)`) +
			`INSERT INTO item SELECT CASE i % 3 WHEN 0 THEN 'it''s, (' || i % 85 WHEN 1 THEN (i % 85)::text END, i, 1, ` + body + ` FROM generate_series(1, 3000) i`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			side, pool := createTable(t, script)
			ranges, _, err := PlanRanges(t.Context(), pool, side, chunkBytes)
			require.NoError(t, err)
			require.NoError(t, pool.Use(t.Context(), func(conn *pgx.Conn) error {
				listKeys := func(keyRange transfer.Range) (keys []changelog.Key) {
					require.NoError(t, transfer.ForEachKey(t.Context(), conn, "SELECT "+side.GetKeySQL(side.Key)+" "+side.GetRangeSQL(keyRange), func(key changelog.Key) error {
						keys = append(keys, key)
						return nil
					}))
					return keys
				}
				groups, err := side.GroupKeys(t.Context(), conn, listKeys(transfer.Range{}), ranges)
				require.NoError(t, err)
				for index, keyRange := range ranges {
					require.ElementsMatch(t, groups[index], listKeys(keyRange), "a round must assign each key to the chunk that has its rows")
					var byteCount, lockCount int
					require.NoError(t, conn.QueryRow(t.Context(), fmt.Sprintf(`SELECT coalesce(sum(length(body)), 0),
						(SELECT count(*) FROM pg_locks WHERE pid = pg_backend_pid() AND relation >= 16384) %s`, side.GetRangeSQL(keyRange)), pgx.QueryExecModeExec).Scan(&byteCount, &lockCount))
					require.LessOrEqual(t, byteCount, 3*chunkBytes, "range %v", keyRange)
					require.LessOrEqual(t, lockCount, tenancy.SessionLockCount+4, "range %v", keyRange)
				}
				return nil
			}))

			state := &tableState{planner: planner{table: side, usesCollations: true}}
			for _, keyRange := range ranges {
				state.addChunk(keyRange, false)
			}
			records := listRecords([]*tableState{state}, func(*transfer.Table) Signatures { return Signatures{} })
			restored := &tableState{}
			(&Tracker{}).restoreChunks(restored, state.orderRecords(records))
			require.Equal(t, ranges, restored.getRanges())
			require.Nil(t, state.orderRecords(records[:len(records)-1]))
		})
	}
}

func TestRangesOfARandomKeyAreMergedWithinALimit(t *testing.T) {
	t.Parallel()
	const chunkBytes = 1 << 20
	for key, expectedRangeCount := range map[string]float64{
		"md5(i::text)::uuid": 2, "lpad(i::text, 32, '0')::uuid": 14,
		"(left(md5((i / 1000)::text), 8) || lpad(i::text, 24, '0'))::uuid": 14, // Ascending runs, in a random order.
	} {
		// The fillfactor spreads the tenant's 14 MB over more than minScannedBytes.
		side, pool := createTable(t, `CREATE UNLOGGED TABLE item (id uuid PRIMARY KEY, org int NOT NULL, body text) WITH (fillfactor = 10);
			INSERT INTO item SELECT `+key+`, 1, repeat('x', 20) FROM generate_series(1, 215000) i`)
		require.Greater(t, side.GetEstimatedBytes(), int64(minScannedBytes))
		require.NoError(t, pool.Use(t.Context(), func(conn *pgx.Conn) error {
			result, err := planner{table: side, chunkBytes: chunkBytes}.divideRange(t.Context(), conn, transfer.Range{}, 1_000_000)
			require.InDelta(t, expectedRangeCount, len(result.ranges), 1, "key %s", key)
			require.Empty(t, listGaps(result.ranges))
			return err
		}))
	}
}

func TestRecordsOfASplitChunkAreOrderedByTheirBounds(t *testing.T) {
	t.Parallel()
	side, _ := createTable(t, `CREATE TABLE item (id int PRIMARY KEY, org int NOT NULL)`)
	state := &tableState{planner: planner{table: side}}
	records := []chunkRecord{{Index: 0, UpperBound: []string{"5"}}, {Index: 1, LowerBound: []string{"9"}}, {Index: 2, LowerBound: []string{"5"}, UpperBound: []string{"9"}}}
	require.Equal(t, []chunkRecord{records[0], records[2], records[1]}, state.orderRecords(records))
	require.Nil(t, state.orderRecords(records[:2]), "the records leave a gap")
}
