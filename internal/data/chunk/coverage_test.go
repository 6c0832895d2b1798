package chunk

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cellshift/cellshift/internal/data/transfer"
	"github.com/cellshift/cellshift/internal/local/pgtest"
	"github.com/cellshift/cellshift/internal/tenancy"
)

func TestMain(m *testing.M) { pgtest.Main(m) }

func TestUncoveredRowsAreCounted(t *testing.T) {
	dsn := pgtest.NewDatabase(t).AdminDSN
	pgtest.Exec(t, dsn, `CREATE TABLE org (id int PRIMARY KEY); CREATE TABLE note (org int NOT NULL, id int NOT NULL, UNIQUE (org, id));
		INSERT INTO note SELECT org, id FROM generate_series(1, 2) org, generate_series(0, 29) id`)
	config, err := tenancy.Parse([]byte("root: {table: org, key: id}\ndefault_columns: [org]"))
	require.NoError(t, err)
	schema, err := tenancy.LoadSchema(t.Context(), pgtest.Connect(t, dsn), config)
	require.NoError(t, err)
	side := transfer.Side{Table: schema.GetTable(tenancy.TableName{Schema: "public", Name: "note"}), Tenant: "1"}
	countRows := func(ranges ...transfer.Range) int {
		return pgtest.QueryValue[int](t, dsn, getUncoveredCountSQL(side, ranges))
	}
	first := transfer.Range{Upper: []string{"1", "4"}}
	middle := transfer.Range{Lower: first.Upper, Upper: []string{"1", "11"}}
	last := transfer.Range{Lower: middle.Upper}

	require.Empty(t, getUncoveredCountSQL(side, []transfer.Range{{}}), "a table of one chunk needs no query")
	require.Equal(t, 0, countRows(first, middle, last))
	require.Equal(t, 4, countRows(middle, last))
	require.Equal(t, 7, countRows(first, last))
	require.Equal(t, 19, countRows(first, middle))
	require.Equal(t, 30, countRows())

	if pgtest.QueryValue[bool](t, dsn, "SELECT current_setting('server_version_num')::int >= 180000") {
		pgtest.Exec(t, dsn, `ALTER TABLE note ALTER id DROP NOT NULL; INSERT INTO note VALUES (1, NULL), (1, NULL), (2, NULL); ALTER TABLE note ADD NOT NULL id NOT VALID`)
		require.Equal(t, 2, countRows(first, middle, last))
	}
}

func TestChunksOfAnotherCollationAreNotRestored(t *testing.T) {
	side, _ := createTable(t, `CREATE TABLE item (name text PRIMARY KEY, org int NOT NULL)`)
	records := []chunkRecord{{Index: 0, KeySignature: "name; old", UpperBound: []string{"m"}}, {Index: 1, KeySignature: "name; old", LowerBound: []string{"m"}}}
	for collationSignature, expected := range map[string]bool{"; old": true, "; new": false, "": false} {
		state := &tableState{keySignature: "name", collationSignature: collationSignature, planner: planner{table: side, usesCollations: collationSignature != ""}}
		require.Equal(t, expected, state.orderRecords(records) != nil, "collation signature %q", collationSignature)
		require.NotNil(t, state.orderRecords([]chunkRecord{{KeySignature: "name"}}), "one chunk needs no order")
	}
}
